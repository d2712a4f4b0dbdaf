package quillstone.store.state;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.store.disk.SegmentFiles;
import quillstone.store.disk.VersionSource;

/** A write buffer that takes no more versions. It is searched until it has been flushed. */
public final class FrozenBuffer {
  private final Object name = new Object();
  private final MaskedSource content;
  private final long heapBytes;
  private final long tombstoneBytes;
  private final long firstEpoch;
  private @Nullable Rewrite flushed;

  FrozenBuffer(MaskedSource content, VersionBuffer buffer, long firstEpoch) {
    this.content = content;
    this.firstEpoch = firstEpoch;
    heapBytes = buffer.heapBytes();
    tombstoneBytes = buffer.tombstoneBytes();
  }

  /**
   * Writes its files and has them take its place, unless an earlier call has. They lack only what
   * was dead at the freeze, so they can stand in for it in any later catalog.
   */
  public synchronized Rewrite flush(SegmentFiles files, IndexState state) throws IOException {
    if (flushed == null) {
      flushed = Rewrite.write(List.of(content), files);
      state.install(flushed);
    }
    return flushed;
  }

  /** Stands for it, and keeps nothing of it in the heap. */
  Object name() {
    return name;
  }

  VersionSource source() {
    return content.source();
  }

  /** The number of the epoch in which it was opened. */
  long firstEpoch() {
    return firstEpoch;
  }

  int documentCount() {
    return content.view().segment().size();
  }

  long heapBytes() {
    return heapBytes;
  }

  long tombstoneBytes() {
    return tombstoneBytes;
  }
}
