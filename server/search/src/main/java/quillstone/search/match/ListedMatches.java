package quillstone.search.match;

import com.carrotsearch.hppc.IntArrayList;
import quillstone.index.segment.DocWindow;
import quillstone.index.segment.ImpactScale;
import quillstone.index.segment.ListPostings;
import quillstone.index.segment.Positions;

/** The matches of a clause that has no list of its own. All have the lowest impact. */
final class ListedMatches extends ListPostings {
  private static final ThreadLocal<DocWindow> WINDOWS =
      ThreadLocal.withInitial(() -> new DocWindow(0, DocWindow.MAX_DOCS));

  private final int[] docs;

  private ListedMatches(IntArrayList docs) {
    super(docs.size(), ImpactScale.MIN);
    this.docs = docs.buffer;
  }

  /** It uses the thread's batch. */
  static ListedMatches of(Matcher clause, Scope scope) {
    var docs = new IntArrayList();
    DocWindow window = WINDOWS.get();
    DocBatch batch = DocBatch.ofThread();
    for (int from = scope.from(), range = 0; range < scope.ranges.length; ) {
      from = Math.max(from, scope.ranges[range]);
      int end = (from | (DocWindow.MAX_DOCS - 1)) + 1;
      int to = from;
      while (to < end && range < scope.ranges.length && scope.ranges[range] < end) {
        to = Math.min(end, scope.ranges[range + 1]);
        range += to == scope.ranges[range + 1] ? 2 : 0;
      }
      window.cover(from, to);
      window.clear();
      window.addRange(from, to);
      clause.retainMatches(window);
      for (batch.start(); batch.takeNext(window); ) {
        docs.add(batch.docs, 0, batch.size);
      }
      from = to;
    }
    return new ListedMatches(docs);
  }

  @Override
  protected int entry(int rank) {
    return entryOf(docs[rank], ImpactScale.MIN);
  }

  @Override
  public Positions positions() {
    throw new UnsupportedOperationException("it is no word");
  }
}
