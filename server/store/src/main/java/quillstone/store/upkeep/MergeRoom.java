package quillstone.store.upkeep;

import java.util.List;
import quillstone.model.runtime.Disk.Space;
import quillstone.store.state.MaskedSource;

/**
 * The disk that one more merge may take until its sources are removed.
 *
 * @param spareBytes what it may take in any case
 * @param lendableBytes what it may take if it must run, or wins room back. This reaches into the
 *     reserve, or deletes could never make room on a disk that is down to it
 */
public record MergeRoom(long spareBytes, long lendableBytes) {
  /** What is left beside the merges that are under way, and the flushes that are to come. */
  static MergeRoom of(Space space, long claimedBytes, long bufferedBytes) {
    long free = space.freeBytes() - claimedBytes;
    return new MergeRoom(free - bufferedBytes - space.reserveBytes(), free - space.floorBytes());
  }

  static long keptBytes(MaskedSource source) {
    return (long) (source.file().bytes() * source.keptShare());
  }

  public static long keptBytes(List<MaskedSource> sources) {
    return sources.stream().mapToLong(MergeRoom::keptBytes).sum();
  }

  /** It has a margin, since dictionaries do not shrink in step with their documents. */
  static long neededBytes(List<MaskedSource> sources) {
    return keptBytes(sources) * 5 / 4;
  }

  /** What puts and merges leave above the floor, so that a segment of this size can be erased. */
  public static long erasureBytes(long segmentBytes) {
    return 2 * segmentBytes;
  }

  boolean spares(List<MaskedSource> sources) {
    return neededBytes(sources) <= spareBytes && lends(sources);
  }

  /** Each piece has a dictionary of its own, so they may take more room than one file would. */
  boolean sparesToDivide(List<MaskedSource> sources) {
    return 2 * keptBytes(sources) <= spareBytes && spares(sources);
  }

  /** As many of the first sources as there is room for, which may be none. */
  List<MaskedSource> lendsTo(List<MaskedSource> sources) {
    int count = sources.size();
    while (count > 0 && !lends(sources.subList(0, count))) {
      count--;
    }
    return sources.subList(0, count);
  }

  /** Joining segments must not make one that is too large to be erased. */
  private boolean lends(List<MaskedSource> sources) {
    long bytes = sources.size() > 1 ? erasureBytes(keptBytes(sources)) : neededBytes(sources);
    return bytes <= Math.max(0, lendableBytes);
  }
}
