package quillstone.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import quillstone.bench.check.Ledger;
import quillstone.bench.check.LedgerFile;
import quillstone.bench.cluster.Fault;
import quillstone.bench.cluster.Target;
import quillstone.bench.drive.Driver;
import quillstone.bench.drive.Experiments;
import quillstone.bench.drive.Inspector;
import quillstone.bench.drive.Plan;
import quillstone.bench.report.Engine;
import quillstone.bench.report.Report;
import quillstone.bench.report.Step;
import quillstone.bench.workload.QueryMix;
import quillstone.bench.workload.Share;

/** A command that queries a loaded cluster, and keeps its ledger up to date however it ends. */
abstract class DrivingCommand extends ReportingCommand {
  static final Duration QUILLSTONE_WARM_UP = Duration.ofSeconds(30);

  /** Cold, OpenSearch is three times slower. */
  private static final Duration OPENSEARCH_WARM_UP = Duration.ofSeconds(90);

  @Mixin private ClusterOptions cluster = new ClusterOptions();
  @Mixin private CorpusOptions corpus = new CorpusOptions();
  @Mixin private QueryOptions queries = new QueryOptions();

  @Option(
      names = "--warm-up",
      paramLabel = "TIME",
      converter = Converters.ToDuration.class,
      description = "Load before measuring. Default: 30s, and 90s for OpenSearch.")
  private @Nullable Duration warmUp;

  abstract Report.Kind kind();

  abstract List<Step> run(Experiments experiments, Duration warmUp)
      throws IOException, InterruptedException;

  abstract WriteOptions writes();

  /** Every fault that some step will have. */
  Set<Fault> faults() {
    return writes().faults();
  }

  /** Whether nodes on other machines are stopped by {@link PauseCommand}. */
  boolean hostsPauseThemselves() {
    return writes().hostsPause();
  }

  final boolean isLocal() {
    return cluster.isLocal();
  }

  /** This driver's part of the queries. */
  Share share() {
    return Share.ALL;
  }

  /** The documents that it writes. */
  Share documents() {
    return Share.ALL;
  }

  @Override
  final Report measure() throws IOException, InterruptedException {
    Path file = corpus.ledgerFile(cluster);
    try (var _ = LedgerFile.lock(file)) {
      return measure(file);
    }
  }

  private Report measure(Path file) throws IOException, InterruptedException {
    CorpusOptions.Described loaded = corpus.fromLedger(file, cluster);
    LedgerFile.Header header = loaded.header();
    Share share = share();
    Share documents = documents();
    require(
        header.writer().equals(Share.ALL) || header.writer().equals(documents),
        file + " holds the writes of one of several drivers: give the same --driver as before");
    Ledger ledger = header.emptyLedger(documents);
    if (Files.exists(file)) {
      LedgerFile.readInto(ledger, file);
    }
    long seed = header.seedForRun();
    QueryMix mix = queries.mix(loaded.corpus(), ledger.loaded(), seed, share, this::print);
    double writesPerQuery =
        documents.equals(Share.NONE)
            ? 0
            : writes().writesPerQuery() * share.count() / documents.count();
    var plan =
        new Plan(
            loaded.corpus(),
            share,
            mix,
            writesPerQuery,
            seed,
            writes().faults(),
            queries.audited());
    require(
        isLocal() || hostsPauseThemselves() || faults().stream().noneMatch(Fault::stopsNodes),
        "stopping nodes needs a local cluster: give --dir, or see `bench pause`");
    try (Target target = cluster.connect(faults());
        var _ = new LedgerKeeper(file, header.afterRun(documents), ledger)) {
      boolean quillstone = target.engine() == Engine.QUILLSTONE;
      require(
          quillstone || faults().stream().allMatch(Fault::stopsNodes),
          "OpenSearch can only be given the faults pauses and rack");
      var inspector = new Inspector(target, loaded.corpus(), ledger);
      var experiments = new Experiments(new Driver(target, plan, ledger, inspector), this::print);
      Duration standardWarmUp = quillstone ? QUILLSTONE_WARM_UP : OPENSEARCH_WARM_UP;
      List<Step> steps = run(experiments, warmUp != null ? warmUp : standardWarmUp);
      if (quillstone && documents.equals(Share.ALL)) {
        inspector.auditAtRest(mix, queries.audited());
      }
      return new Report(
          Report.VERSION,
          kind(),
          cluster.setting(target, header.contents(), queries.label(), writes(), share),
          List.of(share.index() + 1),
          0,
          target.local().diskBytes(),
          steps,
          inspector.findings());
    }
  }
}
