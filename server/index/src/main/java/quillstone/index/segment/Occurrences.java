package quillstone.index.segment;

/** Where one term stands, which is all that counting a phrase needs. Owned by one thread. */
public interface Occurrences {
  /** How many documents hold the term. */
  int size();

  /**
   * Finds which of so many ascending documents have a posting, and returns how many do.
   *
   * @param indexes gets their places among the documents
   * @param ranks gets their postings' ranks
   */
  int find(int[] docs, int count, int[] indexes, int[] ranks);

  /** A reader of its own, for a term of a text field. */
  Positions positions();
}
