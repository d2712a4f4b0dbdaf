package quillstone.search.facet;

import quillstone.index.segment.Column;
import quillstone.index.segment.DocWindow;
import quillstone.index.segment.NumberRange;
import quillstone.index.segment.Segment;
import quillstone.model.search.Facet;
import quillstone.model.search.FacetCounts;
import quillstone.model.search.NumberSummary;

/**
 * Counts a {@link Facet.Extremes}. Of many matches it reads a sample, and then only those that the
 * field's range bitmaps put beyond the extremes so far.
 */
final class ExtremesCounter implements WindowCounter {
  private static final int SAMPLES = 32;

  /** So many matches are read sooner than a range is looked up. */
  private static final int FEW_MATCHES = 256;

  private final Facet.Extremes facet;
  private final CountContext context;
  private long documents;
  private long least = Long.MAX_VALUE;
  private long most = Long.MIN_VALUE;

  ExtremesCounter(Facet.Extremes facet, CountContext context) {
    this.facet = facet;
    this.context = context;
  }

  @Override
  public void count(Segment segment, DocWindow matches) {
    int count = matches.count();
    documents += count;
    Column column = context.columnOf(segment, facet.field());
    if (column == null) {
      return;
    }
    if (count <= FEW_MATCHES || !column.isOrdered()) {
      matches.forEach(doc -> read(column, doc));
      return;
    }
    int stride = (matches.to() - matches.from()) / SAMPLES;
    for (int doc = matches.next(matches.from()); doc >= 0; doc = matches.next(doc + stride)) {
      read(column, doc);
    }
    if (least > Long.MIN_VALUE) {
      readAll(column, matches, Long.MIN_VALUE, least - 1);
    }
    if (most < Long.MAX_VALUE) {
      readAll(column, matches, most + 1, Long.MAX_VALUE);
    }
  }

  @Override
  public FacetCounts finish() {
    return FacetCounts.whole(
        documents,
        least > most
            ? NumberSummary.EMPTY
            : new NumberSummary(
                0,
                NumberSummary.realOf(facet.type(), least),
                NumberSummary.realOf(facet.type(), most),
                0,
                0));
  }

  private void readAll(Column column, DocWindow matches, long min, long max) {
    NumberRange range = column.range(min, max);
    if (range.estimate() > 0) {
      DocWindow beyond = matches.spareCopyOf(matches);
      range.narrow(beyond);
      beyond.forEach(doc -> read(column, doc));
    }
  }

  private void read(Column column, int doc) {
    int start = column.start(doc);
    int end = column.start(doc + 1);
    context.account.poll(1);
    if (start < end) {
      least = Math.min(least, column.number(column.ordinal(start)));
      most = Math.max(most, column.number(column.ordinal(end - 1)));
    }
  }
}
