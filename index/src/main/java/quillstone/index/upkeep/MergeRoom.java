package quillstone.index.upkeep;

import java.util.List;
import quillstone.index.state.MaskedSegment;
import quillstone.model.runtime.Disk.Space;

/**
 * The disk that one more merge may take until its sources are removed.
 *
 * @param spareBytes what it may take in any case
 * @param lendableBytes what it may take if it must run, or wins room back. This reaches into the
 *     reserve, or deletes could never make room on a disk that is down to it
 */
record MergeRoom(long spareBytes, long lendableBytes) {
  /** What is left beside the merges that are under way. */
  static MergeRoom of(Space space, long claimedBytes) {
    long free = space.freeBytes() - claimedBytes;
    return new MergeRoom(free - space.reserveBytes(), free - space.floorBytes());
  }

  /** Lucene's files are written once to a scratch folder, and once into the segment. */
  static long neededBytes(List<MaskedSegment> sources) {
    return 2 * sources.stream().mapToLong(MaskedSegment::keptBytes).sum();
  }

  /** The room for a merge that must run. */
  MergeRoom urgent() {
    return new MergeRoom(lendableBytes, lendableBytes);
  }

  boolean spares(List<MaskedSegment> sources) {
    return neededBytes(sources) <= spareBytes;
  }

  /** As many of the first sources as there is room for, which may be none. */
  List<MaskedSegment> lendsTo(List<MaskedSegment> sources) {
    int count = sources.size();
    while (count > 0 && neededBytes(sources.subList(0, count)) > lendableBytes) {
      count--;
    }
    return sources.subList(0, count);
  }
}
