package quillstone.index.segment;

/**
 * A written segment's documents in order of id, across its shards. A document's <em>rank</em> is
 * its place in that order, so a tie between two of them is broken without reading an id.
 */
public interface IdOrder {
  /** So many documents are read in order of rank in the time that one rank is looked up. */
  int RANKS_PER_DOC = 2;

  int rank(int doc);

  int doc(int rank);

  /** Loads what reading a document's id will in one of two steps, and returns some number. */
  int touchId(int doc, int step);

  /**
   * Keeps the documents whose rank is from one up to another. It goes through those ranks or
   * through the window, whichever is quicker.
   */
  default void retain(DocWindow window, int fromRank, int toRank) {
    if (toRank - fromRank >= RANKS_PER_DOC * window.count()) {
      // With no branch on a rank, the cache misses overlap.
      long[] bits = window.bits();
      for (int word = 0; word < window.words(); word++) {
        for (long rest = bits[word]; rest != 0; rest &= rest - 1) {
          int rank = rank(window.from() + word * Long.SIZE + Long.numberOfTrailingZeros(rest));
          bits[word] ^= Long.lowestOneBit(rest) & (((rank - fromRank) | (toRank - 1 - rank)) >> 31);
        }
      }
      return;
    }
    DocWindow ranked = window.emptySpare();
    long[] bits = ranked.bits();
    int from = window.from();
    int length = window.to() - from;
    for (int rank = fromRank; rank < toRank; rank++) {
      int bit = doc(rank) - from;
      int inside = ~(bit | (length - 1 - bit)) >> 31;
      bits[(bit & inside) >> 6] |= (1L << bit) & inside;
    }
    window.retainAll(ranked);
  }
}
