package quillstone.store.upkeep;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.util.Objects.requireNonNull;
import static quillstone.model.runtime.Disk.BLOCK_BYTES;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.apache.lucene.util.IOUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.index.io.CorruptSectionException;
import quillstone.model.runtime.Disk;
import quillstone.model.runtime.DiskGate;
import quillstone.store.disk.IndexFolder;

/**
 * Turns the bad sectors of a log or a small file into zeros, before it is used. Its reader waits or
 * stops for a read that fails, but finds zeros damaged, and makes up for damage.
 */
public final class BadSectors {
  private static final Logger LOG = LoggerFactory.getLogger(BadSectors.class);
  private static final String COPY = "mended";

  private final IndexFolder folder;
  private final PatientReader reader;

  private BadSectors(Path path, Duration badSectorAge) throws IOException {
    folder = new IndexFolder(path, DiskGate.OPEN, () -> Disk.Space.of(Files.getFileStore(path)));
    this.reader = new PatientReader(folder, badSectorAge);
  }

  /**
   * Mends a log's files. Each original stays under a name that ends in {@link Disk#UNREADABLE},
   * since it may have the only copies of writes, and may become readable again.
   */
  public static void zeroIn(Path path, Duration badSectorAge) throws IOException {
    var log = new BadSectors(path, badSectorAge);
    // One that a crash left has documents' text, and no erasure would remove it.
    log.folder.delete(COPY);
    for (String name : log.folder.list().stream().filter(file -> file.endsWith(".log")).toList()) {
      // The last process may have been killed before it could cut off a frame whose fsync failed.
      log.folder.forgetUnwritten(name);
      try {
        log.folder.readThrough(name);
      } catch (IOException _) {
        log.mend(name, /* keep= */ true);
      }
    }
  }

  /**
   * Mends those of a node's small files that exist. If none of them can be read, that is no bad
   * sector, and its peers may have the same fault. So it then changes nothing, and throws.
   */
  public static void zeroInEach(List<Path> files, Duration badSectorAge) throws IOException {
    var unreadable = new ArrayList<Path>();
    boolean anyReadable = false;
    for (Path file : files) {
      try {
        Files.readAllBytes(file);
        anyReadable = true;
      } catch (NoSuchFileException _) {
        // The node has not needed it yet.
      } catch (FileSystemException e) {
        throw e;
      } catch (IOException e) {
        LOG.warn("{} cannot be read: {}", file, e.getMessage());
        unreadable.add(file);
      }
    }
    if (!anyReadable && unreadable.size() > 1) {
      throw new IOException("cannot read any of %s, and has removed nothing".formatted(unreadable));
    }
    for (Path file : unreadable) {
      new BadSectors(requireNonNull(file.toAbsolutePath().getParent()), badSectorAge)
          .mend(file.getFileName().toString(), /* keep= */ false);
    }
  }

  private void mend(String name, boolean keep) throws IOException {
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
      if (keep) {
        // A crash just after this leaves a log that lacks a file, and all its frames in this one.
        Files.move(path, folder.path().resolve(nameToKeep(name)), ATOMIC_MOVE);
        folder.syncNames();
      }
      Files.move(folder.path().resolve(COPY), path, ATOMIC_MOVE);
      folder.syncNames();
    } finally {
      folder.delete(COPY);
    }
  }

  /** The copy that an earlier start made may have gone bad in its turn. */
  private String nameToKeep(String name) throws IOException {
    List<String> taken = folder.list();
    String free = name + Disk.UNREADABLE;
    while (taken.contains(free)) {
      free += Disk.UNREADABLE;
    }
    return free;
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
