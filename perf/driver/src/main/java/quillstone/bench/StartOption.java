package quillstone.bench;

import static quillstone.bench.BenchSubcommand.require;

import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A moment that several programs agree on. */
final class StartOption {
  @Option(
      names = "--start-at",
      paramLabel = "SECONDS",
      description = "When to start, as `date +%%s` gives it. Several drivers need the same.")
  private @Nullable Long startAt;

  /**
   * On the clock of {@link System#nanoTime}. It may be left out only by a program on its own. One
   * that is late may still join during the warm-up.
   */
  long nanos(boolean alone, Duration warmUp) {
    require(startAt != null || alone, "programs that run together need --start-at");
    Duration wait =
        startAt == null
            ? Duration.ZERO
            : Duration.between(Instant.now(), Instant.ofEpochSecond(startAt));
    require(
        !wait.plus(warmUp).isNegative(),
        "--start-at passed " + -wait.toMillis() + " ms ago, and the warm-up is over");
    return System.nanoTime() + wait.toNanos();
  }
}
