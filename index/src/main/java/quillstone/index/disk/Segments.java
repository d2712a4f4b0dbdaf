package quillstone.index.disk;

import java.io.Closeable;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.lucene.index.CodecReader;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.util.IOUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The segments of one folder: names them, writes them, opens them and removes them. */
public final class Segments implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(Segments.class);
  private static final String SUFFIX = ".segment";

  private final IndexFolder folder;
  private final Executor janitor;
  private final AtomicLong lastNumber = new AtomicLong();
  private final Set<Segment> open = ConcurrentHashMap.newKeySet();

  /** The janitor removes files, so that whoever releases a segment never waits for the disk. */
  public Segments(IndexFolder folder, Executor janitor) {
    this.folder = folder;
    this.janitor = janitor;
  }

  static boolean isSegment(String name) {
    return name.endsWith(SUFFIX);
  }

  public IndexFolder folder() {
    return folder;
  }

  /** Every segment whose file is still there, whether or not a shard has it. */
  public Collection<Segment> all() {
    return List.copyOf(open);
  }

  /** Opens a segment, after verifying every byte of it. */
  public Segment open(int shard, String name, long checksum) throws IOException {
    IndexInput file = folder.openInput(name, IOContext.DEFAULT);
    try {
      Segment.verify(name, file, checksum);
    } catch (IOException e) {
      file.close();
      throw e;
    }
    return open(shard, name, file);
  }

  /**
   * Writes and opens a segment. It is not yet synced.
   *
   * @param rows the live documents of the readers, in order, and then any deletion records
   */
  public Segment write(int shard, List<Held> rows, List<CodecReader> readers) throws IOException {
    String name = newName(shard);
    try {
      SegmentWriter.write(folder, name, rows, readers);
      return open(shard, name, folder.openInput(name, IOContext.DEFAULT));
    } catch (IOException | RuntimeException e) {
      IOUtils.deleteFilesIgnoringExceptions(folder, name);
      throw e;
    }
  }

  /** A name that no file in the folder has. */
  public String newName(int shard) {
    return "shard-" + shard + "-" + lastNumber.incrementAndGet() + SUFFIX;
  }

  /** Removes whatever the manifest does not name, which is what a crash left behind. */
  public void keepOnly(Set<String> names) throws IOException {
    // The last process may have died between renaming a manifest and making that durable.
    folder.syncMetaData();
    for (String name : folder.listAll()) {
      if (isSegment(name)) {
        String number = name.substring(name.lastIndexOf('-') + 1, name.length() - SUFFIX.length());
        lastNumber.accumulateAndGet(Long.parseLong(number), Math::max);
      }
      if (name.endsWith(SegmentWriter.SCRATCH_SUFFIX)) {
        IOUtils.rm(folder.getDirectory().resolve(name));
      } else if (isSegment(name) && !names.contains(name)) {
        folder.deleteFile(name);
      }
    }
  }

  @Override
  public void close() throws IOException {
    IOUtils.close(open);
  }

  private Segment open(int shard, String name, IndexInput file) throws IOException {
    try {
      var segment = new Segment(shard, name, file, unused -> janitor.execute(() -> remove(unused)));
      open.add(segment);
      return segment;
    } catch (IOException | RuntimeException e) {
      file.close();
      throw e;
    }
  }

  private void remove(Segment segment) {
    try {
      segment.close();
      folder.deleteFile(segment.name());
      open.remove(segment);
      segment.removed().complete(null);
    } catch (IOException | RuntimeException e) {
      LOG.warn("Could not remove {}. The next start will.", segment.name(), e);
      segment.removed().completeExceptionally(e);
    }
  }
}
