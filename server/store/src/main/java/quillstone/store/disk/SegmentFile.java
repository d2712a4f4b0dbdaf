package quillstone.store.disk;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quillstone.index.format.MappedSegment;
import quillstone.index.io.CorruptSectionException;
import quillstone.index.io.Section;
import quillstone.index.io.SectionInput;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.Mapping;

/**
 * One immutable file of documents or of tombstones, mapped into memory. Thread-safe. It starts with
 * one reference, and its file is removed when the last is released.
 *
 * <p>Any read may throw {@link CorruptSectionException}, or an {@link InternalError}, which is how
 * the JVM reports a mapped page that the disk cannot deliver. Neither proves damage: only {@link
 * #verify} does.
 */
public final class SegmentFile implements VersionSource {
  static final int VERSION = 5;

  /** It differs only in that no row has the later flags of {@link VersionCodec}. */
  static final int OLDEST_VERSION = 4;

  private final Path path;
  private final String name;
  private final Arena arena;
  private final MemorySegment memory;
  private final long bytes;
  private final @Nullable MappedSegment index;
  private final Section versions;
  private final VersionDirectory contents;
  private final VersionTable all;
  private final long rowsOffset;
  private final IdFilter filter;
  private final ShardSet shards;
  private final boolean lacksSpareDictionary;

  /** The blocks that opening the index checked, which searches read without asking again. */
  private final BitSet alwaysUsed;

  private final HugePages hugePages;

  private final Consumer<SegmentFile> onUnused;
  private final AtomicInteger references = new AtomicInteger(1);
  private final CompletableFuture<Void> removed = new CompletableFuture<>();
  private volatile boolean retired;

  SegmentFile(
      Path path, Mapping mapping, Arena arena, MemorySegment file, Consumer<SegmentFile> onUnused)
      throws IOException {
    this.path = path;
    name = path.getFileName().toString();
    this.arena = arena;
    this.onUnused = onUnused;
    memory = file;
    bytes = file.byteSize();
    long indexBytes = VersionDirectory.indexBytesOf(file);
    versions = new Section(VersionDirectory.versionsOf(file, indexBytes));
    versions.checkFrom(versions.root());
    var directory = new SectionInput(versions, versions.root());
    contents = VersionDirectory.read(name, versions, directory, indexBytes > 0);
    all = contents.table(Listing.ALL);
    // Its table is not verified yet, and a wrong offset only spoils advice.
    rowsOffset = Math.min(all.start(), versions.root());
    filter = IdFilter.read(versions, directory);
    shards = ShardSet.copyOf(BitSet.valueOf(directory.readBytes()));
    index = indexBytes == 0 ? null : new MappedSegment(mapping, file.asSlice(0, indexBytes));
    // Only now, since opening it reads its dictionaries from end to end.
    PageAdvice.readOnlyWhatIsTouched(file);
    lacksSpareDictionary = contents.dictionary().lacksSpareIn(versions);
    hugePages = new HugePages(searchedParts());
    alwaysUsed = index == null ? new BitSet() : index.section().takeUsed();
  }

  public String name() {
    return name;
  }

  /** A random number, by which the manifest knows that no other file has taken the name. */
  public long identity() {
    return contents.identity();
  }

  public long bytes() {
    return bytes;
  }

  /** How many versions it has. */
  public int size() {
    return all.size();
  }

  /** Every shard of which it has a version. */
  public ShardSet shards() {
    return shards;
  }

  /** Whether one bad block could cost all of its short sources, as in those of f9b1651. */
  public boolean lacksSpareDictionary() {
    return lacksSpareDictionary;
  }

  @Override
  public @Nullable MappedSegment index() {
    return index;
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
    // The index finds an id far sooner. Its bytes are not checked at every read, so only a row can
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
    return versions.blockCount() + (index == null ? 0 : index.section().blockCount());
  }

  /**
   * Reads a range of blocks from the file. Unlike any other read, it tells damage from an error.
   *
   * @throws CorruptSectionException if bytes were read and are wrong, or the file is cut short
   * @throws IOException if they could not be read, which may pass
   */
  public void verify(int from, int to) throws IOException {
    int inVersions = versions.blockCount();
    try (var reader = new UncachedReader(path, memory)) {
      versions.verify(from, Math.min(to, inVersions), reader);
      if (index != null) {
        index.section().verify(Math.max(0, from - inVersions), to - inVersions, reader);
      }
      if (to == blockCount()) {
        verifyEnds(reader);
      }
    }
  }

  public void verify() throws IOException {
    verify(0, blockCount());
  }

  /** Starts to read all but the sources into memory, which is far quicker than page by page. */
  public void preload() {
    searchedParts().forEach(PageAdvice::readAhead);
  }

  /** Whether more than a tenth of what searches read of it is not in memory, by a sample. */
  public boolean isCrowdedOut() {
    return hugePages.countPresent() < 0.9 * hugePages.count();
  }

  /**
   * Takes the place in memory of the files that it was merged from, if there was no room for both.
   * Searches would otherwise read it a page at a time, while the pages that they used last, which
   * are now of no use, stayed until those files were removed.
   */
  public void displace(List<SegmentFile> sources) {
    if (isCrowdedOut()) {
      sources.forEach(source -> source.searchedParts().forEach(PageAdvice::evict));
      load();
    }
  }

  /** Like {@link #preload}, beside searches. It returns when it is done. */
  void load() {
    searchedParts().forEach(PageAdvice::load);
  }

  public HugePages hugePages() {
    return hugePages;
  }

  private List<MemorySegment> searchedParts() {
    return index == null ? List.of() : List.of(index.section().memory(), rows());
  }

  private MemorySegment rows() {
    return versions.memory().asSlice(rowsOffset);
  }

  /** Tells the kernel of the pages that searches have used since the last call, or always use. */
  public void markUsedPages() {
    if (index != null) {
      BitSet used = index.section().takeUsed();
      used.or(alwaysUsed);
      PageAdvice.markUsed(
          index.section().memory(), offset -> used.get((int) (offset / Section.BLOCK_BYTES)));
      PageAdvice.markUsed(rows(), _ -> true);
    }
  }

  /** The sections' tables of checksums and the file's last bytes belong to no block. */
  private void verifyEnds(UncachedReader reader) throws IOException {
    long indexBytes = index == null ? 0 : index.section().memory().byteSize();
    versions.verifyEnd(reader);
    if (index != null) {
      index.section().verifyEnd(reader);
    }
    if (reader.read(memory.asSlice(bytes - Long.BYTES)).get(Section.LONG, 0) != indexBytes) {
      throw new CorruptSectionException("the end of the file is damaged");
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

  synchronized void unmap() {
    if (arena.scope().isAlive()) {
      arena.close();
      contents.dictionary().close();
    }
  }
}
