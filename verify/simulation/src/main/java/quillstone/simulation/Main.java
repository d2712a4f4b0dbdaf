package quillstone.simulation;

import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import quillstone.simulation.cluster.Scale;

/** The command line of the simulation. */
@Command(
    name = "simulate",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = "Runs the real cores under seeded faults. Exits with 1 if a seed fails.")
public final class Main implements Callable<Integer> {
  @Option(names = "--seeds", description = "How many seeds to run.")
  private long seeds = 10_000;

  @Option(names = "--from", description = "The first seed.")
  private long from;

  @Option(names = "--scale", description = "The kind of each seed: ${COMPLETION-CANDIDATES}.")
  private Scale scale = Scale.SMALL;

  @Option(names = "--threads", description = "How many seeds run at once.")
  private int threads = Runtime.getRuntime().availableProcessors();

  @Option(names = "--failures", description = "Stop after so many seeds have failed.")
  private int failures = 10;

  @Option(names = "--trace", description = "Run this seed alone, and print all that happens.")
  private @Nullable Long trace;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new Main()).execute(arguments));
  }

  @Override
  public Integer call() throws InterruptedException {
    if (trace != null) {
      new Simulation(trace, scale).tracedTo(line -> System.out.println(Trace.shorten(line))).run();
      return 0;
    }
    long began = System.nanoTime();
    var campaign = new Campaign(scale, from, seeds, failures);
    Campaign.Result result;
    try (var timer = Executors.newSingleThreadScheduledExecutor()) {
      var _ =
          timer.scheduleAtFixedRate(
              () -> System.err.println(campaign.progress()), 1, 1, TimeUnit.MINUTES);
      result = campaign.run(threads);
    }
    for (Campaign.Failure failure : result.failures()) {
      System.out.println("seed " + failure.seed() + " " + Trace.shorten(failure.summary()));
    }
    System.out.printf(
        "%d seeds, %d failed, %d steps, %.1f simulated hours, in %.0f s%n",
        result.seeds(),
        result.failures().size(),
        result.steps(),
        result.simulatedNanos() / 3.6e12,
        (System.nanoTime() - began) / 1e9);
    return result.failures().isEmpty() ? 0 : 1;
  }
}
