package quillstone.search.facet;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import quillstone.index.format.WrittenSegment;
import quillstone.index.segment.Column;
import quillstone.index.segment.Segment;
import quillstone.model.search.Facet;
import quillstone.model.search.FacetCounts;
import quillstone.model.search.NumberSummary;
import quillstone.search.account.TooMuchWorkException;

/** Counts a {@link Facet.Summary}. */
final class SummaryCounter implements SlotCounter {
  // A slot's cells. A double counts exactly far past any node's values.
  private static final int COUNT = 0;
  private static final int MIN = 1;
  private static final int MAX = 2;
  private static final int SUM = 3;
  private static final int LOST = 4;
  private static final int CELLS = 5;

  private final Facet.Summary facet;
  private final CountContext context;
  private double[] cells = new double[0];
  private @Nullable Column column;

  /** Whether that has only once each number that a document repeats. */
  private boolean lacksRepeats;

  SummaryCounter(Facet.Summary facet, CountContext context) {
    this.facet = facet;
    this.context = context;
  }

  @Override
  public void addSlot(int slot) {
    context.reserve(NumberSummary.HEAP_BYTES);
    cells = CELLS * slot < cells.length ? cells : Arrays.copyOf(cells, CELLS * (2 * slot + 1));
    cells[CELLS * slot + MIN] = NumberSummary.EMPTY.min();
    cells[CELLS * slot + MAX] = NumberSummary.EMPTY.max();
  }

  @Override
  public void startSegment(Segment segment) {
    column = context.columnOf(segment, facet.field());
    lacksRepeats = segment instanceof WrittenSegment written && written.isOutdated();
  }

  @Override
  public void count(int[] docs, int[] slots, int size) {
    Column values = column;
    double[] all = cells;
    for (int i = 0; values != null && i < size; i++) {
      int first = CELLS * slots[i];
      int start = values.start(docs[i]);
      int end = values.start(docs[i] + 1);
      if (lacksRepeats && end > start) {
        throw new TooMuchWorkException(
            "metrics of ["
                + facet.field()
                + "] could be short until the nodes have rewritten the data of an earlier release, which they are doing: ask again later");
      }
      context.account.poll(end - start);
      all[first + COUNT] += end - start;
      for (int at = start; at < end; at++) {
        double value = NumberSummary.realOf(facet.type(), values.number(values.ordinal(at)));
        if (value < all[first + MIN]) {
          all[first + MIN] = value;
        }
        if (value > all[first + MAX]) {
          all[first + MAX] = value;
        }
        all[first + LOST] += NumberSummary.lostIn(all[first + SUM], value);
        all[first + SUM] += value;
      }
    }
  }

  @Override
  public FacetCounts countsOf(int slot) {
    return detailOf(slot).asCounts();
  }

  @Override
  public NumberSummary detailOf(int slot) {
    int first = CELLS * slot;
    return new NumberSummary(
        (long) cells[first + COUNT],
        cells[first + MIN],
        cells[first + MAX],
        cells[first + SUM],
        cells[first + LOST]);
  }
}
