package quillstone.analysis;

import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One filter of an analyzer, of characters or of terms.
 *
 * @param wrap puts a new instance behind its input
 * @param plain what stands in for it where it may not add terms
 * @param older its rules, if it lays synonyms of several words over other words
 * @param spansWords whether what it makes of a word may depend on what is beyond a space
 */
record Part<T>(
    Kind kind,
    BiFunction<T, WorkBudget, T> wrap,
    @Nullable Part<T> plain,
    @Nullable OlderSynonyms older,
    boolean spansWords) {
  enum Kind {
    /** One of the two that are named {@code folded}. Every query goes through it. */
    FOLDED,
    /** It changes only the case of letters. */
    CASE,
    /** It respells any piece of a word as it would the whole, so prefixes go through it too. */
    CHARS,
    /** It gives one term for each, and so can be in a normalizer. */
    WHOLE,
    /** The same, but it goes by where the term begins and ends. */
    ENDS,
    /** It may drop, split or join terms, but leaves at most one at each position. */
    LINEAR,
    /** The same, by synonyms. From here on, the rules of later synonyms do not go through it. */
    REWORDING,
    /** It may put several terms at one position. */
    STACKING
  }

  Part(Kind kind, BiFunction<T, WorkBudget, T> wrap) {
    this(kind, wrap, null, null, false);
  }

  static <T> Part<T> of(Kind kind, UnaryOperator<T> wrap) {
    return new Part<>(kind, (in, _) -> wrap.apply(in));
  }

  Part<T> as(Kind other) {
    return new Part<>(other, wrap, plain, older, spansWords);
  }

  Part<T> withPlain(Part<T> other) {
    return new Part<>(kind, wrap, other, older, spansWords);
  }

  Part<T> laying(OlderSynonyms rules) {
    return new Part<>(kind, wrap, plain, rules, spansWords);
  }

  Part<T> spanningWords(boolean spans) {
    return new Part<>(kind, wrap, plain, older, spans);
  }

  Part<T> plainest() {
    return plain == null ? this : plain;
  }

  boolean isAtMost(Kind most) {
    return kind.compareTo(most) <= 0;
  }
}
