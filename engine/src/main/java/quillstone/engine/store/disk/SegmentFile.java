package quillstone.engine.store.disk;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quillstone.engine.format.MappedSegment;
import quillstone.engine.io.CorruptSectionException;
import quillstone.engine.io.Section;
import quillstone.engine.io.SectionInput;
import quillstone.engine.store.SummaryPacker;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.Mapping;

/**
 * One immutable file of documents or of tombstones, mapped into memory. Thread-safe. It starts with
 * one reference, and its file is removed when the last is released.
 *
 * <p>Any read may throw {@link CorruptSectionException}, or an {@link InternalError}, which is how
 * the JVM reports a mapped page that the disk cannot deliver.
 */
public final class SegmentFile implements VersionSource {
  static final int VERSION = 3;

  private final String name;
  private final Arena arena;
  private final MemorySegment memory;
  private final long bytes;
  private final long identity;
  private final @Nullable MappedSegment index;
  private final Section versions;
  private final Map<Listing, VersionTable> tables = new EnumMap<>(Listing.class);
  private final VersionTable all;
  private final IdFilter filter;
  private final ShardSet shards;
  private final Consumer<SegmentFile> onUnused;
  private final AtomicInteger references = new AtomicInteger(1);
  private final CompletableFuture<Void> removed = new CompletableFuture<>();
  private volatile boolean retired;

  SegmentFile(
      String name, Mapping mapping, Arena arena, MemorySegment file, Consumer<SegmentFile> onUnused)
      throws IOException {
    this.name = name;
    this.arena = arena;
    this.onUnused = onUnused;
    memory = file;
    bytes = file.byteSize();
    long end = bytes - Long.BYTES;
    long indexBytes = end < 0 ? -1 : file.get(Section.LONG, end);
    if (indexBytes < 0 || indexBytes > end) {
      throw new CorruptSectionException("the end of the file is damaged or missing");
    }
    versions = new Section(file.asSlice(indexBytes, end - indexBytes));
    versions.checkFrom(versions.root());
    var directory = new SectionInput(versions, versions.root());
    int version = directory.readVInt();
    if (version != VERSION) {
      throw new IOException(Manifest.unknownVersion(name, version, VERSION));
    }
    identity = directory.readVLong();
    var summaries = SummaryPacker.read(directory);
    for (Listing listing : Listing.values()) {
      tables.put(listing, new VersionTable(versions, directory, summaries, indexBytes > 0));
    }
    all = requireNonNull(tables.get(Listing.ALL));
    filter = IdFilter.read(versions, directory);
    shards = ShardSet.copyOf(BitSet.valueOf(directory.readBytes()));
    index = indexBytes == 0 ? null : new MappedSegment(mapping, file.asSlice(0, indexBytes));
  }

  public String name() {
    return name;
  }

  /** A random number, by which the manifest knows that no other file has taken the name. */
  public long identity() {
    return identity;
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
    StoredVersion found = filter.mayHave(key.id()) ? all.cursor(key).next() : null;
    return found != null && found.key().compareTo(key) == 0 ? found : null;
  }

  @Override
  public VersionCursor cursor(Listing listing, VersionKey from) {
    return requireNonNull(tables.get(listing)).cursor(from);
  }

  public int blockCount() {
    return versions.blockCount() + (index == null ? 0 : index.section().blockCount());
  }

  /** Reads a range of blocks, and throws {@link CorruptSectionException} if one has changed. */
  public void verify(int from, int to) {
    try {
      for (int block = from; block < to; block++) {
        if (block < versions.blockCount()) {
          versions.verify(block);
        } else {
          requireNonNull(index).section().verify(block - versions.blockCount());
        }
      }
      if (to == blockCount()) {
        verifyEnds();
      }
    } catch (InternalError _) {
      throw new CorruptSectionException(name + " is cut short or unreadable");
    }
  }

  public void verify() {
    verify(0, blockCount());
  }

  /** The sections' tables of checksums and the file's last bytes belong to no block. */
  private void verifyEnds() {
    long indexBytes = index == null ? 0 : index.section().memory().byteSize();
    var _ = new Section(versions.memory());
    if (index != null) {
      var _ = new Section(index.section().memory());
    }
    if (memory.get(Section.LONG, bytes - Long.BYTES) != indexBytes) {
      throw new CorruptSectionException("the end of the file is damaged");
    }
  }

  void verifyIndex() {
    verify(versions.blockCount(), blockCount());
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

  /** Completes once the file has left the folder. */
  public CompletableFuture<Void> removed() {
    return removed;
  }

  synchronized void unmap() {
    if (arena.scope().isAlive()) {
      arena.close();
    }
  }
}
