package quillstone.microbench;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import quillstone.bench.workload.Corpus;
import quillstone.bench.workload.QueryMix;
import quillstone.bench.workload.Share;
import quillstone.bench.workload.StandardCorpus;
import quillstone.bench.workload.TextCorpus;
import quillstone.engine.IndexSettings;
import quillstone.engine.NodeIndex;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.document.Key;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;
import quillstone.model.runtime.DiskGate;
import quillstone.model.search.Finding;
import quillstone.model.search.Hit;
import quillstone.model.search.LuceneRewrite;
import quillstone.model.search.Query;
import quillstone.model.search.ScoredTerms;
import quillstone.model.search.Search;
import quillstone.model.search.Statistics;
import quillstone.model.search.Task;
import quillstone.model.store.ShardSearcher;
import quillstone.search.ResultPages;
import quillstone.store.StoreSettings;

/** The command: loads one node's index, and times each job that a result page is made of. */
@Command(
    name = "searcher-benchmark",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = "Times a node's surveys, rankings, counts, sorts and snippets.")
public final class SearcherBenchmark implements Callable<Integer> {
  private static final int FEW_SHARDS = 5;
  private static final int BATCH = 1000;

  @Option(names = "--dir", required = true, description = "Keeps the index between runs.")
  private Path folder = Path.of("");

  @Option(names = "--docs", description = "Documents on the node. With --text: at most so many.")
  private int documents = 500_000;

  @Option(names = "--shards", description = "Shards on the node.")
  private int shards = 500;

  @Option(names = "--updates", description = "Documents that are written again before the run.")
  private int updates = 1000;

  @Option(names = "--text", arity = "1..*", description = "Real documents, as NDJSON files.")
  private List<Path> text = List.of();

  @Option(names = "--mix", description = "One of ${COMPLETION-CANDIDATES}.")
  private QueryMix.Kind mixKind = QueryMix.Kind.UNIQUE;

  @Option(names = "--queries", description = "Timed queries, after as many untimed.")
  private int queries = 5000;

  @Option(
      names = "--totals",
      split = ",",
      description =
          "How far to count. For the default total, half of a collection counts to 5370, and a fortieth to 345.")
  private List<Integer> totals = List.of(10_000);

  @Option(names = "--slow", description = "Lists the jobs that take more microseconds than this.")
  private double slowMicros = Double.POSITIVE_INFINITY;

  private final PrintStream out;
  private final Random random = new Random(1);
  private final Map<String, List<Double>> micros = new LinkedHashMap<>();

  SearcherBenchmark(PrintStream out) {
    this.out = out;
  }

