package quillstone.bench;

import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import quillstone.bench.drive.Experiments;
import quillstone.bench.report.Report;
import quillstone.bench.report.Step;

@Command(
    name = "profile",
    description = "With no writes: the idle median, and each query class's throughput and cost.")
final class ProfileCommand extends DrivingCommand {
  @Option(
      names = "--duration",
      paramLabel = "TIME",
      converter = Converters.ToDuration.class,
      defaultValue = "5s",
      description = "How long each is measured.")
  private Duration duration = Duration.ZERO;

  @Override
  Report.Kind kind() {
    return Report.Kind.PROFILE;
  }

  @Override
  WriteOptions writes() {
    return WriteOptions.none();
  }

  @Override
  List<Step> run(Experiments experiments, Duration warmUp) throws InterruptedException {
    return experiments.profile(warmUp, duration);
  }
}
