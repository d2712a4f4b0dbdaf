package quillstone.postings.recent;

import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.SmallFloat;
import org.jspecify.annotations.Nullable;
import quillstone.postings.row.TermDictionary;

/** One field's terms, norms and totals. The index's lock guards all but a {@link #snapshot}. */
final class RecentField {
  private final @Nullable SortedTerms sorted;
  private int[] terms = new int[0];
  private int termCount;
  private byte[] norms = new byte[0];
  private int documents;
  private long postings;
  private long tokens;

  RecentField() {
    this(new SortedTerms());
  }

  private RecentField(@Nullable SortedTerms sorted) {
    this.sorted = sorted;
  }

  /** A field whose terms will be added in the order of their bytes. */
  static RecentField presorted() {
    return new RecentField(null);
  }

  RecentField snapshot() {
    var copy = new RecentField(sorted);
    copy.terms = terms;
    copy.termCount = termCount;
    copy.norms = norms;
    copy.documents = documents;
    copy.postings = postings;
    copy.tokens = tokens;
    return copy;
  }

  void addTerm(int term) {
    terms = ArrayUtil.grow(terms, termCount + 1);
    terms[termCount++] = term;
  }

  void addPosting() {
    postings++;
  }

  void addDocument(int document, int length) {
    norms = ArrayUtil.grow(norms, document + 1);
    norms[document] = SmallFloat.intToByte4(length);
    documents += length > 0 ? 1 : 0;
    tokens += length;
  }

  /** The field's length in Lucene's one-byte form, which is 0 if it has no terms. */
  byte norm(int document) {
    return document < norms.length ? norms[document] : 0;
  }

  int termCount() {
    return termCount;
  }

  int documents() {
    return documents;
  }

  long postings() {
    return postings;
  }

  long tokens() {
    return tokens;
  }

  /** The field's terms in the order of their bytes. */
  int[] sortedTerms(TermDictionary dictionary) {
    return sorted == null
        ? Arrays.copyOf(terms, termCount)
        : sorted.upTo(terms, termCount, dictionary);
  }

  /** The index of the text among sorted terms, or minus one minus where it would go. */
  static int search(int[] sortedTerms, TermDictionary dictionary, BytesRef text) {
    var view = new BytesRef();
    int low = 0;
    for (int high = sortedTerms.length - 1; low <= high; ) {
      int middle = (low + high) >>> 1;
      int order = dictionary.textOf(sortedTerms[middle], view).compareTo(text);
      if (order == 0) {
        return middle;
      } else if (order < 0) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return -1 - low;
  }

  /**
   * The last order that any snapshot asked for. Only wildcards, sorts and facets need one, and
   * under steady writes each pays for the terms that have come since, not for a whole sort.
   */
  private static final class SortedTerms {
    private int[] order = new int[0];

    synchronized int[] upTo(int[] terms, int count, TermDictionary dictionary) {
      if (count < order.length) {
        return Arrays.stream(order).filter(term -> term < dictionary.size()).toArray();
      }
      if (count > order.length) {
        order = merge(Arrays.copyOfRange(terms, order.length, count), dictionary);
      }
      return order;
    }

    private int[] merge(int[] fresh, TermDictionary dictionary) {
      TermSorter.sort(fresh, dictionary);
      if (order.length == 0) {
        return fresh;
      }
      var view = new BytesRef();
      int[] merged = new int[order.length + fresh.length];
      int copied = 0;
      for (int i = 0; i < fresh.length; i++) {
        int place = -1 - search(order, dictionary, dictionary.textOf(fresh[i], view));
        System.arraycopy(order, copied, merged, copied + i, place - copied);
        merged[place + i] = fresh[i];
        copied = place;
      }
      System.arraycopy(order, copied, merged, copied + fresh.length, order.length - copied);
      return merged;
    }
  }
}
