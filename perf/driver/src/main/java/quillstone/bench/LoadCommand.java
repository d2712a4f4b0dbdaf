package quillstone.bench;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import quillstone.bench.check.LedgerFile;
import quillstone.bench.cluster.Target;
import quillstone.bench.drive.Loader;
import quillstone.bench.report.Findings;
import quillstone.bench.report.Report;
import quillstone.bench.workload.Share;

@Command(name = "load", description = "Loads a corpus into an empty cluster, and starts a ledger.")
final class LoadCommand extends ReportingCommand {
  private static final long PROGRESS_NANOS = TimeUnit.SECONDS.toNanos(10);

  @Mixin private ClusterOptions cluster = new ClusterOptions();
  @Mixin private CorpusOptions corpus = new CorpusOptions();
  @Mixin private ShareOption driver = new ShareOption();

  @Option(names = "--batch", paramLabel = "N", description = "Documents in one bulk request.")
  private int batch = 2000;

  @Option(names = "--concurrency", paramLabel = "N", description = "Bulk requests in flight.")
  private int concurrency = 16;

  @Option(
      names = "--resume",
      paramLabel = "N",
      description = "Go on with an interrupted load, from the last number that it printed, or 0.")
  private @Nullable Long resume;

  private long lastProgressNanos = System.nanoTime();

  @Override
  Report measure() throws IOException, InterruptedException {
    require(batch > 0 && concurrency > 0, "--batch and --concurrency must be at least 1");
    CorpusOptions.Described described = corpus.fromOptions(cluster);
    LedgerFile.Contents contents = described.header().contents();
    Share share = driver.share();
    try (var _ = LedgerFile.lockForLoad(corpus.ledgerFile(cluster));
        Target target = cluster.connect(Set.of())) {
      long startNanos = System.nanoTime();
      var loader = new Loader(target, described.corpus(), contents.documents(), share, batch);
      if (resume != null) {
        require(resume >= 0, "--resume must be 0 or more");
        loader.resumeFrom(resume);
      }
      loader.load(concurrency, this::progress);
      double seconds = (System.nanoTime() - startNanos) / 1e9;
      var header = LedgerFile.Header.fresh(contents);
      LedgerFile.write(corpus.ledgerFile(cluster), header, header.emptyLedger(Share.ALL));
      target.settle();
      return new Report(
          Report.VERSION,
          Report.Kind.LOAD,
          cluster.setting(target, contents, "none", WriteOptions.none(), share),
          List.of(share.index() + 1),
          resume == null ? seconds : 0,
          target.local().diskBytes(),
          List.of(),
          Findings.NONE);
    }
  }

  private synchronized void progress(long documents) {
    if (System.nanoTime() - lastProgressNanos > PROGRESS_NANOS) {
      lastProgressNanos = System.nanoTime();
      print("loaded up to document " + documents);
    }
  }
}
