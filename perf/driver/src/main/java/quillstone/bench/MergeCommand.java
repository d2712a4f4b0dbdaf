package quillstone.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import quillstone.bench.report.Report;

@Command(name = "merge", description = "Combines the JSON reports of drivers that ran together.")
final class MergeCommand extends ReportingCommand {
  @Parameters(arity = "1..*", paramLabel = "REPORT", description = "One from each driver.")
  private List<Path> files = new ArrayList<>();

  @Override
  Report measure() throws IOException {
    Report merged = Report.read(files.getFirst());
    for (Path file : files.subList(1, files.size())) {
      merged = merged.plus(Report.read(file));
    }
    merged.steps().forEach(this::print);
    return merged;
  }
}
