package quillstone.api.query;

import java.util.function.DoubleConsumer;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.RegExp;

/**
 * About the most that Lucene builds for a regular expression before it makes that deterministic. It
 * joins two parts by copying the second's first transitions to each end of the first, so optional
 * parts in a row cost the square of their number.
 *
 * @param first the transitions from its start
 * @param ends its accepting states
 */
record AutomatonSize(double transitions, double first, double ends, boolean acceptsEmpty) {
  private static final AutomatonSize EMPTY_TEXT = new AutomatonSize(0, 0, 1, true);

  /**
   * Measures a pattern.
   *
   * @param work hears the transitions of each automaton on the way. It must throw once they are too
   *     many, since a counted repeat is followed step by step.
   */
  static AutomatonSize of(RegExp pattern, DoubleConsumer work) {
    AutomatonSize size = uncounted(pattern, work);
    work.accept(size.transitions);
    return size;
  }

  private static AutomatonSize uncounted(RegExp pattern, DoubleConsumer work) {
    return switch (pattern.kind) {
      case REGEXP_CONCATENATION ->
          operand(pattern, pattern.exp1, work).then(operand(pattern, pattern.exp2, work));
      case REGEXP_UNION ->
          operand(pattern, pattern.exp1, work).or(operand(pattern, pattern.exp2, work));
      case REGEXP_INTERSECTION -> of(pattern.exp1, work).and(of(pattern.exp2, work));
      case REGEXP_OPTIONAL -> of(pattern.exp1, work).or(EMPTY_TEXT);
      case REGEXP_REPEAT -> of(pattern.exp1, work).looped();
      case REGEXP_REPEAT_MIN, REGEXP_REPEAT_MINMAX -> repeated(pattern, work);
      default -> ofLeaf(pattern.toAutomaton());
    };
  }

  /** Lucene joins a whole row of one operator at once. */
  private static AutomatonSize operand(RegExp whole, RegExp part, DoubleConsumer work) {
    return part.kind == whole.kind ? uncounted(part, work) : of(part, work);
  }

  private static AutomatonSize repeated(RegExp pattern, DoubleConsumer work) {
    AutomatonSize once = of(pattern.exp1, work);
    boolean isEndless = pattern.kind == RegExp.Kind.REGEXP_REPEAT_MIN;
    AutomatonSize rest = isEndless ? once.looped() : EMPTY_TEXT;
    for (int left = isEndless ? pattern.min : pattern.max; left > 0; left--) {
      work.accept(once.ends + 1);
      rest = left > pattern.min ? once.then(rest).or(EMPTY_TEXT) : once.then(rest);
    }
    return rest;
  }

  private static AutomatonSize ofLeaf(Automaton leaf) {
    return leaf.getNumStates() == 0
        ? new AutomatonSize(0, 0, 0, false)
        : new AutomatonSize(
            leaf.getNumTransitions(),
            leaf.getNumTransitions(0),
            leaf.getAcceptStates().cardinality(),
            leaf.isAccept(0));
  }

  private AutomatonSize then(AutomatonSize next) {
    return new AutomatonSize(
        transitions + next.transitions + ends * next.first,
        first + (acceptsEmpty ? next.first : 0),
        next.ends + (next.acceptsEmpty ? ends : 0),
        acceptsEmpty && next.acceptsEmpty);
  }

  private AutomatonSize or(AutomatonSize other) {
    return new AutomatonSize(
        transitions + other.transitions,
        first + other.first,
        ends + other.ends,
        acceptsEmpty || other.acceptsEmpty);
  }

  private AutomatonSize and(AutomatonSize other) {
    return new AutomatonSize(
        transitions * other.transitions,
        first * other.first,
        ends * other.ends,
        acceptsEmpty && other.acceptsEmpty);
  }

  private AutomatonSize looped() {
    return new AutomatonSize(transitions + ends * first, first, ends + 1, true);
  }
}
