package quillstone.index.buffer;

/** Where one field of the write buffer keeps which documents hold each term, by its number. */
sealed interface PostingsBuffer permits TermLists, TermRows {
  /**
   * Takes the next document.
   *
   * @param row see {@link quillstone.index.analysis.TokenList#rowOf}. The buffer takes it over.
   * @param termCount how many terms the field has, this document's included
   */
  void add(int doc, int[] row, int norm, int termCount);

  long heapBytes();

  /** What a row takes, with the occurrences that a flush makes of it. */
  static long heapBytesOf(int[] row) {
    return 24 + (long) (Integer.BYTES + Long.BYTES) * row.length;
  }

  /** The documents so far. */
  TermPostings snapshot(int docs, int termCount);
}
