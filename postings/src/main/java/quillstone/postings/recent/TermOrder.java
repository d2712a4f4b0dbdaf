package quillstone.postings.recent;

/** All of a snapshot's terms, by field and then by bytes. A term's place there is its rank. */
record TermOrder(int[] termByRank, int[] rankByTerm) {
  static TermOrder of(RecentSnapshot snapshot) {
    int[] termByRank = new int[snapshot.terms().size()];
    int[] rankByTerm = new int[termByRank.length];
    int rank = 0;
    for (int field = 0; field < snapshot.fields().size(); field++) {
      for (int term : snapshot.field(field).sortedTerms(snapshot.terms())) {
        termByRank[rank] = term;
        rankByTerm[term] = rank++;
      }
    }
    return new TermOrder(termByRank, rankByTerm);
  }
}
