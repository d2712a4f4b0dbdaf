package quillstone.engine.store.upkeep;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import org.apache.lucene.util.IOUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.engine.io.CorruptSectionException;
import quillstone.engine.store.disk.IndexFolder;
import quillstone.model.runtime.Disk;
import quillstone.model.runtime.DiskGate;

/**
 * Turns the bad sectors of a log into zeros, before it is replayed. Its reader waits for a read
 * that fails, for ever if need be, but finds zeros damaged and saves all that lies around them.
 */
public final class BadSectors {
  private static final Logger LOG = LoggerFactory.getLogger(BadSectors.class);
  private static final int BLOCK_BYTES = 4096;
  private static final String COPY = "mended";

  private final IndexFolder folder;
  private final PatientReader reader;

  private BadSectors(IndexFolder folder, Duration badSectorAge) {
    this.folder = folder;
    this.reader = new PatientReader(folder, badSectorAge);
  }

  /** After an exception each file is either mended or as it was. */
  public static void zeroIn(Path path, Duration badSectorAge) throws IOException {
    var folder =
        new IndexFolder(path, DiskGate.OPEN, () -> Disk.Space.of(Files.getFileStore(path)));
    // One that a crash left has documents' text, and no erasure would remove it.
    folder.delete(COPY);
    for (String name : folder.list().stream().filter(file -> file.endsWith(".log")).toList()) {
      // The last process may have been killed before it could cut off a frame whose fsync failed.
      folder.forgetUnwritten(name);
      try {
        folder.readThrough(name);
      } catch (IOException _) {
        new BadSectors(folder, badSectorAge).mend(name);
      }
    }
  }

  private void mend(String name) throws IOException {
    Path path = folder.path().resolve(name);
    try (var file = FileChannel.open(path)) {
      var unread = new BitSet();
      unread.set(0, Math.toIntExact(Math.ceilDiv(file.size(), BLOCK_BYTES)));
      try {
        var _ = reader.read(name, () -> strikeReadable(file, unread));
        return;
      } catch (CorruptSectionException _) {
        LOG.error(
            "{} has {} bad block(s), which peers will make up for", path, unread.cardinality());
      }
      copy(file, unread);
      Files.move(folder.path().resolve(COPY), path, ATOMIC_MOVE);
      folder.syncNames();
    } finally {
      folder.delete(COPY);
    }
  }

  /** Throws if any block is left, so that a bad one is one that has failed at every try. */
  private static BitSet strikeReadable(FileChannel file, BitSet unread) throws IOException {
    IOException last = null;
    for (int block = unread.nextSetBit(0); block >= 0; block = unread.nextSetBit(block + 1)) {
      try {
        read(file, block, roomFor(file, block));
        unread.clear(block);
      } catch (IOException e) {
        last = e;
      }
    }
    if (last != null) {
      throw last;
    }
    return unread;
  }

  private void copy(FileChannel file, BitSet bad) throws IOException {
    try (OutputStream out =
        new BufferedOutputStream(Files.newOutputStream(folder.path().resolve(COPY)))) {
      for (int block = 0; (long) block * BLOCK_BYTES < file.size(); block++) {
        byte[] bytes = roomFor(file, block);
        if (!bad.get(block)) {
          read(file, block, bytes);
        }
        out.write(bytes);
      }
    }
    IOUtils.fsync(folder.path().resolve(COPY), false);
  }

  private static byte[] roomFor(FileChannel file, int block) throws IOException {
    return new byte[(int) Math.min(BLOCK_BYTES, file.size() - (long) block * BLOCK_BYTES)];
  }

  private static void read(FileChannel file, int block, byte[] bytes) throws IOException {
    for (var rest = ByteBuffer.wrap(bytes); rest.hasRemaining(); ) {
      if (file.read(rest, (long) block * BLOCK_BYTES + rest.position()) < 0) {
        throw new IOException("the file was cut short while it was being read");
      }
    }
  }
}
