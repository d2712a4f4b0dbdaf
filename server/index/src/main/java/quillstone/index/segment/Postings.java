package quillstone.index.segment;

import org.jspecify.annotations.Nullable;
import quillstone.index.io.Prefetcher;

/**
 * The documents of a segment that hold one term, dead ones included. Owned by one thread. Calls may
 * name documents in any order, and are quickest when those ascend. It is a class, since a call
 * through an interface with so many kinds is slower.
 */
public abstract class Postings implements Occurrences {
  /** No posting has a higher impact. */
  public abstract int maxImpact();

  /** It has all the term's postings with this impact or more. */
  public int minImpact() {
    return ImpactScale.MIN;
  }

  /** A <em>tier</em>: a copy of the best sixteenth or less, with no positions. Null if short. */
  public @Nullable Postings best() {
    return null;
  }

  /** About how many numbers its look-up has copied. Only that of a load's buffer copies any. */
  public int lookUpWork() {
    return 0;
  }

  /** Asks for itself to be loaded, if it is short. */
  public void prefetch(Prefetcher prefetcher) {}

  /** The rank of the document's posting, or a negative number if it has none. */
  public abstract int rank(int doc);

  /** Replaces so many ranks by their postings' impacts. */
  public abstract void toImpacts(int[] ranks, int count);

  /**
   * Adds to {@code found} the documents of {@code among} whose impact is at least this, and perhaps
   * some such documents that are not among them. Both windows are over the same stretch.
   */
  public abstract void collect(DocWindow among, int minImpact, DocWindow found);

  /** Adds all of its documents that lie in the window's stretch. */
  public void addAllTo(DocWindow found) {
    collect(found, ImpactScale.MIN, found);
  }

  /** Keeps the documents whose impact is at least this. */
  public void retain(DocWindow window, int minImpact) {
    DocWindow found = window.emptySpare();
    collect(window, minImpact, found);
    window.retainAll(found);
  }

  /**
   * Appends the postings from one document up to another whose impact is at least this, while the
   * batch has room. Returns the document to go on from, which is {@code to} or more at the end.
   */
  public abstract int read(int from, int to, int minImpact, PostingBatch batch);

  /** Asks for about the part of itself that has the documents from one up to another. */
  public void prefetch(Prefetcher prefetcher, int from, int to) {}

  /** Adds all of its postings that lie in the stretch of the sums. */
  public void addTo(ScoreSums sums) {
    sums.addByReading(this);
  }

  /** Whether {@link #addTo} costs by the document, and not by the posting. */
  public boolean isBitmap() {
    return false;
  }

  /** Writes all of its documents, in ascending order. */
  public abstract void readDocs(int[] docs);

  @Override
  public abstract int size();

  @Override
  public abstract int find(int[] docs, int count, int[] indexes, int[] ranks);
}
