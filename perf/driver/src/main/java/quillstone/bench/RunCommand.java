package quillstone.bench;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import quillstone.bench.drive.Experiments;
import quillstone.bench.report.Report;
import quillstone.bench.report.Step;

@Command(name = "run", description = "Offers a fixed rate, or each of several in turn.")
final class RunCommand extends JointCommand {
  @Option(
      names = "--rate",
      required = true,
      split = ",",
      paramLabel = "N",
      showDefaultValue = Visibility.NEVER,
      description = "Queries a second, of all drivers together.")
  private List<Double> rates = new ArrayList<>();

  @Option(
      names = "--duration",
      paramLabel = "TIME",
      converter = Converters.ToDuration.class,
      defaultValue = "30s",
      description = "How long each rate is measured.")
  private Duration duration = Duration.ZERO;

  @Option(
      names = "--rest",
      paramLabel = "TIME",
      converter = Converters.ToDuration.class,
      defaultValue = "5s",
      description = "The pause between rates.")
  private Duration rest = Duration.ZERO;

  @Mixin private WriteOptions writes = new WriteOptions();

  @Override
  Report.Kind kind() {
    return rates.size() == 1 ? Report.Kind.FIXED_RATE : Report.Kind.GOODPUT;
  }

  @Override
  WriteOptions writes() {
    return writes;
  }

  @Override
  List<Step> run(Experiments experiments, Duration warmUp)
      throws IOException, InterruptedException {
    require(
        rates.stream().allMatch(rate -> rate > 0 && rate <= 1e7), "--rate must be from 0 to 1e7");
    require(duration.isPositive(), "--duration must be above 0");
    List<Double> own = rates.stream().map(this::ownPart).toList();
    return experiments.fixedRates(own, startNanos(false, warmUp), warmUp, duration, rest);
  }
}
