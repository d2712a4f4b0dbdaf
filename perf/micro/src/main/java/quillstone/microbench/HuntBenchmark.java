package quillstone.microbench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import quillstone.api.query.QueryParser;
import quillstone.model.search.Finding;
import quillstone.model.search.Hit;
import quillstone.model.search.Query;
import quillstone.model.search.ScoredTerms;
import quillstone.model.search.Search;
import quillstone.model.search.Task;

/** The command: checks and times each kind of search in hunt-queries.txt, and lists the worst. */
@Command(
    name = "hunt-benchmark",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = "Times unusual searches beside one merged Lucene index. Fails if answers differ.")
public final class HuntBenchmark implements Callable<Integer> {
  private record Kind(String name, HuntMode mode, String template) {}

  /** Microseconds of CPU, added up over some searches. */
  private record Cost(String name, int searches, double ours, double survey, double lucene) {
    Cost plus(Cost other) {
      return new Cost(
          name,
          searches + other.searches,
          ours + other.ours,
          survey + other.survey,
          lucene + other.lucene);
    }

    double ratio() {
      return ours / lucene;
    }
  }

  private static final int MIN_SEARCHES = 3;
  private static final int EARLIER_HITS = 200;

  @Option(names = "--dir", required = true, description = "Keeps the indexes between runs.")
  private Path folder = Path.of("");

  @Option(names = "--text", required = true, description = "Real documents, as plain NDJSON.")
  private Path text = Path.of("");

  @Option(names = "--docs", description = "At most so many of them.")
  private int documents = 200_000;

  @Option(names = "--shape", description = "One of ${COMPLETION-CANDIDATES}.")
  private HuntCorpus.Shape shape = HuntCorpus.Shape.PLAIN;

  @Option(names = "--shards", description = "Shards on the node.")
  private int shards = 500;

  @Option(names = "--only", description = "A regular expression for the wanted name/mode.")
  private Pattern only = Pattern.compile(".*");

  @Option(names = "--millis", description = "Time for each kind, after as much untimed.")
  private int millis = 150;

  @Option(names = "--seed", description = "The queries' seed.")
  private long seed = 1;

  private final PrintStream out;
  private int wrong;

  HuntBenchmark(PrintStream out) {
    this.out = out;
  }

