package quillstone.search.match;

import java.util.Arrays;
import java.util.List;
import quillstone.index.segment.SegmentView;

/** Scores documents that were hits before. */
public final class ListedHits {
  private ListedHits() {}

  /** Offers those of the view, with their present scores. They are live, and fit one batch. */
  @SuppressWarnings("ReferenceEquality") // A buffer compares by content, which is slow.
  public static void offer(QueryPlan plan, SegmentView view, List<ScoredDoc> hits, TopScores top) {
    int[] docs = new int[hits.size()];
    int count = 0;
    for (ScoredDoc hit : hits) {
      if (hit.segment() == view.segment()) {
        docs[count++] = hit.doc();
      }
    }
    Arrays.sort(docs, 0, count);
    Matcher matcher =
        count == 0 ? null : plan.bind(new Scope(view, rangesOf(docs, count)), top.barScore());
    if (matcher != null) {
      DocBatch batch = DocBatch.ofThread();
      System.arraycopy(docs, 0, batch.docs, 0, count);
      batch.size = count;
      matcher.score(batch, Precision.EXACT);
      top.offer(view.segment(), batch);
    }
  }

  private static int[] rangesOf(int[] docs, int count) {
    int[] ranges = new int[2 * count];
    int edges = 0;
    for (int i = 0; i < count; i++) {
      if (edges == 0 || ranges[edges - 1] < docs[i]) {
        ranges[edges] = docs[i];
        edges += 2;
      }
      ranges[edges - 1] = docs[i] + 1;
    }
    return Arrays.copyOf(ranges, edges);
  }
}
