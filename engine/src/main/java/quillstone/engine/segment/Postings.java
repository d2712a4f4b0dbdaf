package quillstone.engine.segment;

/**
 * The documents of a segment that hold one term, dead ones included. Owned by one thread. Calls may
 * name documents in any order, and are quickest when those ascend.
 */
public interface Postings {
  int size();

  /** No posting has a higher impact. */
  int maxImpact();

  /** The rank of the document's posting, or a negative number if it has none. */
  int rank(int doc);

  /** The impacts of the first so many documents, which ascend within a window; 0 for no posting. */
  void impacts(int[] docs, int count, int[] impacts);

  /**
   * Adds to {@code found} the documents of {@code among} whose impact is at least this, and perhaps
   * some such documents that are not among them. Both windows are over the same stretch.
   */
  void collect(DocWindow among, int minImpact, DocWindow found);

  /** Adds all of its documents that lie in the window's stretch. */
  void addAllTo(DocWindow found);

  /** Keeps the documents whose impact is at least this. */
  default void retain(DocWindow window, int minImpact) {
    DocWindow found = window.emptySpare();
    collect(window, minImpact, found);
    window.retainAll(found);
  }

  /**
   * Reads the postings from one document up to another, or the first of those if the arrays, which
   * must have room for 64, have too little. Returns how many it read.
   */
  int read(int from, int to, int[] docs, int[] impacts);

  /** Writes all of its documents, in ascending order. */
  void readDocs(int[] docs);

  /** A reader of its own, for a term of a text field. */
  Positions positions();
}
