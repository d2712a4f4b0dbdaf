package quillstone.engine.match;

import com.carrotsearch.hppc.IntHashSet;
import org.jspecify.annotations.Nullable;
import quillstone.engine.segment.Segment;
import quillstone.engine.segment.SegmentView;

/** The documents of one segment that a search covers. No others will be asked about. */
final class Scope extends Binding {
  final SegmentView view;

  /** Ascending, each a start and an end. */
  final int[] ranges;

  /** How many documents the ranges hold. */
  final int docs;

  /** The documents that passes have offered, which a later pass or a window may find again. */
  @Nullable IntHashSet offered;

  Scope(SegmentView view, int[] ranges) {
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

  @Override
  @Nullable Matcher bindLeaf(LeafClause leaf, double need) {
    return leaf.bindIn(this);
  }
}
