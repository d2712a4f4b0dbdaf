package quillstone.index.state;

import java.io.IOException;
import java.util.List;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.Terms;
import quillstone.index.disk.Mask;
import quillstone.index.disk.Row;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Statistics;

/** For each field, how many of a shard's live documents have terms in it, and how many terms. */
public final class FieldTotals {
  private final long[] documentsAndTerms;

  private FieldTotals(long[] documentsAndTerms) {
    this.documentsAndTerms = documentsAndTerms;
  }

  /** Takes Lucene's totals, which count superseded documents too, and subtracts those. */
  static FieldTotals of(Mapping mapping, List<MaskedSegment> segments) throws IOException {
    long[] totals = new long[2 * mapping.fields().size()];
    for (MaskedSegment masked : segments) {
      LeafReader reader = masked.segment().reader();
      for (int field = 0; reader != null && field < mapping.fields().size(); field++) {
        Terms terms = reader.terms(mapping.fields().get(field).name());
        if (terms != null) {
          totals[2 * field] += terms.getDocCount();
          totals[2 * field + 1] += terms.getSumTotalTermFreq();
        }
      }
      Mask mask = masked.current();
      for (int row = mask.next(0); row < masked.segment().documents(); row = mask.next(row + 1)) {
        add(totals, masked.segment().rows().get(row).row(), -1);
      }
    }
    return new FieldTotals(totals);
  }

  /** The totals of a text or keyword field, by its place in the mapping. */
  public Statistics.Field get(int field) {
    return new Statistics.Field(documentsAndTerms[2 * field], documentsAndTerms[2 * field + 1]);
  }

  FieldTotals replacing(Row old, Row row) {
    long[] totals = documentsAndTerms.clone();
    add(totals, old, -1);
    add(totals, row, 1);
    return new FieldTotals(totals);
  }

  private static void add(long[] totals, Row row, int sign) {
    for (int field = 0; field < row.lengths().length; field++) {
      totals[2 * field] += row.lengths()[field] > 0 ? sign : 0;
      totals[2 * field + 1] += (long) sign * row.lengths()[field];
    }
  }
}