  public static void main(String[] arguments) {
    var command = new CommandLine(new SearcherBenchmark(System.out));
    System.exit(command.setCaseInsensitiveEnumValuesAllowed(true).execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    Corpus corpus = text.isEmpty() ? new StandardCorpus(1) : TextCorpus.read(text);
    int size = corpus instanceof TextCorpus real ? Math.min(documents, real.size()) : documents;
    Path kept = folder.resolve("node-%d-%d-%d".formatted(text.hashCode(), size, shards));
    var workload = new Workload(corpus, size, shards, Files.createDirectories(kept));
    Runtime machine = Runtime.getRuntime();
    var store = StoreSettings.forMachine(machine.availableProcessors(), machine.maxMemory());
    var settings = new IndexSettings(1, 1, store);
    try (var index =
        NodeIndex.open(
            kept, workload.archive(), DiskGate.OPEN, settings, new SimpleMeterRegistry())) {
      load(index, workload);
      var mix = new QueryMix(mixKind, corpus, size, 1, Share.ALL, List.of());
      for (int round = 0; round < 2; round++) {
        micros.clear();
        Stream<Query> drawn = Stream.generate(() -> LuceneRewrite.of(mix.next().analyzed()));
        timeAll(index.searcher(), drawn.limit(queries).toList());
      }
    }
    out.printf("%-24s %8s %8s %8s %8s%n", "us of CPU", "mean", "median", "p99", "p99.9");
    micros.forEach(this::print);
    return 0;
  }

  private void load(NodeIndex index, Workload workload) {
    if (index.store().shards().isEmpty()) {
      index.store().create(ShardSet.range(0, shards)).join();
      for (int from = 0; from < workload.documents(); from += BATCH) {
        put(
            index,
            workload,
            IntStream.range(from, Math.min(workload.documents(), from + BATCH)),
            1);
      }
      index.store().checkpoint().join();
      index.tidy().join();
    }
    put(index, workload, random.ints(updates, 0, workload.documents()).distinct(), 2);
  }

  private static void put(NodeIndex index, Workload workload, IntStream numbers, long clock) {
    var version = new Version(false, 0, new Stamp(1, clock, 0));
    List<Change> puts =
        numbers.mapToObj(n -> new Change(workload.key(n), version, workload.source(n))).toList();
    index.store().apply(puts).join();
  }

  /**
   * Each total takes the queries from another place, so that it finds none of them in the cache.
   */
  private void timeAll(ShardSearcher searcher, List<Query> drawn) {
    for (int i = 0; i < queries; i++) {
      timePage(searcher, drawn.get(i));
      for (int t = 0; t < totals.size(); t++) {
        int place = i + (t + 1) * queries / (totals.size() + 1);
        timeTotal(searcher, drawn.get(place % queries), totals.get(t));
      }
    }
  }

  /** A boost keeps the query from counting as a repeat. */
  private void timeTotal(ShardSearcher searcher, Query query, int total) {
    ShardSet all = ShardSet.range(0, shards);
    var boosted = new Query.Boost(query, total);
    var search =
        new Search(
            boosted, ResultPages.HITS, List.of(), null, total, List.of(), ResultPages.TITLES);
    var survey = new Task.Measure(List.copyOf(ScoredTerms.of(search)));
    var measured = (Finding.Measured) TimedJob.run(searcher, survey, all).finding();
    time(
        "titles, total to " + total,
        searcher,
        new Task.Rank(search, measured.statistics(), 0),
        all);
  }

  private void timePage(ShardSearcher searcher, Query query) {
    ShardSet all = ShardSet.range(0, shards);
    ShardSet few = ShardSet.of(random.ints(FEW_SHARDS, 0, shards).toArray());
    Search titles = Search.top(query, ResultPages.HITS, ResultPages.TITLES);
    var survey = new Task.Measure(List.copyOf(ScoredTerms.of(titles)));
    Statistics statistics = ((Finding.Measured) time("survey", searcher, survey, all)).statistics();
    var top = new Task.Rank(titles, statistics, 0);
    List<Hit> hits = ((Finding.Ranked) time("titles", searcher, top, all)).hits();

    var page = new Task.Rank(ResultPages.firstRound(query, List.of()), statistics, 0);
    time("page", searcher, page, all);
    time(
        "page, newest first",
        searcher,
        new Task.Rank(ResultPages.firstRound(query, ResultPages.NEWEST_FIRST), statistics, 0),
        all);
    time("survey of a few shards", searcher, survey, few);
    time("titles of a few shards", searcher, top, few);
    time("page of a few shards", searcher, page, few);
    if (hits.size() == ResultPages.HITS) {
      List<Key> keys = hits.stream().map(hit -> new Key(hit.shard(), hit.id())).toList();
      var snippets = new Task.Read(keys, ResultPages.SNIPPETS, query);
      time("snippets of 20 hits", searcher, snippets, ShardSet.of(hits, Hit::shard));
    }
  }

  private Finding time(String name, ShardSearcher searcher, Task task, ShardSet searched) {
    TimedJob.Result result = TimedJob.run(searcher, task, searched);
    micros.computeIfAbsent(name, _ -> new ArrayList<>()).add(result.micros());
    if (result.micros() > slowMicros) {
      out.printf("%s took %.0f us: %s%n", name, result.micros(), task);
    }
    return result.finding();
  }

  private void print(String name, List<Double> each) {
    var timings = new Timings(name, each.stream().mapToDouble(Double::doubleValue).toArray());
    out.printf(
        "%-24s %8.0f %8.0f %8.0f %8.0f%n",
        name,
        timings.mean(),
        timings.quantile(0.5),
        timings.quantile(0.99),
        timings.quantile(0.999));
  }
}
