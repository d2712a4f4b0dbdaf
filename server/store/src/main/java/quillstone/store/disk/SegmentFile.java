package quillstone.store.disk;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;
import quillstone.index.format.WrittenSegment;
import quillstone.index.io.BlockPool;
import quillstone.index.io.ByteSource;
import quillstone.index.io.ByteSource.Route;
import quillstone.index.io.CorruptSectionException;
import quillstone.index.io.OwnedSections;
import quillstone.index.io.Section;
import quillstone.index.io.SectionFile;
import quillstone.index.io.SectionInput;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.Mapping;

/**
 * One immutable file of documents or of tombstones. Its index and rows are read into the node's own
 * memory, and each body from the file whenever it is needed. Thread-safe. It starts with one
 * reference, and its file is removed when the last is released.
 *
 * <p>Any read may throw what {@link Section#check} does. Only {@link #verify} proves damage.
 */
public final class SegmentFile implements VersionSource {
  static final int VERSION = 6;

  /** Before it, each document had the row of its own number. */
  static final int SORTED_VERSION = 6;

  /** It differs from 5 only in that no row has the later flags of {@link VersionCodec}. */
  static final int OLDEST_VERSION = 4;

  /** The objects that any open file has. */
  private static final int FIXED_HEAP_BYTES = 4 << 10;

  private final String name;
  private final IOSupplier<ByteSource> opener;
  private final Mapping mapping;
  private final BlockPool pool;
  private final ByteSource file;
  private final OwnedSections memory;
  private final @Nullable WrittenSegment index;
  private final Section versions;
  private final VersionDirectory contents;
  private final VersionTable all;

  private final IdFilter filter;
  private final ShardSet shards;
  private final boolean lacksSpareDictionary;

  private final Consumer<SegmentFile> onUnused;
  private final AtomicInteger references = new AtomicInteger(1);
  private final CompletableFuture<Void> removed = new CompletableFuture<>();
  private volatile boolean retired;

  /** The opener is asked once now, and again for each verification. */
  SegmentFile(
      String name,
      IOSupplier<ByteSource> opener,
      Mapping mapping,
      BlockPool pool,
      Consumer<SegmentFile> onUnused)
      throws IOException {
    this.name = name;
    this.opener = opener;
    this.mapping = mapping;
    this.pool = pool;
    this.onUnused = onUnused;
    file = opener.get();
    memory = new OwnedSections(pool);
    try {
      long indexBytes = VersionDirectory.indexBytesOf(file, Route.CACHED);
      versions = memory.shared(VersionDirectory.versionsOf(file, indexBytes, Route.CACHED));
      versions.pin(versions.root(), versions.size());
      var directory = new SectionInput(versions, versions.root());
      contents = VersionDirectory.read(name, versions, directory, indexBytes > 0);
      all = contents.table(Listing.ALL);
      filter = IdFilter.read(versions, directory);
      shards = ShardSet.copyOf(BitSet.valueOf(directory.readBytes()));
      lacksSpareDictionary = contents.dictionary().lacksSpareIn(versions);
      index = indexBytes == 0 ? null : openIndex(indexBytes);
    } catch (IOException | RuntimeException | Error e) {
      memory.close();
      file.close();
      throw e;
    }
  }

  /** No search reads tombstones, so only the rows of documents are wanted in memory. */
  private WrittenSegment openIndex(long indexBytes) throws IOException {
    Section section = memory.shared(SectionFile.read(file, 0, indexBytes, Route.CACHED));
    versions.wantFrom(all.start());
    section.wantFrom(0);
    return new WrittenSegment(mapping, section);
  }

  public String name() {
    return name;
  }

  /** A random number, by which the manifest knows that no other file has taken the name. */
  public long identity() {
    return contents.identity();
  }

  public long bytes() {
    return file.size();
  }

  /** About the heap that it takes while it is open. */
  public long heapBytes() {
    return FIXED_HEAP_BYTES + (index == null ? 0 : index.heapBytes()) + dictionary().bytes().length;
  }

  /** How many versions it has. */
  public int size() {
    return all.size();
  }

