package quillstone.search.match;

import static java.util.Objects.requireNonNull;

import com.carrotsearch.hppc.IntHashSet;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.DocWindow;
import quillstone.index.segment.Segment;
import quillstone.index.segment.SegmentView;

/** The documents of one segment that a search covers. No others will be asked about. */
final class Scope extends Binding {
  private static final int SPARSE_SPACING = 8;
  private static final int[] NO_DOCS = new int[0];

  final SegmentView view;

  /** Ascending, each a start and an end. */
  final int[] ranges;

  /** How many documents the ranges hold. */
  final int docs;

  /** The documents that passes have offered, which a later pass or a window may find again. */
  @Nullable IntHashSet offered;

  /** Known once a pass has met many ties here. */
  @Nullable LowestIds lowestIds;

  /** Documents that have served passes as {@link TieModel}s, and how many have not. */
  int[] typical = NO_DOCS;

  int failedModels;

  /** Whether a clause that is bound here reads stored text for its exact scores. */
  boolean readsText;

  /** Whether filters have narrowed the ranges, so that their matches crowd there. */
  final boolean isFiltered;

  private @Nullable RangeMap map;

  Scope(SegmentView view, int[] ranges) {
    this(view, ranges, false);
  }

  Scope(SegmentView view, int[] ranges, boolean isFiltered) {
    this.isFiltered = isFiltered;
    this.view = view;
    this.ranges = ranges;
    int count = 0;
    for (int i = 0; i < ranges.length; i += 2) {
      count += ranges[i + 1] - ranges[i];
    }
    docs = count;
  }

  Segment segment() {
    return view.segment();
  }

  int from() {
    return ranges[0];
  }

  int to() {
    return ranges[ranges.length - 1];
  }

  boolean contains(int doc) {
    int edge = Arrays.binarySearch(ranges, doc);
    return (edge < 0 ? ~edge : edge + 1) % 2 == 1;
  }

  void addTypical(int doc) {
    typical = Arrays.copyOf(typical, typical.length + 1);
    typical[typical.length - 1] = doc;
  }

  /** Lists so many, which must be fewer than all, of a segment that has an order of ids. */
  LowestIds listLowestIds(int count, Workspace space) {
    if (lowestIds == null) {
      space.chargeMatchers(DocWindow.bytesOf(segment().size()));
    }
    lowestIds = LowestIds.of(requireNonNull(segment().idOrder()), count, segment().size());
    return lowestIds;
  }

  /** See {@link DocBatch#retainRanges}. */
  void retain(DocBatch batch, int from) {
    if (ranges.length < RangeMap.MIN_EDGES) {
      batch.retainRanges(ranges, from);
    } else {
      map = map == null ? new RangeMap(ranges) : map;
      map.retain(batch, from);
    }
  }

  /** Whether the gaps between its ranges are far longer than those. */
  boolean isSparse() {
    return to() - from() > SPARSE_SPACING * (long) docs;
  }

  /** Whether another scope of its segment is all of this one from some document on. */
  boolean endsWith(Scope other) {
    int first = ranges.length - other.ranges.length;
    return first >= 0
        && ranges[first] <= other.from()
        && Arrays.equals(ranges, first + 1, ranges.length, other.ranges, 1, other.ranges.length);
  }

  @Override
  int segments() {
    return 1;
  }

  @Override
  @Nullable Matcher bindLeaf(LeafClause leaf, double need) {
    return leaf.bindIn(this);
  }
}
