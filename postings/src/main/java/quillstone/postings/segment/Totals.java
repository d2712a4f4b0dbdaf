package quillstone.postings.segment;

import java.util.Arrays;
import quillstone.postings.row.Row;

/** For each field, how many documents have a term there, and how many terms they have in all. */
public record Totals(long[] documents, long[] tokens) {
  public static Totals none(int fields) {
    return new Totals(new long[fields], new long[fields]);
  }

  static Totals of(PackedRows rows, int fields) {
    Totals totals = none(fields);
    var row = new Row();
    for (int document = 0; document < rows.size(); document++) {
      rows.read(document, row);
      while (row.nextField()) {
        totals.documents[row.field()] += Integer.signum(row.length());
        totals.tokens[row.field()] += row.length();
      }
    }
    return totals;
  }

  public void add(Totals other) {
    for (int field = 0; field < documents.length; field++) {
      documents[field] += other.documents[field];
      tokens[field] += other.tokens[field];
    }
  }

  public long allTokens() {
    return Arrays.stream(tokens).sum();
  }

  public float averageLength(int field) {
    return documents[field] == 0 ? 1 : (float) tokens[field] / documents[field];
  }
}
