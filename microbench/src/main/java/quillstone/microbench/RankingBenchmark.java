package quillstone.microbench;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntConsumer;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.LeafReader;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import quillstone.bench.workload.Corpus;
import quillstone.bench.workload.QueryLines;
import quillstone.bench.workload.QueryMix;
import quillstone.bench.workload.Share;
import quillstone.bench.workload.StandardCorpus;
import quillstone.bench.workload.TextCorpus;
import quillstone.bench.workload.TextQuery;
import quillstone.postings.NodePostings;

/** The command: builds, loads, checks, ages and then times. */
@Command(
    name = "ranking-benchmark",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = "Times one node's ranking beside plain Lucene on the same indexes.")
public final class RankingBenchmark implements Callable<Integer> {

  @Option(names = "--dir", required = true, description = "Keeps Lucene's indexes between runs.")
  private Path folder = Path.of("");

  @Option(names = "--docs", description = "Documents in the collection. With --text: all of them.")
  private long documents = 1_000_000;

  @Option(names = "--shards", description = "Shards in the collection.")
  private int shards = 1000;

  @Option(names = "--held", description = "How many of the shards this node holds, at most.")
  private int held = 500;

  @Option(names = "--search", split = ",", description = "Numbers of shards to search, or all.")
  private List<Integer> searched = List.of();

  @Option(names = "--text", arity = "1..*", description = "Real documents, as NDJSON files.")
  private List<Path> text = List.of();

  @Option(names = "--query-lines", arity = "1..*", description = "Real queries, for --text.")
  private List<Path> queryLines = List.of();

  @Option(names = "--queries", description = "Queries in each table.")
  private int queries = 20_000;

  @Option(names = "--lucene-queries", description = "How many of them Lucene runs too.")
  private int luceneQueries = 1000;

  @Option(names = "--warm-up", description = "Untimed queries before each table.")
  private int warmUp = 30_000;

  @Option(names = "--aging", description = "Writes before timing, which leave dead documents.")
  private int aging = 200_000;

  @Option(names = "--write-every", description = "Searches for each write while timing.")
  private int writeEvery = 3;

  @Option(names = "--threads", description = "Threads that build, load and search.")
  private int threads = 4;

  @Option(names = "--seed", description = "The workload's seed.")
  private long seed = 1;

  private final PrintStream out;

  RankingBenchmark(PrintStream out) {
    this.out = out;
  }

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new RankingBenchmark(System.out)).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    Corpus corpus = text.isEmpty() ? new StandardCorpus(seed) : TextCorpus.read(text);
    long size = corpus instanceof TextCorpus real ? real.size() : documents;
    var layout = new Layout(corpus, size, shards, Math.min(held, shards));
    var mix = new QueryMix(QueryMix.Kind.UNIQUE, corpus, size, seed, Share.ALL, given(corpus));
    try (var pool = Executors.newFixedThreadPool(threads)) {
      List<LeafReader> readers = open(layout, pool);
      long loaded = readers.stream().mapToLong(LeafReader::maxDoc).sum();
      try (var derived = new DerivedShards(layout, readers, threads, seed)) {
        out.printf("Loaded %d documents: %s%n", loaded, size(derived.postings(), loaded));
        var comparison = new Comparison(new PlainShards(readers), derived, mix, threads, pool);
        comparison.checkAgreement(luceneQueries, layout.held());
        out.printf("The top scores of %d queries equal Lucene's%n", luceneQueries);
        age(derived, loaded);
        time(comparison, derived, layout.held());
      }
    }
    return 0;
  }

  private List<LeafReader> open(Layout layout, ExecutorService pool)
      throws InterruptedException, ExecutionException {
    String corpus = text.isEmpty() ? "seed-" + seed : "text-" + text.hashCode();
    Path indexes = folder.resolve("%s-%d-in-%d".formatted(corpus, layout.documents(), shards));
    var opening = new ArrayList<Future<DirectoryReader>>();
    for (int i = 0; i < layout.held(); i++) {
      int shard = i;
      opening.add(pool.submit(() -> PlainIndexer.open(layout, shard, indexes)));
    }
    var readers = new ArrayList<LeafReader>();
    for (Future<DirectoryReader> reader : opening) {
      readers.add(reader.get().leaves().getFirst().reader());
    }
    return readers;
  }

  private void age(DerivedShards derived, long loaded) throws InterruptedException {
    for (int i = 0; i < aging; i++) {
      derived.write();
      // Merging keeps up with a node's steady writes, so it is not left to fall behind here.
      if (i % 1000 == 0) {
        derived.postings().awaitMerges();
      }
    }
    out.printf(
        "After %d writes: %s. CPU for each: analysis %.1f us, applying %.1f us, merging %.1f us%n",
        aging,
        size(derived.postings(), loaded),
        derived.analyzing.takeMicros() / aging,
        derived.applying.takeMicros() / aging,
        derived.merging.takeMicros() / aging);
  }

  private void time(Comparison comparison, DerivedShards derived, int heldShards) {
    IntConsumer write =
        search -> {
          try {
            if (search % writeEvery == 0) {
              derived.write();
            }
          } catch (InterruptedException e) {
            throw new IllegalStateException(e);
          }
        };
    for (int count : searched.isEmpty() ? List.of(heldShards) : searched) {
      var _ = comparison.run(warmUp, 0, count, write);
      comparison.run(queries, Math.min(queries, luceneQueries), count, write).print(out);
    }
  }

  private List<TextQuery> given(Corpus corpus) throws IOException {
    var given = new ArrayList<TextQuery>();
    for (Path file : queryLines) {
      if (!(corpus instanceof TextCorpus real)) {
        throw new IllegalArgumentException("--query-lines needs --text");
      }
      Files.readAllLines(file).forEach(line -> QueryLines.parse(line, real).ifPresent(given::add));
    }
    return given;
  }

  private static String size(NodePostings postings, long documents) {
    return "%d segments, %d bytes a document"
        .formatted(postings.segmentCount(), postings.bytesUsed() / documents);
  }
}
