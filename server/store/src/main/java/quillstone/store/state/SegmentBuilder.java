package quillstone.store.state;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import quillstone.index.segment.Deletions;
import quillstone.model.runtime.Allowance;
import quillstone.store.disk.SegmentFile;
import quillstone.store.disk.SegmentFiles;

/**
 * Turns changes of distinct ids into segment files that the index does not have yet, for an import
 * or a migration. Owned by one thread at a time.
 */
public final class SegmentBuilder {
  private static final int MAX_DOCUMENTS = 1 << 17;

  private final SegmentFiles folder;
  private final long maxHeapBytes;
  private final List<SegmentFile> files = new ArrayList<>();
  private final Allowance sharedBytes;
  private VersionBuffer buffer;
  private long countedBytes;

  public SegmentBuilder(SegmentFiles folder, long maxHeapBytes) {
    this(folder, maxHeapBytes, new Allowance(Long.MAX_VALUE));
  }

  /**
   * @param sharedBytes what the node's builders hold together
   */
  public SegmentBuilder(SegmentFiles folder, long maxHeapBytes, Allowance sharedBytes) {
    this.folder = folder;
    this.maxHeapBytes = maxHeapBytes;
    this.sharedBytes = sharedBytes;
    buffer = new VersionBuffer(folder.mapping(), null, true);
  }

  public void add(List<PreparedChange> changes) throws IOException {
    if (buffer.lacksFieldsOf(folder.mapping())) {
      flush();
    }
    VersionBuffer.Indexed indexed;
    try {
      indexed = buffer.index(changes);
    } catch (IndexingFailure e) {
      flush();
      throw e;
    }
    buffer.show(indexed);
    for (int i = 0; i < changes.size(); i++) {
      buffer.keep(changes.get(i).stored(indexed.docs()[i]));
    }
    count();
    if (buffer.heapBytes() >= maxHeapBytes
        || sharedBytes.heldBytes() >= sharedBytes.roomBytes()
        || buffer.documentCount() >= MAX_DOCUMENTS) {
      flush();
    }
  }

  /** The caller takes over the files' first references. */
  public List<MaskedSource> finish() throws IOException {
    flush();
    List<MaskedSource> built = files.stream().map(MaskedSource::of).toList();
    files.clear();
    return built;
  }

  /** Removes all that has not been finished, and waits until it has left the folder. */
  public void discard() {
    files.forEach(SegmentFile::release);
    files.forEach(file -> file.removed().join());
    files.clear();
    renewBuffer();
  }

  private void flush() throws IOException {
    var content = new MaskedSource(buffer.snapshot(), Deletions.NONE, buffer.shards(), 0);
    files.addAll(Rewrite.write(List.of(content), folder).files());
    renewBuffer();
  }

  private void renewBuffer() {
    buffer = new VersionBuffer(folder.mapping(), null, true);
    count();
  }

  private void count() {
    sharedBytes.take(buffer.heapBytes() - countedBytes);
    countedBytes = buffer.heapBytes();
  }
}
