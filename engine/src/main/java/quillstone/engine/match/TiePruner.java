package quillstone.engine.match;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.engine.segment.DocWindow;
import quillstone.engine.segment.Segment;

/**
 * Removes, without scoring them, documents that can at best tie with the bar and would lose by id.
 * A prefix, a keyword or "not this word" gives one score to a large part of a segment.
 */
final class TiePruner {
  private final Matcher root;
  private final Segment segment;
  private List<Matcher> leaves = List.of();

  TiePruner(Matcher root, Segment segment) {
    this.root = root;
    this.segment = segment;
  }

  /** The whole query, or else its commonest leaf, if the bar is all that it can score. */
  @Nullable Matcher tyingClause(TopScores top) {
    if (root.maxScore == top.barScore()) {
      return root;
    }
    if (leaves.isEmpty() && top.hasTied()) {
      leaves = Matchers.flatten(List.of(root), _ -> false);
    }
    Matcher tying = null;
    for (Matcher leaf : leaves) {
      if (leaf.maxScore == top.barScore() && (tying == null || leaf.estimate > tying.estimate)) {
        tying = leaf;
      }
    }
    return tying;
  }

  /** Only a document with some other leaf can do better than tie. */
  void prune(DocWindow window, Matcher tying, TopScores top) {
    DocWindow kept = window.spareCopyOf(window);
    top.retainTieWinners(segment, kept);
    for (int i = 0; i < leaves.size() && !tying.equals(root); i++) {
      if (!leaves.get(i).equals(tying)) {
        leaves.get(i).collect(window, 0, kept);
      }
    }
    window.retainAll(kept);
  }
}
