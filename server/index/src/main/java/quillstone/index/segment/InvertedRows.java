package quillstone.index.segment;

import java.util.function.IntFunction;
import quillstone.index.analysis.TokenList;

/**
 * Every occurrence of every term of some {@link DocumentRows}, found by one counting sort.
 *
 * @param occurrences term after term, each a document above a position, in ascending order
 * @param starts where the occurrences of each term start, by its place in the order, and their end
 */
public record InvertedRows(long[] occurrences, int[] starts) {
  /**
   * Takes the rows of so many documents, and all the terms' numbers in the order that is wanted.
   */
  public static InvertedRows of(int docs, IntFunction<int[]> rows, int[] order) {
    int[] next = new int[order.length];
    for (int doc = 0; doc < docs; doc++) {
      count(rows.apply(doc), next);
    }
    int[] starts = new int[order.length + 1];
    for (int place = 0; place < order.length; place++) {
      starts[place + 1] = Math.addExact(starts[place], next[order[place]]);
    }
    for (int place = 0; place < order.length; place++) {
      next[order[place]] = starts[place];
    }
    long[] occurrences = new long[starts[order.length]];
    for (int doc = 0; doc < docs; doc++) {
      scatter(doc, rows.apply(doc), next, occurrences);
    }
    return new InvertedRows(occurrences, starts);
  }

  private static void count(int[] row, int[] counts) {
    for (int entry : row) {
      if (entry >= 0) {
        counts[entry]++;
      }
    }
  }

  private static void scatter(int doc, int[] row, int[] next, long[] occurrences) {
    long occurrence = (long) doc << Integer.SIZE;
    for (int entry : row) {
      if (entry >= 0) {
        occurrences[next[entry]++] = occurrence++;
      } else {
        occurrence += TokenList.shiftOf(entry);
      }
    }
  }
}
