package quillstone.engine.match;

import java.util.List;
import quillstone.engine.segment.DocWindow;
import quillstone.engine.segment.Segment;

/**
 * Removes, without scoring them, documents that can at best tie with the bar and would lose by id.
 * A prefix, a keyword, a filter or "not this word" gives one score to a large part of a segment.
 */
final class TiePruner {
  private final Matcher root;
  private final Segment segment;
  private List<Matcher> leaves = List.of();

  TiePruner(Matcher root, Segment segment) {
    this.root = root;
    this.segment = segment;
  }

  /** Whether the bar is all that the query can score, or one of its leaves, or none of them. */
  boolean expectsTies(TopScores top) {
    if (root.maxScore == top.barScore()) {
      return true;
    }
    if (!top.hasTied()) {
      return false;
    }
    if (leaves.isEmpty()) {
      leaves = Matchers.flatten(List.of(root), _ -> false);
    }
    boolean tying = top.barScore() == 0;
    for (Matcher leaf : leaves) {
      tying |= leaf.maxScore == top.barScore();
    }
    return tying;
  }

  /** To do better than tie, a document needs two leaves, or one that can pass the bar alone. */
  void prune(DocWindow window, TopScores top) {
    DocWindow kept = window.spareCopyOf(window);
    top.retainTieWinners(segment, kept);
    if (root.maxScore > top.barScore()) {
      DocWindow withLeaf = kept.emptySpare();
      for (Matcher leaf : leaves) {
        DocWindow found = withLeaf.emptySpare();
        leaf.collect(window, 0, found);
        if (leaf.maxScore > top.barScore()) {
          kept.addAll(found);
        } else {
          keepRepeated(found, withLeaf, kept);
        }
      }
    }
    window.retainAll(kept);
  }

  private static void keepRepeated(DocWindow found, DocWindow seen, DocWindow kept) {
    long[] foundBits = found.bits();
    long[] seenBits = seen.bits();
    long[] keptBits = kept.bits();
    for (int i = 0; i < found.words(); i++) {
      keptBits[i] |= seenBits[i] & foundBits[i];
      seenBits[i] |= foundBits[i];
    }
  }
}
