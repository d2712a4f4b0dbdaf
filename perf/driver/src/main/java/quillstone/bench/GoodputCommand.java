package quillstone.bench;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import quillstone.bench.drive.Experiments;
import quillstone.bench.report.Report;
import quillstone.bench.report.Step;

@Command(
    name = "goodput",
    description =
        "Finds the highest rate at which 99.9%% of queries are complete, correct and within 250 ms,"
            + " and write p99 is too.")
final class GoodputCommand extends DrivingCommand {
  @Option(
      names = "--duration",
      paramLabel = "TIME",
      converter = Converters.ToDuration.class,
      defaultValue = "10s",
      description = "How long each rate of the search is tried.")
  private Duration duration = Duration.ZERO;

  @Option(
      names = "--hold",
      paramLabel = "TIME",
      converter = Converters.ToDuration.class,
      defaultValue = "60s",
      description = "How long the best rate must then be held. If it is missed, it is lowered.")
  private Duration hold = Duration.ZERO;

  @Option(names = "--max-holds", paramLabel = "N", description = "Then report a goodput of 0.")
  private int maxHolds = 5;

  @Option(
      names = "--budget",
      paramLabel = "TIME",
      converter = Converters.ToDuration.class,
      defaultValue = "6m",
      description = "End the search in time to hold one rate within this, the warm-up included.")
  private Duration budget = Duration.ZERO;

  @Option(
      names = "--precision",
      paramLabel = "PERCENT",
      description = "Stop when a rate this much above the best was missed.")
  private double precision = 6;

  @Option(
      names = "--from",
      paramLabel = "N",
      description = "The first rate to try, or 0 to take one from the warm-up.")
  private double from;

  @Mixin private WriteOptions writes = new WriteOptions();

  @Override
  Report.Kind kind() {
    return Report.Kind.GOODPUT;
  }

  @Override
  WriteOptions writes() {
    return writes;
  }

  @Override
  List<Step> run(Experiments experiments, Duration warmUp)
      throws IOException, InterruptedException {
    require(duration.isPositive() && precision > 0, "--duration and --precision must be above 0");
    return experiments.goodput(
        warmUp,
        new Experiments.GoodputSearch(from, precision / 100, duration, hold, maxHolds, budget));
  }
}
