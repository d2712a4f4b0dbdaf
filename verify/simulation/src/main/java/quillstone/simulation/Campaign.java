package quillstone.simulation;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import quillstone.simulation.cluster.Scale;

/** Runs a range of seeds in order, on several threads. */
public final class Campaign {
  /** A seed that failed, and how. */
  public record Failure(long seed, Throwable cause) {
    /** The broken promise, or the exception and where it was thrown. */
    public String summary() {
      if (cause instanceof AssertionError) {
        return Objects.toString(cause.getMessage());
      }
      return cause + " at " + Stream.of(cause.getStackTrace()).limit(3).toList();
    }
  }

  /**
   * What a campaign found.
   *
   * @param failures in order of seed. No seed before the last of them is left out
   */
  public record Result(long seeds, long steps, long simulatedNanos, List<Failure> failures) {}

  private final Scale scale;
  private final AtomicLong nextSeed;
  private final long endSeed;
  private final int maxFailures;
  private final ConcurrentSkipListMap<Long, Failure> failures = new ConcurrentSkipListMap<>();
  private final LongAdder seeds = new LongAdder();
  private final LongAdder steps = new LongAdder();
  private final LongAdder simulatedNanos = new LongAdder();

  /** It starts no more seeds once {@code maxFailures} have failed. */
  public Campaign(Scale scale, long firstSeed, long count, int maxFailures) {
    this.scale = scale;
    this.nextSeed = new AtomicLong(firstSeed);
    this.endSeed = firstSeed + count;
    this.maxFailures = maxFailures;
  }

  public Result run(int threads) throws InterruptedException {
    List<Thread> workers =
        Stream.generate(() -> Thread.ofPlatform().start(this::work)).limit(threads).toList();
    for (Thread worker : workers) {
      worker.join();
    }
    return new Result(
        seeds.sum(), steps.sum(), simulatedNanos.sum(), List.copyOf(failures.values()));
  }

  /** Any thread may ask. */
  String progress() {
    return "%d seeds so far, %d failed".formatted(seeds.sum(), failures.size());
  }

  private void work() {
    for (long seed;
        failures.size() < maxFailures && (seed = nextSeed.getAndIncrement()) < endSeed; ) {
      var simulation = new Simulation(seed, scale);
      try {
        simulation.run();
      } catch (RuntimeException | Error failure) {
        failures.put(seed, new Failure(seed, failure));
      }
      seeds.increment();
      steps.add(simulation.world().steps());
      simulatedNanos.add(simulation.world().nanos());
    }
  }
}
