package quillstone.search.table;

import static java.util.Objects.requireNonNull;
import static quillstone.search.table.TableLayout.LOCAL_BITS;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.Segment;
import quillstone.index.segment.SegmentView;

/**
 * A table as one snapshot sees it. It keeps the table's memory, so it must be closed within the
 * same step of a search. Owned by one thread.
 */
public final class TableView implements AutoCloseable {

  public final YoungTable table;
  private final int[] places;
  private final List<SegmentView> views;

  /** The views that the table answers for, each one place later than in the snapshot. */
  private final @Nullable SegmentView[] covered;

  private int coveredCount;

  TableView(YoungTable table, int[] places, List<SegmentView> views) {
    this.table = table;
    this.places = places;
    this.views = views;
    covered = new SegmentView[views.size() + 1];
  }

  void cover(int index) {
    covered[index + 1] = views.get(index);
    coveredCount++;
  }

  /** Views compare by content, which is slow for a write buffer's. */
  @SuppressWarnings("ReferenceEquality")
  public static boolean isAmong(SegmentView view, List<SegmentView> others) {
    for (int i = 0; i < others.size(); i++) {
      if (others.get(i) == view) {
        return true;
      }
    }
    return false;
  }

  /** Stops answering for all but these views. Returns those of them that it does not cover. */
  public List<SegmentView> narrowTo(List<SegmentView> wanted) {
    if (coveredCount == views.size() && wanted.size() == views.size()) {
      return List.of();
    }
    var others = new ArrayList<SegmentView>();
    for (int i = 0; i < views.size(); i++) {
      if (!isAmong(views.get(i), wanted)) {
        coveredCount -= covered[i + 1] == null ? 0 : 1;
        covered[i + 1] = null;
      } else if (covered[i + 1] == null) {
        others.add(views.get(i));
      }
    }
    return others;
  }

  /** Whether it is a live document of a covered view. */
  public boolean isLive(int doc) {
    int place = places[doc];
    SegmentView view = covered[place >>> LOCAL_BITS];
    int local = place & ((1 << LOCAL_BITS) - 1);
    return view != null && local < view.segment().size() && !view.deletions().contains(local);
  }

  /** Live documents are in the order of this by view, and then as in their segment. */
  public int place(int doc) {
    return places[doc];
  }

  /** A number that a live document shares with just those of its view. */
  public int viewOf(int doc) {
    return places[doc] >>> LOCAL_BITS;
  }

  /** That of a live document. */
  public Segment segment(int doc) {
    return requireNonNull(covered[places[doc] >>> LOCAL_BITS]).segment();
  }

  /** A live document's number in its segment. */
  public int local(int doc) {
    return places[doc] & ((1 << LOCAL_BITS) - 1);
  }

  @Override
  public void close() {
    table.leave();
  }
}
