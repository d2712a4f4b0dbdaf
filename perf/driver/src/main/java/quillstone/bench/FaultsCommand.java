package quillstone.bench;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import quillstone.bench.cluster.Fault;
import quillstone.bench.cluster.FaultTable;
import quillstone.bench.drive.Experiments;
import quillstone.bench.report.Report;
import quillstone.bench.report.Step;

@Command(
    name = "faults",
    description =
        "Runs each standard fault in turn at 60%% of goodput, and judges it. With --url, `bench"
            + " pause` must run on every host.")
final class FaultsCommand extends JointCommand {
  @Option(
      names = "--goodput",
      paramLabel = "N",
      description = "The cluster's goodput with no fault, in queries a second.")
  private @Nullable Double goodput;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Queries a second of all drivers together, instead of 60%% of --goodput.")
  private @Nullable Double rate;

  @Mixin private TimetableOptions timetable = new TimetableOptions();

  @Override
  Report.Kind kind() {
    return Report.Kind.FAULTS;
  }

  @Override
  WriteOptions writes() {
    return new WriteOptions();
  }

  @Override
  Set<Fault> faults() {
    var all = EnumSet.noneOf(Fault.class);
    timetable.rows().forEach(row -> all.addAll(row.faults()));
    return all;
  }

  @Override
  boolean hostsPauseThemselves() {
    return true;
  }

  @Override
  List<Step> run(Experiments experiments, Duration warmUp)
      throws IOException, InterruptedException {
    require((goodput == null) != (rate == null), "give either --goodput or --rate");
    double total = goodput != null ? FaultTable.LOAD * goodput : requireNonNull(rate);
    require(total > 0 && total <= 1e7, "the rate must be from 0 to 1e7");
    boolean stopsNodes = faults().stream().anyMatch(Fault::stopsNodes);
    long startNanos = startNanos(stopsNodes && !isLocal(), warmUp);
    return experiments.faultTable(timetable.slots(startNanos, warmUp), ownPart(total));
  }
}