  public static void main(String[] arguments) {
    var command = new CommandLine(new HuntBenchmark(System.out));
    System.exit(command.setCaseInsensitiveEnumValuesAllowed(true).execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    HuntCorpus corpus = HuntCorpus.read(shape, text, documents);
    Path kept = folder.resolve("%s-%s-%d".formatted(text.getFileName(), shape, corpus.size()));
    var costs = new ArrayList<Cost>();
    int searches = 0;
    try (var node = new HuntNode(corpus, shards, kept.resolve("node-" + shards));
        var lucene = new HuntReference(corpus, kept.resolve("lucene"))) {
      List<String> vocabulary = lucene.vocabulary();
      // The first round has the code compiled. The second has other words, so no cache helps.
      for (int round = 0; round < 2; round++) {
        costs.clear();
        for (Kind kind : kinds()) {
          var random = new Random(31 * (2 * seed + round) + kind.name.hashCode());
          costs.add(time(kind, new HuntTemplate(corpus, vocabulary, random), node, lucene));
          searches += costs.getLast().searches;
        }
      }
    }
    out.printf(
        "%-32s %7s %8s %8s %8s %5s%n", "us of CPU", "ratio", "ours", "Lucene", "survey", "n");
    costs.stream().sorted(Comparator.comparingDouble(Cost::ratio).reversed()).forEach(this::print);
    out.printf("%d of %d answers differ%n", wrong, searches);
    return wrong == 0 ? 0 : 1;
  }

  private List<Kind> kinds() throws IOException {
    var kinds = new ArrayList<Kind>();
    try (InputStream in = HuntBenchmark.class.getResourceAsStream("hunt-queries.txt")) {
      for (String line : new String(requireNonNull(in).readAllBytes(), UTF_8).lines().toList()) {
        if (!line.startsWith("#")) {
          String[] parts = line.split(" \\| ", 3);
          for (String mode : parts[1].split(" ", -1)) {
            kinds.add(new Kind(parts[0] + "/" + mode, HuntMode.of(mode), parts[2]));
          }
        }
      }
    }
    return kinds.stream().filter(kind -> only.matcher(kind.name).matches()).toList();
  }

  private Cost time(Kind kind, HuntTemplate template, HuntNode node, HuntReference lucene)
      throws IOException {
    var cost = new Cost(kind.name, 0, 0, 0, 0);
    long start = System.nanoTime();
    while (cost.searches < MIN_SEARCHES || System.nanoTime() - start < millis * 1_000_000L) {
      Search search = kind.mode.search(parse(template.fill(kind.template)));
      if (kind.mode.continues()) {
        search = pageAfter(search, node);
      }
      cost = cost.plus(compare(kind.name, search, node, lucene));
    }
    return cost;
  }

  private static Search pageAfter(Search first, HuntNode node) {
    Query query = first.query();
    var earlier = new Search(query, EARLIER_HITS, first.sort(), null, 0, List.of(), first.fetch());
    var task =
        new Task.Rank(earlier, ((Finding.Measured) survey(first, node).finding()).statistics(), 0);
    List<Hit> hits = ((Finding.Ranked) node.run(task).finding()).hits();
    return hits.isEmpty()
        ? first
        : new Search(
            query,
            first.limit(),
            first.sort(),
            hits.getLast().sortValues(),
            0,
            List.of(),
            first.fetch());
  }

  private static TimedJob.Result survey(Search search, HuntNode node) {
    return node.run(new Task.Measure(List.copyOf(ScoredTerms.of(search))));
  }

  private Cost compare(String name, Search search, HuntNode node, HuntReference lucene)
      throws IOException {
    TimedJob.Result survey = survey(search, node);
    TimedJob.Result ranking =
        node.run(new Task.Rank(search, ((Finding.Measured) survey.finding()).statistics(), 0));
    long start = CpuClock.threadNanos();
    HuntAnswer expected = lucene.search(search);
    double luceneMicros = (CpuClock.threadNanos() - start) / 1e3;
    if (!(ranking.finding() instanceof Finding.Ranked ranked)) {
      report(name, ranking.finding().toString(), search);
    } else if (!answer(search, ranked).equals(expected)) {
      report(name, answer(search, ranked).differenceFrom(expected), search);
    }
    return new Cost(name, 1, ranking.micros(), survey.micros(), luceneMicros);
  }

  private void report(String name, String difference, Search search) {
    wrong++;
    out.printf("DIFFERS %s: %s, for %.600s%n", name, difference, search.query());
  }

  private static HuntAnswer answer(Search search, Finding.Ranked ranked) {
    return new HuntAnswer(
        ranked.hits().stream().map(Hit::id).toList(),
        search.sort().isEmpty() ? ranked.hits().stream().map(Hit::score).toList() : List.of(),
        search.countUpTo() > 0 ? ranked.total() : 0,
        ranked.facets());
  }

  private static Query parse(String query) throws IOException {
    var parser = new QueryParser(HuntCorpus.MAPPING, 0);
    if (query.startsWith("{")) {
      return parser.parse(HuntCorpus.JSON.readTree(query.replace('\'', '"')));
    }
    ObjectNode json = HuntCorpus.JSON.createObjectNode();
    json.putObject("query_string").put("query", query).put("default_field", "body");
    return parser.parse(json);
  }

  private void print(Cost cost) {
    int n = cost.searches;
    out.printf(
        "%-32s %7.2f %8.0f %8.0f %8.0f %5d%n",
        cost.name, cost.ratio(), cost.ours / n, cost.lucene / n, cost.survey / n, n);
  }
}
