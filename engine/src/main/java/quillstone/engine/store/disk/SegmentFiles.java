package quillstone.engine.store.disk;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import org.apache.lucene.store.AlreadyClosedException;
import org.apache.lucene.util.IOUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.engine.io.CorruptSectionException;
import quillstone.model.schema.Mapping;

/** The segments of one folder: names them, writes them, opens them and removes them. */
public final class SegmentFiles implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentFiles.class);

  private static final Pattern NAME = Pattern.compile("([0-9]{1,18})\\.segment");

  private final IndexFolder folder;
  private final Mapping mapping;
  private final Executor janitor;
  private final AtomicLong lastNumber = new AtomicLong();
  private final Set<SegmentFile> open = ConcurrentHashMap.newKeySet();

  /** The janitor removes files, so that whoever releases a segment never waits for the disk. */
  public SegmentFiles(IndexFolder folder, Mapping mapping, Executor janitor) throws IOException {
    this.folder = folder;
    this.mapping = mapping;
    this.janitor = janitor;
    for (String name : folder.list()) {
      var numbered = NAME.matcher(name);
      if (numbered.matches()) {
        lastNumber.accumulateAndGet(Long.parseLong(numbered.group(1)), Math::max);
      }
    }
  }

  public static boolean isSegment(String name) {
    return NAME.matcher(name).matches();
  }

  public IndexFolder folder() {
    return folder;
  }

  public Mapping mapping() {
    return mapping;
  }

  /** Every segment whose file is still there, whether or not the index has it. */
  public List<SegmentFile> all() {
    return List.copyOf(open);
  }

  /** Maps a segment, and verifies only its directories. */
  public SegmentFile open(String name) throws IOException {
    Arena arena = Arena.ofShared();
    try {
      var file =
          new SegmentFile(
              folder.path().resolve(name),
              mapping,
              arena,
              folder.map(name, arena),
              unused -> janitor.execute(() -> remove(unused)));
      open.add(file);
      return file;
    } catch (IOException | RuntimeException | Error e) {
      arena.close();
      throw e;
    }
  }

  /** Writes and opens a segment. It is not yet synced. */
  public SegmentFile write(SegmentFileWriter.Content content) throws IOException {
    String name = lastNumber.incrementAndGet() + ".segment";
    try {
      try (OutputStream out = folder.create(name)) {
        content.write(out, ThreadLocalRandom.current().nextLong(Long.MAX_VALUE));
      }
      return warmed(open(name));
    } catch (IOException | RuntimeException | Error e) {
      IOUtils.deleteFilesIgnoringExceptions(folder.path().resolve(name));
      throw e;
    }
  }

  /** Removes every other segment, which is what a crash left behind. */
  public void keepOnly(Set<String> names) throws IOException {
    // The last process may have died between renaming a manifest and making that durable.
    folder.syncNames();
    for (String name : folder.list()) {
      if (isSegment(name) && !names.contains(name)) {
        folder.delete(name);
      }
    }
  }

  /** Unmaps the files, and leaves them in the folder. */
  @Override
  public void close() {
    open.forEach(SegmentFile::unmap);
    open.clear();
  }

  /** Spares the first searches of a new segment a checksum and a page fault for every block. */
  private static SegmentFile warmed(SegmentFile file) {
    try {
      file.verifyIndex();
      if (IndexFolder.sparesCache()) {
        file.load();
      }
      return file;
    } catch (CorruptSectionException e) {
      file.release();
      throw e;
    }
  }

  private void remove(SegmentFile file) {
    try {
      file.unmap();
      folder.delete(file.name());
      open.remove(file);
      file.removed().complete(null);
    } catch (IOException | RuntimeException e) {
      if (!(e instanceof AlreadyClosedException)) {
        LOG.warn("Could not remove {}. The next start will.", file.name(), e);
      }
      file.removed().completeExceptionally(e);
    }
  }
}
