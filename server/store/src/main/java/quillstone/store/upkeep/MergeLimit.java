package quillstone.store.upkeep;

import java.util.List;
import quillstone.index.format.WrittenSegment;
import quillstone.index.io.BlockPool;
import quillstone.model.runtime.Disk.Space;
import quillstone.store.state.MaskedSource;

/**
 * The most that one merge may take on. The disk sets its bytes of documents: see {@link #on}.
 *
 * @param splitBytes a larger segment is to be split, or it would soon stop puts
 */
record MergeLimit(
    long heapBytes,
    long documentBytes,
    int documents,
    int tombstones,
    long pinnedBytes,
    long splitBytes) {
  /** So many are merged within seconds. */
  static final int SMALL_DOCUMENTS = 1 << 17;

  /** An erasure may take so many times the heap of a merge, from shares that are seldom full. */
  static final int ERASURE_HEAPS = 2;

  /** Merges of small segments must go on however short memory is, since they free some. */
  private static final long MIN_PINNED_BYTES = 24 << 20;

  /** A load fills so much before a segment could be split. */
  private static final long SMALL_DISK_BYTES = 6L << 30;

  /** Even a flush can be this large. */
  private static final long MIN_SPLIT_BYTES = 256 << 20;

  /** For the thread that may be busy for minutes. */
  static MergeLimit large(long mergeBytes) {
    return new MergeLimit(
        mergeBytes / 8 * 7, Long.MAX_VALUE, 3 << 20, 1 << 30, Long.MAX_VALUE, Long.MAX_VALUE);
  }

  /** For the thread that keeps up with flushes meanwhile. */
  static MergeLimit small(long mergeBytes) {
    return new MergeLimit(
        mergeBytes / 8,
        Long.MAX_VALUE,
        SMALL_DOCUMENTS,
        SMALL_DOCUMENTS,
        Long.MAX_VALUE,
        Long.MAX_VALUE);
  }

  /**
   * Peers with smaller segments take puts until their disks are down to the reserve. A replica that
   * follows them that far must still be able to rewrite what it has joined, with room to spare. The
   * reserve is too small for a full shard, so a large disk that is far from full allows more, and
   * splits those segments again as it fills.
   *
   * @param disk as it will be once the sources of merges have gone
   */
  MergeLimit on(Space disk) {
    long erasable = (disk.reserveBytes() - disk.floorBytes()) * 2 / 3;
    long ample = Math.min((disk.totalBytes() - SMALL_DISK_BYTES) / 4, disk.freeBytes() / 25 * 8);
    // A split must leave the room to erase. What was joined within the reserve is never split.
    long leastSplit = Math.clamp(disk.freeBytes() / 10 * 3, erasable, erasable * 5 / 4);
    long split = Math.max(Math.max(MIN_SPLIT_BYTES, leastSplit), disk.freeBytes() / 5 * 2);
    long joined = Math.max(Math.min(erasable, Math.ceilDiv(split, 5) * 4), ample);
    return new MergeLimit(heapBytes, joined, documents, tombstones, pinnedBytes, split);
  }

  /** Its result and its scratch leave searches half the room. So no segment pins over a quarter. */
  MergeLimit in(BlockPool pool) {
    long room = Math.max(MIN_PINNED_BYTES, (pool.budgetBytes() - pool.pinnedBytes()) / 2);
    return new MergeLimit(heapBytes, documentBytes, documents, tombstones, room, splitBytes);
  }

  boolean admits(List<MaskedSource> sources) {
    long heap = 0;
    long pinned = 0;
    long bytes = 0;
    long documentCount = 0;
    long tombstoneCount = 0;
    for (MaskedSource source : sources) {
      WrittenSegment index = source.file().index();
      if (index == null) {
        tombstoneCount += source.keptVersions();
      } else {
        documentCount += source.keptVersions();
        bytes += MergeRoom.keptBytes(source);
        pinned += index.pinnedBytes() + Math.max(index.pinnedBytes(), index.scratchBytes());
        // Masked documents earn no discount, since those that are kept may have all the terms.
        heap += source.keptVersions() == 0 ? 0 : index.writerBytes();
      }
    }
    return heap <= heapBytes
        && pinned <= pinnedBytes
        && bytes <= documentBytes
        && documentCount <= documents
        && tombstoneCount <= tombstones;
  }

  /** As many of the first sources as it admits, and at least one if there are any. */
  List<MaskedSource> firstOf(List<MaskedSource> sources) {
    int count = Math.min(1, sources.size());
    while (count < sources.size() && admits(sources.subList(0, count + 1))) {
      count++;
    }
    return sources.subList(0, count);
  }

  /** Whether two segments like this one are too much. */
  boolean isFull(MaskedSource source) {
    return !admits(List.of(source, source));
  }

  boolean splits(MaskedSource source) {
    return source.hasIndex()
        && source.keptVersions() > 1
        && MergeRoom.keptBytes(source) > splitBytes;
  }
}
