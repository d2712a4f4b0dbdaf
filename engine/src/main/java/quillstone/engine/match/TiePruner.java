package quillstone.engine.match;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.engine.segment.DocWindow;
import quillstone.engine.segment.Segment;

/**
 * Removes, without scoring them, documents that can at best tie with the bar and would lose by id.
 * A prefix, a keyword, a filter or "not this word" gives one score to a large part of a segment.
 */
final class TiePruner {
  /** Fewer candidates are scored sooner than a term's ties are told apart. */
  private static final int MIN_TERM_TIES = 128;

  /** With more, few hits owe their score to one alone. */
  private static final int MAX_TERM_LEAVES = 4;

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
    boolean tying = top.barScore() == 0;
    for (Matcher leaf : leaves()) {
      tying |= leaf.maxScore == top.barScore();
    }
    return tying;
  }

  /** To do better than tie, a document needs two leaves, or one that can pass the bar alone. */
  void prune(DocWindow window, TopScores top) {
    prune(window, top, null, null);
  }

  /** The same if the bar is what some term of a short query gives to one frequency and length. */
  void pruneTermTies(DocWindow window, TopScores top) {
    if (!top.hasTied() || leaves().size() > MAX_TERM_LEAVES || window.count() < MIN_TERM_TIES) {
      return;
    }
    for (Matcher leaf : leaves()) {
      TermTie tie = leaf instanceof PostingsMatcher term ? term.tieAt(top.barScore()) : null;
      if (tie != null) {
        prune(window, top, leaf, tie);
        return;
      }
    }
  }

  private void prune(
      DocWindow window, TopScores top, @Nullable Matcher tying, @Nullable TermTie tie) {
    DocWindow kept = window.spareCopyOf(window);
    top.retainTieWinners(segment, kept);
    if (tie != null && leaves().size() == 1) {
      DocWindow others = kept.spareCopyOf(window);
      tie.removeFrom(others);
      kept.addAll(others);
    } else if (root.maxScore > top.barScore()) {
      DocWindow withLeaf = kept.emptySpare();
      for (Matcher leaf : leaves()) {
        DocWindow found = withLeaf.emptySpare();
        leaf.collect(window, 0, found);
        keepRepeated(found, withLeaf, kept);
        if (tie != null && leaf.equals(tying)) {
          found.retainAll(window);
          tie.removeFrom(found);
        }
        if (leaf.maxScore > top.barScore()) {
          kept.addAll(found);
        }
      }
    }
    window.retainAll(kept);
  }

  List<Matcher> leaves() {
    if (leaves.isEmpty()) {
      leaves = Matchers.flatten(List.of(root), _ -> false);
    }
    return leaves;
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
