package quillstone.index.segment;

import org.jspecify.annotations.Nullable;
import quillstone.index.io.Prefetcher;

/**
 * The documents of a segment that hold one term, dead ones included. Owned by one thread. Calls may
 * name documents in any order, and are quickest when those ascend.
 */
public interface Postings extends Occurrences {
  /** No posting has a higher impact. */
  int maxImpact();

  /** It has all the term's postings with this impact or more. */
  default int minImpact() {
    return ImpactScale.MIN;
  }

  /** A <em>tier</em>: a copy of the best sixteenth or less, with no positions. Null if short. */
  default @Nullable Postings best() {
    return null;
  }

  /** Asks for itself to be loaded, if it is short. */
  default void prefetch(Prefetcher prefetcher) {}

  /** The rank of the document's posting, or a negative number if it has none. */
  int rank(int doc);

  /** Replaces so many ranks by their postings' impacts. */
  void toImpacts(int[] ranks, int count);

  /**
   * Adds to {@code found} the documents of {@code among} whose impact is at least this, and perhaps
   * some such documents that are not among them. Both windows are over the same stretch.
   */
  void collect(DocWindow among, int minImpact, DocWindow found);

  /** Adds all of its documents that lie in the window's stretch. */
  default void addAllTo(DocWindow found) {
    collect(found, ImpactScale.MIN, found);
  }

  /** Keeps the documents whose impact is at least this. */
  default void retain(DocWindow window, int minImpact) {
    DocWindow found = window.emptySpare();
    collect(window, minImpact, found);
    window.retainAll(found);
  }

  /**
   * Appends the postings from one document up to another whose impact is at least this, while the
   * batch has room. Returns the document to go on from, which is {@code to} or more at the end.
   */
  int read(int from, int to, int minImpact, PostingBatch batch);

  /** Asks for about the part of itself that has the documents from one up to another. */
  default void prefetch(Prefetcher prefetcher, int from, int to) {}

  /** Adds all of its postings that lie in the stretch of the sums. */
  default void addTo(ScoreSums sums) {
    sums.addByReading(this);
  }

  /** Whether {@link #addTo} costs by the document, and not by the posting. */
  default boolean isBitmap() {
    return false;
  }

  /** Writes all of its documents, in ascending order. */
  void readDocs(int[] docs);
}
