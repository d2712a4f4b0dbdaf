package quillstone.model.search;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * Stands for the closest few terms of a field that live documents hold. No count decides which, so
 * those of the collection are among those of each part of it, whichever replica is asked.
 *
 * @param edits how many characters may be added, dropped or changed, from 0 to 2; or {@link
 *     #PREFIX} for the terms that start with the text
 * @param fixedChars so many at the start must not differ
 * @param transposes whether swapping two neighbours is one edit
 * @param limit the most terms
 */
public record WordPattern(
    String field, String text, int edits, int fixedChars, boolean transposes, int limit) {
  public static final int PREFIX = -1;

  /** A term that fits, and the share of its score that it gets. */
  public record Variant(String text, float closeness) {
    /** As in Lucene. */
    public static final Comparator<Variant> CLOSEST_FIRST =
        Comparator.comparingDouble((Variant variant) -> -variant.closeness)
            .thenComparing(Variant::text, HitOrder::compareText);
  }

  public static WordPattern prefix(String field, String text, int limit) {
    return new WordPattern(field, text, PREFIX, 0, false, limit);
  }

  /** The same pattern, for so many terms. */
  WordPattern limitedTo(int most) {
    return new WordPattern(field, text, edits, fixedChars, transposes, most);
  }

  /** What it stands for, if these are all the terms that it may. */
  public List<Variant> choose(Collection<Query.Term> terms) {
    return terms.stream()
        .filter(term -> term.field().equals(field))
        .map(term -> variant(term.text()))
        .filter(variant -> !Float.isNaN(variant.closeness))
        .sorted(Variant.CLOSEST_FIRST)
        .limit(limit)
        .toList();
  }

  public boolean fits(String term) {
    return !Float.isNaN(variant(term).closeness);
  }

  /** The term's closeness is NaN if it does not fit. */
  public Variant variant(String term) {
    if (edits == PREFIX) {
      return new Variant(term, term.startsWith(text) ? 1 : Float.NaN);
    }
    if (Math.abs(text.length() - term.length()) > 2 * edits) {
      return new Variant(term, Float.NaN);
    }
    int[] wanted = text.codePoints().toArray();
    int[] found = term.codePoints().toArray();
    int fixed = Math.min(fixedChars, wanted.length);
    boolean near =
        Math.abs(wanted.length - found.length) <= edits
            && term.startsWith(new String(wanted, 0, fixed));
    int distance = near ? distance(wanted, found, fixed) : Integer.MAX_VALUE;
    float share = distance / (float) Math.max(1, Math.min(wanted.length, found.length));
    return new Variant(term, distance > edits ? Float.NaN : 1 - share);
  }

  /** The name under which statistics hold the one count that all its terms are scored by. */
  public Query.Term blended() {
    return new Query.Term(
        field, text + '\0' + edits + ' ' + fixedChars + ' ' + transposes + ' ' + limit);
  }

  /** The name under which they hold the sum of its terms' idfs, as a fixed-point number. */
  public Query.Term summed() {
    return new Query.Term(field, blended().text() + " sum");
  }

  /** The edit distance of what follows a shared start. Above {@link #edits} it may be too high. */
  private int distance(int[] a, int[] b, int start) {
    int[][] rows = new int[3][b.length + 2];
    for (int i = start; i <= a.length; i++) {
      int[] row = rows[i % 3];
      int[] above = rows[(i + 2) % 3];
      // Only cells near the diagonal can be small enough.
      int from = Math.max(start, i - edits);
      int to = Math.min(b.length, i + edits);
      row[Math.max(0, from - 1)] = edits + 1;
      row[to + 1] = edits + 1;
      for (int j = from; j <= to; j++) {
        if (i == start || j == start) {
          row[j] = Math.max(i, j) - start;
          continue;
        }
        row[j] =
            Math.min(
                above[j - 1] + (a[i - 1] == b[j - 1] ? 0 : 1), Math.min(above[j], row[j - 1]) + 1);
        if (transposes
            && i > start + 1
            && j > start + 1
            && a[i - 1] == b[j - 2]
            && a[i - 2] == b[j - 1]) {
          row[j] = Math.min(row[j], rows[(i + 1) % 3][j - 2] + 1);
        }
      }
    }
    return rows[a.length % 3][b.length];
  }
}
