package quillstone.bench;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import quillstone.bench.report.Plot;
import quillstone.bench.report.Report;
import quillstone.bench.report.ReportText;
import quillstone.bench.report.Step;

/** A command that ends in a report. It exits with 0, with 1 if void, or with 2 if it cannot run. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
abstract class ReportingCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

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
  public final Integer call() throws InterruptedException {
    try {
      Report report = measure();
      ReportText.summary(report).forEach(this::print);
      if (json != null) {
        report.write(json);
      }
      if (plot != null) {
        Files.writeString(plot, Plot.svg(report.steps()));
      }
      return report.voided() ? 1 : 0;
    } catch (IOException | IllegalArgumentException e) {
      // The message of a file system's exception is only the file's name.
      Object problem = e instanceof FileSystemException ? e : e.getMessage();
      spec.commandLine().getErr().println("bench: " + problem);
      return 2;
    }
  }

  final void print(String line) {
    spec.commandLine().getOut().println(line);
  }

  final void print(Step step) {
    if (series && step.offeredRate() > 0) {
      ReportText.series(step).forEach(this::print);
    }
    print(ReportText.line(step));
  }

  static void require(boolean condition, String problem) {
    if (!condition) {
      throw new IllegalArgumentException(problem);
    }
  }
}
