package quillstone.system.sequences;

import java.util.List;
import java.util.Random;

/**
 * One sequence's indices and its model of them.
 *
 * @param <S> a step, which can be run again in another scenario, with any earlier steps left out
 */
interface Scenario<S> extends AutoCloseable {
  /** The next few steps, chosen to suit what has happened so far. */
  List<S> draw(Random random);

  /** Gives the answer in brief, or throws an {@link AssertionError} if a rule is broken. */
  String run(S step);

  @Override
  void close();

  static <T> T pick(Random random, List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
