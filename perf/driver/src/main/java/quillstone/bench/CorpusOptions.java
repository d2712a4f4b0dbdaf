package quillstone.bench;

import static quillstone.bench.BenchSubcommand.require;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import quillstone.bench.check.LedgerFile;
import quillstone.bench.check.LedgerFile.Contents;
import quillstone.bench.workload.Corpus;
import quillstone.bench.workload.StandardCorpus;
import quillstone.bench.workload.TextCorpus;

/** Which documents the cluster holds. After {@code load}, the ledger says. */
final class CorpusOptions {
  private static final long DEFAULT_DOCUMENTS = 1_000_000;
  static final long DEFAULT_SEED = 1;

  /** A corpus, and the ledger's header that describes it. */
  record Described(Corpus corpus, LedgerFile.Header header) {}

  @Option(
      names = "--docs",
      paramLabel = "N",
      description = "How many documents. To load: 1000000, or all of --text.")
  private @Nullable Long documents;

  @Option(names = "--seed", paramLabel = "N", description = "The workload's seed. To load: 1.")
  private @Nullable Long seed;

  @Option(
      names = "--text",
      arity = "1..*",
      paramLabel = "FILE",
      description = "Real documents as NDJSON, plain or gzipped, instead of generated ones.")
  private @Nullable List<Path> text;

  @Option(names = "--passages", description = "Cut each document of --text into passages.")
  private boolean passages;

  @Option(names = "--narrow", description = "Generate no forms, and lengths that vary less.")
  private boolean narrow;

  @Option(
      names = "--ledger",
      paramLabel = "FILE",
      description = "The record of what was loaded and written. Default: bench.ledger, in --dir.")
  private @Nullable Path ledger;

  Path ledgerFile(ClusterOptions cluster) {
    return ledger != null ? ledger : cluster.home().resolve("bench.ledger");
  }

  /** The corpus that the options name. */
  Described fromOptions(ClusterOptions cluster) throws IOException {
    List<String> files = textFiles();
    long chosenSeed = Objects.requireNonNullElse(seed, DEFAULT_SEED);
    require(
        text == null ? !passages : !narrow, "--passages needs --text, and --narrow excludes it");
    Corpus corpus = corpus(new Contents(chosenSeed, 0, files, !narrow, passages), cluster);
    long size = corpus instanceof TextCorpus real ? real.size() : DEFAULT_DOCUMENTS;
    var contents =
        new Contents(
            chosenSeed, Objects.requireNonNullElse(documents, size), files, !narrow, passages);
    require(contents.documents() > 0, "--docs must be at least 1");
    return new Described(corpus, LedgerFile.Header.fresh(contents));
  }

  /** The corpus in the ledger. A driver without one is told by the options what was loaded. */
  Described fromLedger(Path file, ClusterOptions cluster) throws IOException {
    if (!Files.exists(file)) {
      require(
          documents != null || text != null,
          file + " does not exist: run `bench load` first, or say with --docs what was loaded");
      return fromOptions(cluster);
    }
    LedgerFile.Header header = LedgerFile.header(file);
    Contents contents = header.contents();
    require(
        (documents == null || documents == contents.documents())
            && (seed == null || seed == contents.seed())
            && !(narrow && contents.wide())
            && (!passages || contents.passages())
            && (text == null || textFiles().equals(contents.text())),
        file + " is for another corpus: " + contents);
    return new Described(corpus(contents, cluster), header);
  }

  private List<String> textFiles() {
    return text == null
        ? List.of()
        : text.stream().map(file -> file.toAbsolutePath().normalize().toString()).toList();
  }

  private static Corpus corpus(Contents contents, ClusterOptions cluster) throws IOException {
    List<Path> files = contents.text().stream().map(Path::of).toList();
    if (files.isEmpty()) {
      long seed = contents.seed();
      return contents.wide() ? new StandardCorpus(seed) : StandardCorpus.narrow(seed);
    }
    return TextCorpus.read(files, contents.passages(), cluster.analysis());
  }
}
