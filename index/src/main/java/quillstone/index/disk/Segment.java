package quillstone.index.disk;

import java.io.Closeable;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.index.CodecReader;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * One immutable file of a shard, mapped into memory. Thread-safe. It starts with one reference, and
 * its file is removed when the last is released.
 */
public final class Segment implements Closeable {
  private final int shard;
  private final String name;
  private final IndexInput file;
  private final long checksum;
  private final RowTable rows;
  private final @Nullable DirectoryReader lucene;
  private final Consumer<Segment> onUnused;
  private final AtomicInteger references = new AtomicInteger(1);
  private final CompletableFuture<Void> removed = new CompletableFuture<>();

  private volatile boolean retired;

  Segment(int shard, String name, IndexInput file, Consumer<Segment> onUnused) throws IOException {
    this.shard = shard;
    this.name = name;
    this.file = file;
    this.onUnused = onUnused;
    IndexInput in = file.clone();
    Format.SEGMENT.readHeader(in);
    checksum = CodecUtil.retrieveChecksum(in);
    Contents contents = Contents.read(in);
    rows = new RowTable(file, contents.rows(), contents.rowTable());
    lucene =
        contents.luceneFiles().isEmpty()
            ? null
            : DirectoryReader.open(new PackedDirectory(file, contents.luceneFiles()));
  }

  public String name() {
    return name;
  }

  public int shard() {
    return shard;
  }

  public Manifest.Entry entry(Mask superseded) {
    return new Manifest.Entry(name, checksum, superseded);
  }

  /** The whole file, for one thread. */
  public IndexInput input() {
    return file.clone();
  }

  public long bytes() {
    return file.length();
  }

  public RowTable rows() {
    return rows;
  }

  /** The documents, superseded ones included. Null if every row is a deletion record. */
  public @Nullable CodecReader reader() {
    return lucene == null ? null : (CodecReader) lucene.leaves().getFirst().reader();
  }

  /** How many of the rows are documents. */
  public int documents() {
    return lucene == null ? 0 : lucene.maxDoc();
  }

  /** The number of the document with this id, superseded or not, or {@link RowTable#ABSENT}. */
  public int documentOf(BytesRef id) throws IOException {
    int row = rows.find(id);
    return row < documents() ? row : RowTable.ABSENT;
  }

  /** Reads the whole file, and throws {@link CorruptIndexException} if it has changed. */
  public void verify() throws IOException {
    verify(name, file, checksum);
  }

  static void verify(String name, IndexInput file, long checksum) throws IOException {
    try {
      if (CodecUtil.checksumEntireFile(file) != checksum) {
        throw new CorruptIndexException("another file has taken its place", name);
      }
    } catch (InternalError e) {
      throw unreadable(name, e);
    }
  }

  /** An internal error is how the JVM reports a mapped page that the disk cannot deliver. */
  static CorruptIndexException unreadable(String name, InternalError cause) {
    return new CorruptIndexException("it is cut short or unreadable", name, cause);
  }

  /** Takes another reference. The caller must already be keeping the segment alive. */
  public void retain() {
    if (references.getAndIncrement() <= 0) {
      throw new IllegalStateException(name + " was already released");
    }
  }

  /** Never blocks. */
  public void release() {
    if (references.decrementAndGet() == 0) {
      retire();
      onUnused.accept(this);
    }
  }

  /** Notes that no later snapshot will have it, so that it goes once its readers are done. */
  public void retire() {
    retired = true;
  }

  public boolean isRetired() {
    return retired;
  }

  /** Completes once the file has left the folder. */
  public CompletableFuture<Void> removed() {
    return removed;
  }

  /** Unmaps the file, and leaves it in the folder. */
  @Override
  public void close() throws IOException {
    IOUtils.close(lucene, file);
  }
}
