package quillstone.system.sequences;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * Runs a scenario for each seed. {@code -Dseed} is the first and {@code -Dseeds} their number. With
 * {@code -Dshrink=true}, a failed sequence is cut down to the steps that it needs.
 */
record Sequences<S>(Supplier<Scenario<S>> scenarios, int length) {
  private static final int AT_ONCE = Integer.getInteger("threads", 4);

  static LongStream seeds(int usualCount) {
    long first = Long.getLong("seed", 1);
    return LongStream.range(first, first + Integer.getInteger("seeds", usualCount));
  }

  /** Unmixed, neighbouring seeds would begin with the same draws. */
  static Random random(long seed) {
    return new Random(new SplittableRandom(seed).nextLong());
  }

  void check(LongStream seeds) {
    requireNoFailure(seeds, this::failureOf);
  }

  static void requireNoFailure(LongStream seeds, LongFunction<Optional<String>> failureOf) {
    try (var threads = Executors.newFixedThreadPool(AT_ONCE)) {
      var runs =
          seeds
              .mapToObj(seed -> CompletableFuture.supplyAsync(() -> failureOf.apply(seed), threads))
              .toList();
      assertThat(runs.stream().flatMap(run -> run.join().stream())).isEmpty();
    }
  }

  private Optional<String> failureOf(long seed) {
    Random random = random(seed);
    var trial = new Trial<>(scenarios.get());
    Optional<String> failure =
        trial
            .failureOf(
                run -> {
                  while (trial.steps.size() < length) {
                    trial.scenario.draw(random).forEach(run);
                  }
                })
            .map(found -> Boolean.getBoolean("shrink") ? shrink(trial.steps, found) : found)
            .map(found -> "\nSeed " + seed + ":\n" + found);
    System.out.println(failure.orElse("Seed " + seed + " passed:\n" + trial.transcript));
    return failure;
  }

  private String shrink(List<S> steps, String failure) {
    for (int i = steps.size() - 2; i >= 0; i--) {
      var fewer = new ArrayList<>(steps);
      fewer.remove(i);
      Optional<String> again = new Trial<>(scenarios.get()).failureOf(fewer::forEach);
      if (again.isPresent()) {
        steps = fewer;
        failure = again.get();
      }
    }
    return failure;
  }

  private static final class Trial<S> {
    final Scenario<S> scenario;
    final List<S> steps = new ArrayList<>();
    final StringBuilder transcript = new StringBuilder();

    Trial(Scenario<S> scenario) {
      this.scenario = scenario;
    }

    Optional<String> failureOf(Consumer<Consumer<S>> script) {
      try (scenario) {
        script.accept(this::run);
        return Optional.empty();
      } catch (AssertionError broken) {
        return Optional.of(transcript + "BROKEN: " + broken.getMessage());
      }
    }

    private void run(S step) {
      steps.add(step);
      transcript.append("  ").append(step).append(" -> ");
      transcript.append(scenario.run(step)).append('\n');
    }
  }
}
