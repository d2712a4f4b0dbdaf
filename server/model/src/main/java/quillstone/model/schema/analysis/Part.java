package quillstone.model.schema.analysis;

import java.util.function.BiFunction;
import java.util.function.UnaryOperator;

/**
 * One filter of an analyzer, of characters or of terms.
 *
 * @param wrap puts a new instance behind its input
 */
record Part<T>(Kind kind, BiFunction<T, WorkBudget, T> wrap) {
  enum Kind {
    /** It respells any piece of a word as it would the whole, so prefixes go through it too. */
    CHARS,
    /** It gives one term for each, and so can be in a normalizer. */
    WHOLE,
    /** It may drop, split or join terms, but leaves at most one at each position. */
    LINEAR,
    /** The same, by synonyms. From here on, the rules of later synonyms do not go through it. */
    REWORDING,
    /** It may put several terms at one position. */
    STACKING
  }

  static <T> Part<T> of(Kind kind, UnaryOperator<T> wrap) {
    return new Part<>(kind, (in, _) -> wrap.apply(in));
  }

  boolean isAtMost(Kind most) {
    return kind.compareTo(most) <= 0;
  }
}
