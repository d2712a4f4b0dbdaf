package quillstone.microbench;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import quillstone.bench.workload.Clause;
import quillstone.bench.workload.Corpus;
import quillstone.bench.workload.QueryClass;
import quillstone.bench.workload.QueryLines;
import quillstone.bench.workload.QueryMix;
import quillstone.bench.workload.Share;
import quillstone.bench.workload.StandardCorpus;
import quillstone.bench.workload.TextCorpus;
import quillstone.bench.workload.TextQuery;
import quillstone.model.cluster.ShardSet;
import quillstone.model.search.Fetch;
import quillstone.model.search.LuceneRewrite;
import quillstone.model.search.Query;
import quillstone.model.search.ScoreFloor;
import quillstone.model.search.Search;
import quillstone.model.search.Statistics;
import quillstone.model.search.Task;

/** The command: builds the indexes, and then checks and times fresh queries on each. */
@Command(
    name = "ranking-benchmark",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = "Times one node's ranking beside one merged Lucene index of the same documents.")
public final class RankingBenchmark implements Callable<Integer> {
  /** What is asked of the node. */
  enum Mode {
    /** The top 20 of all its shards. */
    TOP,
    /** Those that reach its own best score, as when it is a small part of the archive. */
    FLOOR,
    /** The top 20 and the exact total. */
    COUNT,
    /** The top 20 of five scattered shards. */
    FEW_SHARDS,
    /** The same with the node's 20th best score as the floor, as for a hedge. */
    HEDGE,
    /** What a cluster of 27 nodes sends each: see {@link ClusterJobs}. */
    CLUSTER
  }

  private static final int FEW = 5;
  private static final int LONG = 5;

  /** A pilot searches this share of the archive, with no floor. */
  private static final double PILOT_SHARE = 0.05;

  @Option(names = "--dir", required = true, description = "Keeps the indexes between runs.")
  private Path folder = Path.of("");

  @Option(names = "--docs", description = "Documents on the node. With --text: at most so many.")
  private int documents = 500_000;

  @Option(names = "--shards", description = "Shards on the node.")
  private int shards = 500;

  @Option(names = "--segments", split = ",", description = "The segments' relative sizes.")
  private List<Double> segments = List.of(80.0, 15.0, 4.0, 1.0);

  @Option(names = "--copysets", description = "The first segment is divided among so many.")
  private int copysets = 1;

  @Option(names = "--buffered", description = "Documents in the write buffer.")
  private int buffered = 1000;

  @Option(names = "--text", arity = "1..*", description = "Real documents, as NDJSON files.")
  private List<Path> text = List.of();

  @Option(names = "--query-lines", arity = "1..*", description = "Real queries, for --text.")
  private List<Path> queryLines = List.of();

  @Option(names = "--mix", description = "One of ${COMPLETION-CANDIDATES}.")
  private QueryMix.Kind mixKind = QueryMix.Kind.UNIQUE;

  @Option(names = "--class", description = "Only queries of this class.")
  private @Nullable QueryClass onlyClass;

