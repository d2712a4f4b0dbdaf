package quillstone.postings.segment;

import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import org.apache.lucene.util.BytesRef;
import quillstone.postings.row.Row;
import quillstone.postings.row.TermDictionary;

/**
 * Gives one source's terms their numbers in a new dictionary. Terms that only dead documents had
 * are left behind. Common terms are copied first, so that they get the low numbers that take one
 * unit in a row and lie together in the cache.
 */
final class Renumbering implements IntUnaryOperator {
  private static final int COMMON_SHARE = 1024;

  /** Terms whose look-ups in the new dictionary overlap. */
  private static final int TERMS_AT_ONCE = 128;

  private final Rows source;
  private final int[] uses;
  private final int[] numbers;
  private final int leastCommonUses;

  Renumbering(Rows source) {
    this.source = source;
    uses = new int[source.termCount()];
    numbers = new int[uses.length];
    leastCommonUses = 3 + source.size() / COMMON_SHARE;
  }

  /** Notes that a document will be kept. */
  void keep(int document, Row row) {
    source.read(document, row);
    while (row.nextField()) {
      while (!row.isNumeric() && row.hasToken()) {
        int token = row.nextToken();
        if (token >= 0) {
          uses[token]++;
        }
      }
    }
  }

  void copyCommonTerms(TermDictionary into) {
    copy(leastCommonUses, Integer.MAX_VALUE, into);
  }

  void copyOtherTerms(TermDictionary into) {
    copy(1, leastCommonUses - 1, into);
  }

  @Override
  public int applyAsInt(int term) {
    return numbers[term];
  }

  private void copy(int minUses, int maxUses, TermDictionary into) {
    int[] terms = new int[TERMS_AT_ONCE];
    int[] fields = new int[TERMS_AT_ONCE];
    int[] hashes = new int[TERMS_AT_ONCE];
    var texts = new BytesRef[TERMS_AT_ONCE];
    Arrays.setAll(texts, _ -> new BytesRef());
    for (int next = 0; next < uses.length; ) {
      int count = 0;
      for (; next < uses.length && count < TERMS_AT_ONCE; next++) {
        terms[count] = next;
        count += ~((uses[next] - minUses) | (maxUses - uses[next])) >>> 31;
      }
      for (int i = 0; i < count; i++) {
        fields[i] = source.readTerm(terms[i], texts[i]);
        hashes[i] = TermDictionary.hash(fields[i], texts[i]);
      }
      for (int i = 0; i < count; i++) {
        // Only a guess, stored so that the load is made. These loads overlap, and adds' would not.
        numbers[terms[i]] = into.guess(hashes[i]);
      }
      for (int i = 0; i < count; i++) {
        numbers[terms[i]] = into.add(fields[i], texts[i], hashes[i]);
      }
    }
  }
}
