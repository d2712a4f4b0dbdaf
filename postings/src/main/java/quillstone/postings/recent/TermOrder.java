package quillstone.postings.recent;

import org.apache.lucene.util.BytesRef;

/**
 * All of a snapshot's terms, by field and then by bytes. A term's place there is its rank.
 *
 * @param firstRanks of each field, and then the number of terms
 * @param texts the terms' bytes in order of rank, so that a slice reads them from front to back
 * @param textStarts where each rank's bytes start. The next rank's end them.
 */
record TermOrder(
    int[] termByRank, int[] rankByTerm, int[] firstRanks, byte[] texts, int[] textStarts) {
  static TermOrder of(RecentSnapshot snapshot) {
    int[] termByRank = new int[snapshot.terms().size()];
    int[] rankByTerm = new int[termByRank.length];
    int[] firstRanks = new int[snapshot.fields().size() + 1];
    int[] textStarts = new int[termByRank.length + 1];
    var view = new BytesRef();
    int rank = 0;
    for (int field = 0; field < snapshot.fields().size(); field++) {
      for (int term : snapshot.field(field).sortedTerms(snapshot.terms())) {
        termByRank[rank] = term;
        rankByTerm[term] = rank++;
        textStarts[rank] = textStarts[rank - 1] + snapshot.terms().textOf(term, view).length;
      }
      firstRanks[field + 1] = rank;
    }
    byte[] texts = new byte[textStarts[rank]];
    for (int term = 0; term < rank; term++) {
      snapshot.terms().textOf(term, view);
      System.arraycopy(view.bytes, view.offset, texts, textStarts[rankByTerm[term]], view.length);
    }
    return new TermOrder(termByRank, rankByTerm, firstRanks, texts, textStarts);
  }
}