  /** Every shard of which it has a version. */
  public ShardSet shards() {
    return shards;
  }

  /**
   * Whether it should be rewritten: its index is of a slower format, or one bad block could cost
   * all of its short sources, as in those of f9b1651.
   */
  public boolean isOutdated() {
    return lacksSpareDictionary || (index != null && index.isOutdated());
  }

  @Override
  public @Nullable WrittenSegment index() {
    return index;
  }

  SourceDictionary dictionary() {
    return contents.dictionary();
  }

  /** Its index for one merge, which needs no lease. It shares the memory that searches read. */
  public WrittenSegment copyOfIndex(OwnedSections copies) {
    return new WrittenSegment(mapping, copies.forLongReader(requireNonNull(index).section()));
  }

  @Override
  public StoredVersion document(int doc) {
    return all.document(doc);
  }

  @Override
  public List<StoredVersion> documents(int[] docs) {
    return all.documents(docs);
  }

  @Override
  public @Nullable StoredVersion find(VersionKey key) {
    if (!filter.mayHave(key.id())) {
      return null;
    }
    // The index finds an id far sooner. Its bytes have no sum at each read, so only a row can
    // confirm what it says, and only the rows can show that an id is absent.
    int doc = index == null ? -1 : index.find(key.shard(), key.id());
    StoredVersion found = doc < 0 ? null : all.document(doc);
    if (found == null || !found.key().equals(key)) {
      found = all.cursor(key).next();
    }
    return found != null && found.key().equals(key) ? found : null;
  }

  @Override
  public VersionCursor cursor(Listing listing, VersionKey from) {
    return contents.table(listing).cursor(from);
  }

  public int blockCount() {
    return sections().stream().mapToInt(section -> section.file().blockCount()).sum();
  }

  /**
   * Reads a range of blocks from the file, and mends their copies in memory. It opens the file
   * again, so it notices one that has been removed or replaced.
   *
   * @throws CorruptSectionException if bytes were read and are wrong, or the file is cut short
   * @throws IOException if they could not be read, which may pass
   */
  public void verify(int from, int to) throws IOException {
    // Checking a large file must not push the sources out of the system's cache.
    Route route = pool.hasRoomFor(bytes()) ? Route.CACHED : Route.DIRECT;
    try (ByteSource reopened = opener.get()) {
      int before = 0;
      for (Section section : sections()) {
        int count = section.file().blockCount();
        int first = Math.clamp(from - before, 0, count);
        int end = Math.clamp(to - before, 0, count);
        section.verify(reopened, first, end, route);
        section.mend(first, end);
        before += count;
      }
      if (to == blockCount()) {
        verifyEnds(reopened, route);
      }
    }
  }

  public void verify() throws IOException {
    verify(0, blockCount());
  }

  /** Reads all but the sources of a new file into memory, so that no search has to. */
  void preload() {
    sections().forEach(Section::preload);
  }

  /** Whether memory has no room for over a tenth of its index. */
  public boolean isCrowdedOut() {
    return index != null && index.section().isCrowdedOut();
  }

  /** Says that no search will read it again, so that others can have its room. It never blocks. */
  public void yieldMemory() {
    sections().forEach(Section::retire);
  }

  private List<Section> sections() {
    return index == null ? List.of(versions) : List.of(versions, index.section());
  }

  /** The sections' tables of checksums and the file's last bytes belong to no block. */
  private void verifyEnds(ByteSource reopened, Route route) throws IOException {
    long indexBytes = VersionDirectory.indexBytesOf(reopened, route);
    var _ = VersionDirectory.versionsOf(reopened, indexBytes, route);
    if (index != null) {
      var _ = SectionFile.read(reopened, 0, indexBytes, route);
    }
  }

  /** Takes another reference. The caller must already be keeping the file alive. */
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

  /** Completes once the file is unused, and has left the folder unless the disk refused. */
  public CompletableFuture<Void> removed() {
    return removed;
  }

  synchronized void close() {
    memory.close();
    file.close();
    contents.dictionary().close();
  }
}
