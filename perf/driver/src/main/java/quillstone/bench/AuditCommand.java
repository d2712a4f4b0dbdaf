package quillstone.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import quillstone.bench.check.Ledger;
import quillstone.bench.check.LedgerFile;
import quillstone.bench.cluster.Target;
import quillstone.bench.drive.Inspector;
import quillstone.bench.report.Report;
import quillstone.bench.workload.QueryMix;
import quillstone.bench.workload.Share;

@Command(
    name = "audit",
    description = "Holds the answers of a cluster at rest against exhaustive search.")
final class AuditCommand extends ReportingCommand {
  @Mixin private ClusterOptions cluster = new ClusterOptions();
  @Mixin private CorpusOptions corpus = new CorpusOptions();
  @Mixin private QueryOptions queries = new QueryOptions();

  @Parameters(paramLabel = "LEDGER", description = "After a run by several drivers, every ledger.")
  private List<Path> ledgers = new ArrayList<>();

  @Override
  Report measure() throws IOException {
    List<Path> files = ledgers.isEmpty() ? List.of(corpus.ledgerFile(cluster)) : ledgers;
    CorpusOptions.Described loaded = corpus.fromLedger(files.getFirst(), cluster);
    LedgerFile.Header header = loaded.header();
    Ledger ledger = header.emptyLedger(Share.ALL);
    if (!ledgers.isEmpty() || Files.exists(files.getFirst())) {
      var writers = new HashSet<Share>();
      for (Path file : files) {
        writers.add(LedgerFile.header(file).writer());
        LedgerFile.readInto(ledger, file);
      }
      require(
          writers.size() == files.size()
              && writers.stream().allMatch(writer -> writer.count() == files.size()),
          "give the ledger of each driver once");
    }
    QueryMix mix =
        queries.mix(loaded.corpus(), ledger.loaded(), header.seedForRun(), Share.ALL, this::print);
    try (Target target = cluster.connect(Set.of())) {
      var inspector = new Inspector(target, loaded.corpus(), ledger);
      inspector.auditAtRest(mix, queries.audited());
      return new Report(
          Report.VERSION,
          Report.Kind.AUDIT,
          cluster.setting(
              target, header.contents(), queries.label(), WriteOptions.none(), Share.ALL),
          List.of(1),
          0,
          0,
          List.of(),
          inspector.findings());
    }
  }
}
