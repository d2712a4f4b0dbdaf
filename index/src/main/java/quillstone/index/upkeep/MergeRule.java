package quillstone.index.upkeep;

import java.util.Comparator;
import java.util.List;
import quillstone.index.state.MaskedSegment;

/** Which of a shard's segments are worth merging. */
enum MergeRule {
  /** While writes stream in: each row is rewritten about once for each tenfold growth. */
  THRIFTY(10),
  /** While the node has little to write: few segments, which makes searches cheaper. */
  TIDY(2);

  /** Smaller segments count as this large: their cost is that of having a segment at all. */
  private static final int FLOOR_ROWS = 100;

  /** Bounds one merge's time, heap (about 100 bytes a row) and scratch space. */
  private static final int MAX_ROWS = 1 << 21;

  private static final long MAX_BYTES = 6L << 30;

  /** The share of a shard's rows that may be superseded before their space is won back. */
  private static final double MAX_WASTE = 1.0 / 3;

  private final int fanIn;

  MergeRule(int fanIn) {
    this.fanIn = fanIn;
  }

  /** The segments to merge next, or none. Only a merge that wins room back may borrow any. */
  List<MaskedSegment> choose(List<MaskedSegment> segments, MergeRoom room) {
    List<MaskedSegment> bySize =
        segments.stream().sorted(Comparator.comparingInt(MaskedSegment::keptRows)).toList();
    List<MaskedSegment> peers = peers(bySize);
    return !peers.isEmpty() && room.spares(peers) ? peers : room.lendsTo(wasteful(bySize));
  }

  /** The smallest run of enough segments in which none outweighs the others by far. */
  private List<MaskedSegment> peers(List<MaskedSegment> bySize) {
    for (int from = 0; from + fanIn <= bySize.size(); from++) {
      List<MaskedSegment> fitting = firstThatFit(bySize.subList(from, bySize.size()));
      long smaller = weight(fitting.getFirst());
      int count = 1;
      while (count < fitting.size() && weight(fitting.get(count)) <= 2 * smaller) {
        smaller += weight(fitting.get(count++));
      }
      if (count >= fanIn) {
        return fitting.subList(0, count);
      }
    }
    return List.of();
  }

  private static List<MaskedSegment> wasteful(List<MaskedSegment> bySize) {
    long rows = bySize.stream().mapToLong(masked -> masked.segment().rows().size()).sum();
    long superseded = bySize.stream().mapToLong(masked -> masked.settled().count()).sum();
    if (superseded <= MAX_WASTE * rows) {
      return List.of();
    }
    return firstThatFit(
        bySize.stream()
            .filter(
                masked -> masked.settled().count() > MAX_WASTE / 2 * masked.segment().rows().size())
            .toList());
  }

  /** As many as one merge may take, and at least one. */
  static List<MaskedSegment> firstThatFit(List<MaskedSegment> segments) {
    long rows = 0;
    long bytes = 0;
    for (int count = 0; count < segments.size(); count++) {
      MaskedSegment masked = segments.get(count);
      rows += masked.keptRows();
      bytes += masked.keptBytes();
      if (count > 0 && (rows > MAX_ROWS || bytes > MAX_BYTES)) {
        return segments.subList(0, count);
      }
    }
    return segments;
  }

  private static long weight(MaskedSegment masked) {
    return Math.max(FLOOR_ROWS, masked.keptRows());
  }
}
