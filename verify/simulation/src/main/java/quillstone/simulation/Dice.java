package quillstone.simulation;

import java.util.List;
import java.util.random.RandomGenerator;
import quillstone.testkit.world.Delay;

/** Seeded choices. */
public record Dice(RandomGenerator random) {
  public boolean oneIn(int chances) {
    return random.nextInt(chances) == 0;
  }

  public int below(int bound) {
    return random.nextInt(bound);
  }

  /** Give a choice twice to make it twice as likely. */
  @SafeVarargs
  public final <T> T oneOf(T... choices) {
    return choices[below(choices.length)];
  }

  public <T> T among(List<T> choices) {
    return choices.get(below(choices.size()));
  }

  public long nanos(Delay delay) {
    return delay.nanos(random);
  }
}
