package quillstone.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import quillstone.bench.report.Plot;
import quillstone.bench.report.Report;
import quillstone.bench.report.ReportText;
import quillstone.bench.report.Step;

/** A command that ends in a report. It exits with 0, or with 1 if the run is void. */
abstract class ReportingCommand extends BenchSubcommand {
  @Option(names = "--json", paramLabel = "FILE", description = "Also write the report as JSON.")
  private @Nullable Path json;

  @Option(
      names = "--plot",
      paramLabel = "FILE",
      description = "Draw each second's latency, coverage and hedge load as SVG.")
  private @Nullable Path plot;

  @Option(names = "--series", description = "Print each second of each step.")
  private boolean series;

  abstract Report measure() throws IOException, InterruptedException;

  @Override
  final int execute() throws IOException, InterruptedException {
    Report report = measure();
    ReportText.summary(report).forEach(this::print);
    if (json != null) {
      report.write(json);
    }
    if (plot != null) {
      Files.writeString(plot, Plot.svg(report.steps()));
    }
    return report.voided() ? 1 : 0;
  }

  final void print(Step step) {
    if (series && step.offeredRate() > 0) {
      ReportText.series(step).forEach(this::print);
    }
    print(ReportText.line(step));
    ReportText.causes(step).forEach(this::print);
  }
}
