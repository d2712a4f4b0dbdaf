package quillstone.search.facet;

import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.Column;
import quillstone.index.segment.Segment;
import quillstone.index.segment.SegmentView;
import quillstone.model.search.Facet;
import quillstone.model.search.FacetCounts;

/** One search's counts of one facet: by code for segments that have a table, and else by key. */
final class FacetTally implements Tally {
  private static final int SMALL_SHARE = 4;

  private final Facet facet;
  private final CountContext context;
  private final boolean numeric;
  private @Nullable FacetTables tables;
  private int[] byCode = new int[0];
  private FacetCounts total = FacetCounts.EMPTY;

  /** The counts of small segments, which meet a much larger total only once, at the end. */
  private FacetCounts small = FacetCounts.EMPTY;

  FacetTally(Facet facet, CountContext context) {
    this.facet = facet;
    this.context = context;
    numeric = context.isNumeric(facet.field());
  }

  @Override
  public @Nullable SegmentCounter counterOf(
      Segment segment, List<SegmentView> views, LongConsumer reserve, LongConsumer grow) {
    Column column = context.columnOf(segment, facet.field());
    if (column == null) {
      return null;
    }
    if (!column.isOrdered()) {
      return new HashCounter(facet, column, numeric, this::addByCode, reserve);
    }
    tables = tables == null ? context.tables.of(facet, numeric) : tables;
    BucketTable table = tables.tableOf(segment, column, views);
    if (table == null) {
      return new OrdinalCounter(facet, column, numeric, reserve, grow);
    }
    if (byCode.length < table.codeLimit()) {
      byCode = Arrays.copyOf(byCode, table.codeLimit());
    }
    return table.newCounter(byCode);
  }

  @Override
  public void add(FacetCounts counts) {
    small = small.plus(counts);
    if (small.heapBytes() > total.heapBytes() / SMALL_SHARE) {
      addSmallToTotal();
    }
  }

  @Override
  public FacetCounts finish() {
    if (tables != null) {
      add(tables.codes().withCounts(byCode));
    }
    addSmallToTotal();
    return total;
  }

  @Override
  public long resultBytes() {
    return total.heapBytes();
  }

  @Override
  public long heapBytes() {
    return total.heapBytes() + small.heapBytes() + (long) byCode.length * Integer.BYTES;
  }

  private boolean addByCode(BytesRef key, int count) {
    int code = tables == null ? byCode.length : tables.codes().find(key);
    if (code < byCode.length) {
      byCode[code] += count;
    }
    return code < byCode.length;
  }

  private void addSmallToTotal() {
    total = total.plus(small);
    small = FacetCounts.EMPTY;
  }
}