  @Option(names = "--modes", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
  private List<Mode> modes = List.of(Mode.TOP);

  @Option(names = "--queries", description = "Queries in each table, after as many untimed.")
  private int queries = 20_000;

  @Option(names = "--lucene-queries", description = "How many of them Lucene runs too.")
  private int luceneQueries = 2000;

  @Option(names = "--worst", description = "Lists so many queries that do worst beside Lucene.")
  private int worst = 0;

  @Option(
      names = "--archive",
      description =
          "Makes the node a part of an archive of so many documents, with its queries, statistics"
              + " and floors. That replaces --modes and Lucene.")
  private long archive = 0;

  @Option(names = "--pilot-rank", description = "With --archive: samples so many 105ths of it.")
  private int pilotRank = 5;

  @Option(
      names = "--deleted",
      description = "With --archive or --save: the percentage of dead documents.")
  private int deleted = 5;

  @Option(names = "--rounds", description = "With --archive: how often the queries are timed.")
  private int rounds = 3;

  @Option(names = "--seed", description = "The workload's seed.")
  private long seed = 1;

  @Option(
      names = "--long",
      description = "Only queries of five words or more, some of them sentences.")
  private boolean onlyLong;

  @Option(
      names = "--save",
      description =
          "Times nothing, and saves the first mode's searches for perf/scripts/compare-builds.")
  private @Nullable Path saved;

  private final PrintStream out;

  RankingBenchmark(PrintStream out) {
    this.out = out;
  }

  public static void main(String[] arguments) {
    var command = new CommandLine(new RankingBenchmark(System.out));
    System.exit(command.setCaseInsensitiveEnumValuesAllowed(true).execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    Workload workload = workload();
    IndexFiles files = new EngineIndexer(workload).build(segments, copysets, buffered, out);
    EngineIndex ours = files.open();
    if (saved != null) {
      List<Comparison.Job> jobs =
          archive > 0
              ? archiveJobs(workload.corpus())
              : jobs(modes.getFirst(), mix(workload), ours, queries);
      SavedSearches.write(files, jobs, saved);
    } else if (archive > 0) {
      compareInArchive(workload, ours);
    } else {
      compareWithLucene(workload, ours);
    }
    return 0;
  }

  private void compareInArchive(Workload workload, EngineIndex ours) throws IOException {
    List<Comparison.Job> jobs = archiveJobs(workload.corpus());
    List<Contender> contenders = List.of(ours, new Contender.WithoutFloor(ours));
    var comparison = new Comparison(contenders, jobs, queries);
    var summary = new StringBuilder();
    for (int round = 0; round < rounds; round++) {
      comparison = new Comparison(contenders, jobs, queries);
      double cost = comparison.mean(0) + PILOT_SHARE * comparison.mean(1);
      double other = comparison.mean(contenders.size() - 1);
      summary.append(
          "with the floor and the pilot: %.1f us, which is %.3f of %.1f (%s)%n"
              .formatted(cost, cost / other, other, contenders.getLast().name()));
    }
    out.printf("%nWith the archive's floor, and with every score equal%n");
    comparison.print(out);
    comparison.printWorst(out, worst);
    out.print(summary);
  }

  private List<Comparison.Job> archiveJobs(Corpus corpus) throws IOException {
    var mix = new QueryMix(mixKind, corpus, archive, seed);
    List<TextQuery> drawn = Stream.generate(mix::next).limit(queries).toList();
    String name = "archive-%s-%d-%d-%d".formatted(mixKind, seed, archive, queries);
    var sample = new ArchiveSample(corpus, archive, folder.resolve(name));
    List<Statistics> statistics = sample.statistics(drawn);
    List<Task.Rank> tasks =
        IntStream.range(0, queries)
            .mapToObj(i -> task(drawn.get(i), 0, statistics.get(i)))
            .toList();
    List<ScoreFloor> floors =
        saved == null ? sample.floors(tasks, pilotRank) : sample.floorsWithIds(tasks, pilotRank);
    var jobs = new ArrayList<Comparison.Job>();
    for (int i = 0; i < queries; i++) {
      if (onlyClass == null || onlyClass == drawn.get(i).queryClass()) {
        var task = new Task.Rank(tasks.get(i).search(), statistics.get(i), floors.get(i));
        jobs.add(new Comparison.Job(drawn.get(i), task, ShardSet.range(0, shards)));
      }
    }
    return jobs;
  }

  private void compareWithLucene(Workload workload, EngineIndex ours) throws IOException {
    var lucene = new LuceneIndex(workload);
    List<Contender> contenders = List.of(ours, lucene);
    QueryMix mix = mix(workload);
    for (Mode mode : modes) {
      List<Comparison.Job> jobs = jobs(mode, mix, ours, 2 * queries);
      var _ = new Comparison(contenders, jobs.subList(queries, jobs.size()), luceneQueries);
      var comparison = new Comparison(contenders, jobs.subList(0, queries), luceneQueries);
      out.printf("%n%s, with every score equal%n", mode);
      comparison.print(out);
      comparison.printWorst(out, worst);
    }
  }

  private QueryMix mix(Workload workload) throws IOException {
    Corpus corpus = workload.corpus();
    return new QueryMix(
        mixKind, corpus, workload.documents() * workload.spacing(), seed, Share.ALL, given(corpus));
  }

  private List<Comparison.Job> jobs(Mode mode, QueryMix mix, EngineIndex ours, int count) {
    var random = new Random(seed);
    Function<Search, Statistics> statistics = ours.statistics();
    return Stream.generate(
            () ->
                onlyClass != null
                    ? mix.next(onlyClass)
                    : onlyLong ? nextLong(mix, random) : mix.next())
        .limit(count)
        .map(
            query ->
                job(
                    mode,
                    query,
                    statistics.apply(task(query, 0, Statistics.NONE).search()),
                    ours,
                    random))
        .toList();
  }

  /**
   * The mix has nothing between ten words and thirty, so half of its ORs give way to cut
   * paragraphs.
   */
  private static TextQuery nextLong(QueryMix mix, Random random) {
    TextQuery query =
        Stream.generate(mix::next)
            .filter(each -> each.wordCount() >= LONG)
            .findFirst()
            .orElseThrow();
    if (query.queryClass() != QueryClass.OR || random.nextBoolean()) {
      return query;
    }
    TextQuery whole = mix.next(QueryClass.PARAGRAPH);
    List<Clause.Word> words = whole.clauses().getFirst().words().subList(0, random.nextInt(10, 30));
    var sentence = new Clause(Clause.Occur.SHOULD, Clause.Match.ANY, words);
    return new TextQuery(
        QueryClass.OR,
        List.of(sentence),
        whole.filter(),
        whole.fields(),
        whole.syntax(),
        whole.page());
  }

  private Workload workload() throws IOException {
    boolean narrow = mixKind == QueryMix.Kind.NARROW_UNIQUE;
    Corpus generated = narrow ? StandardCorpus.narrow(seed) : new StandardCorpus(seed);
    Corpus corpus = text.isEmpty() ? generated : TextCorpus.read(text);
    int size = corpus instanceof TextCorpus real ? Math.min(documents, real.size()) : documents;
    String name =
        text.isEmpty() ? (narrow ? "narrow-" : "wide-") + seed : "text-" + text.hashCode();
    long spacing = modes.contains(Mode.CLUSTER) ? ClusterJobs.LEAVES : Math.max(1, archive / size);
    Path own = folder.resolve(name + "-" + size + (spacing > 1 ? "-every-" + spacing : ""));
    return new Workload(
        corpus,
        size,
        shards,
        spacing,
        archive > 0 || saved != null ? deleted : 0,
        Files.createDirectories(own));
  }

  private static Task.Rank task(TextQuery drawn, long countUpTo, Statistics statistics) {
    Query query = LuceneRewrite.of(drawn.analyzed());
    var search =
        new Search(query, TextQuery.TOP, List.of(), null, countUpTo, List.of(), Fetch.NOTHING);
    return new Task.Rank(search, statistics, ScoreFloor.NONE);
  }

  private Comparison.Job job(
      Mode mode, TextQuery drawn, Statistics statistics, EngineIndex ours, Random random) {
    Task.Rank task = task(drawn, mode == Mode.COUNT ? Long.MAX_VALUE : 0, statistics);
    if (mode == Mode.CLUSTER) {
      return new ClusterJobs(ours, copysets).draw(drawn, task, random);
    }
    ShardSet searched =
        mode == Mode.FEW_SHARDS || mode == Mode.HEDGE
            ? ShardSet.of(random.ints(FEW, 0, shards).toArray())
            : ShardSet.range(0, shards);
    if (mode == Mode.FLOOR || mode == Mode.HEDGE) {
      List<Float> scores = ours.search(task, ShardSet.range(0, shards)).scores();
      int rank = mode == Mode.FLOOR ? 0 : TextQuery.TOP - 1;
      task =
          new Task.Rank(
              task.search(),
              statistics,
              ScoreFloor.of(rank < scores.size() ? scores.get(rank) : 0));
    }
    return new Comparison.Job(drawn, task, searched);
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
}
