package quillstone.api.query;

import java.util.List;
import quillstone.api.query.ValueQueries.Bound;
import quillstone.model.search.ProximityRule.Connector;

/** What the text of a search box says. */
sealed interface BoxTree {
  /**
   * A word, with whatever signs and operator it has.
   *
   * @param typed still has its backslashes
   */
  record Word(String typed, TypedWord read) implements BoxTree {
    static Word plain(String typed) {
      return new Word(typed, new TypedWord.Plain(typed));
    }
  }

  record Phrase(String text, int slop) implements BoxTree {
    static final int NO_SLOP = -1;
  }

  /** A phrase with an operator in one of its words, as in {@code "neglig! driver"}. */
  record OpenPhrase(List<TypedWord> words) implements BoxTree {}

  /** The lacking value of {@code kind:()}. */
  record Empty() implements BoxTree {}

  record Range(Bound from, Bound to) implements BoxTree {}

  /** An operand with the signs that stand beside it, as in {@code § 1983}. */
  record Signed(List<BoxTree> parts) implements BoxTree {}

  record InField(String name, BoxTree operand) implements BoxTree {}

  /** The text of a name that is no field, and of what follows its colon. */
  record Strange(String name, BoxTree text) implements BoxTree {}

  record Boosted(BoxTree operand, float boost) implements BoxTree {}

  record Not(BoxTree operand) implements BoxTree {}

  record Any(List<BoxTree> alternatives) implements BoxTree {}

  record All(List<BoxTree> parts) implements BoxTree {}

  /** Sides with a connector between each two. Those are all of one passage, or of none. */
  record Near(List<BoxTree> sides, List<Connector> connectors) implements BoxTree {}

  /** Whether it has a place in a text, from which a connector can measure. */
  default boolean isSide() {
    return switch (this) {
      case Word _, OpenPhrase _, Near _ -> true;
      case Phrase phrase -> phrase.slop() == Phrase.NO_SLOP;
      case Signed(List<BoxTree> parts) -> parts.stream().allMatch(BoxTree::isSide);
      case Any(List<BoxTree> alternatives) -> alternatives.stream().allMatch(BoxTree::isSide);
      case Empty _, Range _, InField _, Strange _, Boosted _, Not _, All _ -> false;
    };
  }
}
