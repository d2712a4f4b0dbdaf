package quillstone.api.search;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import javax.crypto.Cipher;
import javax.crypto.KeyGenerator;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;
import org.jspecify.annotations.Nullable;
import quillstone.http.ApiException;
import quillstone.model.runtime.Disk;

/**
 * Numbered blocks of bytes that one request sets aside: the first in the heap, and the rest in a
 * file that has no name. The file's key never leaves the heap, so it holds no text to erase.
 * Thread-safe, and its calls may block.
 */
final class Spool implements AutoCloseable {
  private static final int TAG_BITS = 128;

  private final Path folder;
  private final List<byte[]> inHeap = new ArrayList<>();

  /** Where each block of the file ends. */
  private final List<Long> ends = new ArrayList<>();

  private long heapBytesLeft;
  private @Nullable Overflow overflow;

  private record Overflow(FileChannel file, SecretKey key, Cipher cipher, long maxBytes) {}

  Spool(Path folder, long heapBytes) {
    this.folder = folder;
    this.heapBytesLeft = heapBytes;
  }

  /** The number that the next block will have. */
  synchronized int size() {
    return inHeap.size() + ends.size();
  }

  synchronized void add(byte[] block) {
    heapBytesLeft -= block.length;
    if (heapBytesLeft >= 0) {
      inHeap.add(block);
      return;
    }
    try {
      overflow = overflow == null ? open() : overflow;
      var sealed = ByteBuffer.wrap(crypt(overflow, Cipher.ENCRYPT_MODE, ends.size(), block));
      long start = startOf(ends.size());
      if (start + sealed.limit() > overflow.maxBytes) {
        throw new IOException("the disk is nearly full");
      }
      while (sealed.hasRemaining()) {
        var _ = overflow.file.write(sealed, start + sealed.position());
      }
      ends.add(start + sealed.limit());
    } catch (IOException | GeneralSecurityException e) {
      throw failure(e);
    }
  }

  synchronized byte[] get(int number) {
    if (number < inHeap.size() || overflow == null) {
      return inHeap.get(number);
    }
    int place = number - inHeap.size();
    long start = startOf(place);
    var sealed = ByteBuffer.allocate((int) (ends.get(place) - start));
    try {
      while (sealed.hasRemaining()) {
        if (overflow.file.read(sealed, start + sealed.position()) < 0) {
          throw new EOFException("a file has been cut short");
        }
      }
      return crypt(overflow, Cipher.DECRYPT_MODE, place, sealed.array());
    } catch (IOException | GeneralSecurityException e) {
      throw failure(e);
    }
  }

  @Override
  public synchronized void close() {
    try {
      if (overflow != null) {
        overflow.file.close();
      }
    } catch (IOException _) {
      // Nothing in it is wanted any more.
    }
  }

  private long startOf(int place) {
    return place == 0 ? 0 : ends.get(place - 1);
  }

  /** Half of the room above the disk's reserve is left to other spools, and to documents. */
  private Overflow open() throws IOException, GeneralSecurityException {
    Disk.Space space = Disk.Space.of(Files.getFileStore(folder));
    SecretKey key = KeyGenerator.getInstance("AES").generateKey();
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    Path name = folder.resolve("spool-" + UUID.randomUUID());
    return new Overflow(
        FileChannel.open(name, CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE),
        key,
        cipher,
        (space.freeBytes() - space.reserveBytes() / 2) / 2);
  }

  private static byte[] crypt(Overflow overflow, int mode, int place, byte[] bytes)
      throws GeneralSecurityException {
    byte[] nonce = ByteBuffer.allocate(12).putInt(place).array();
    overflow.cipher.init(mode, overflow.key, new GCMParameterSpec(TAG_BITS, nonce));
    return overflow.cipher.doFinal(bytes);
  }

  private static ApiException failure(Exception cause) {
    return ScrollLists.unavailable(
        "this node's disk could not hold the scroll's matches: " + cause.getMessage());
  }
}
