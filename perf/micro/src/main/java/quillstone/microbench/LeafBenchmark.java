package quillstone.microbench;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import quillstone.bench.workload.Corpus;
import quillstone.bench.workload.QueryMix;
import quillstone.bench.workload.StandardCorpus;
import quillstone.bench.workload.TextQuery;
import quillstone.client.Client;
import quillstone.client.ClientOptions;
import quillstone.client.Request;
import quillstone.client.Response;
import quillstone.model.cluster.NodeId;
import quillstone.model.search.LuceneRewrite;
import quillstone.model.search.ScoreFloor;
import quillstone.model.search.Search;
import quillstone.model.search.Statistics;
import quillstone.model.search.Task;
import quillstone.search.ResultPages;
import quillstone.transport.net.Address;

/** The command: asks a running data node as a wide cluster would. See {@code perf/scripts/leaf}. */
@Command(name = "leaf-benchmark", showDefaultValues = true)
public final class LeafBenchmark implements Callable<Integer> {
  private static final int BULK_DOCUMENTS = 1000;
  private static final int QUERIES = 20_000;

  @Option(names = "--dir", required = true, description = "Keeps the statistics and floors.")
  private Path folder = Path.of("");

  @Option(names = "--controllers", split = ",", required = true)
  private Map<String, String> controllers = Map.of();

  @Option(names = "--coordinator", required = true, description = "Takes the writes.")
  private URI coordinator = URI.create("");

  @Option(names = "--leaf", required = true, description = "Where the node named leaf listens.")
  private String leafAddress = "";

  @Option(names = "--leaf-http", required = true)
  private URI leafHttp = URI.create("");

  @Option(names = "--pid", required = true)
  private long pid;

  @Option(names = "--shards", required = true)
  private int shards;

  @Option(names = "--docs", description = "Documents on the node.")
  private int documents = 50_000;

  @Option(names = "--archive", description = "Documents in the archive that it is a part of.")
  private long archive = 5_000_000;

  @Option(names = "--rates", split = ",", description = "Queries a second, in each step.")
  private List<Integer> rates = List.of(3000, 3000, 3000, 8000, 8000, 8000, 8000, 8000, 8000);

  @Option(names = "--seconds", description = "The length of a step.")
  private int seconds = 10;

  @Option(names = "--writes", description = "Updates a second.")
  private int writes = 60;

  @Option(names = "--askers", description = "A leaf hears a third of ten coordinators at a tick.")
  private int askers = 3;

  @Option(names = "--tick-ms")
  private int tickMillis = 20;

  @Option(names = "--slow-shards", description = "Makes 1% of shard searches a second late.")
  private boolean slowShards;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new LeafBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    var workload =
        new Workload(new StandardCorpus(1), documents, shards, archive / documents, 0, folder);
    List<Task.Rank> tasks = tasks(workload.corpus());
    var addresses = new LinkedHashMap<NodeId, Address>();
    controllers.forEach((name, at) -> addresses.put(new NodeId(name), Address.parse(at)));
    try (var writer = new Client(ClientOptions.of(List.of(coordinator)));
        var leaf = new Client(ClientOptions.of(List.of(leafHttp)))) {
      load(writer, workload);
      keepUpdating(writer, workload);
      if (slowShards) {
        byte[] fault =
            "{\"kind\":\"slow_shards\",\"share\":0.01,\"delay_ms\":1000}".getBytes(UTF_8);
        expectOk(leaf.send(Request.write("POST", "/_faults", fault)).join());
      }
      var load =
          new LeafAskers(addresses, Address.parse(leafAddress), shards, tasks, askers, tickMillis);
      for (int rate : rates) {
        step(load, leaf, rate);
      }
    }
    return 0;
  }

  private void step(LeafAskers load, Client leaf, int rate)
      throws IOException, InterruptedException {
    load.setRate(rate);
    double replyBytes = -replyBytes(leaf);
    ThreadTimes before = ThreadTimes.of(pid);
    var _ = load.takeTally();
    TimeUnit.SECONDS.sleep(seconds);
    LeafAskers.Tally tally = load.takeTally();
    ThreadTimes spent = ThreadTimes.of(pid).since(before);
    replyBytes += replyBytes(leaf);
    double queries = (double) tally.queries();
    System.out.printf(
        "%5d/s: %.2f%% complete, median %.1f ms, p99 %.1f; a query: %.2f hits, %.0f bytes in,"
            + " %.0f out, %s%n",
        rate,
        100 * (double) tally.complete() / queries,
        tally.nanos().getValueAtPercentile(50) / 1e6,
        tally.nanos().getValueAtPercentile(99) / 1e6,
        (double) tally.hits() / queries,
        tally.requestBytes() / queries,
        replyBytes / queries,
        spent.describe(queries));
  }

  /** Unique queries for 20 titles, with the archive's statistics and the floors of its pilots. */
  private List<Task.Rank> tasks(Corpus corpus) throws IOException {
    var mix = new QueryMix(QueryMix.Kind.UNIQUE, corpus, archive, 1);
    List<TextQuery> drawn = Stream.generate(mix::next).limit(QUERIES).toList();
    var sample = new ArchiveSample(corpus, archive, folder.resolve("archive-" + archive));
    List<Statistics> statistics = sample.statistics(drawn);
    var tasks = new ArrayList<Task.Rank>();
    for (int i = 0; i < QUERIES; i++) {
      var query = LuceneRewrite.of(drawn.get(i).analyzed());
      var search = Search.top(query, ResultPages.HITS, ResultPages.TITLES);
      tasks.add(new Task.Rank(search, statistics.get(i), ScoreFloor.NONE));
    }
    List<ScoreFloor> floors = sample.floorsWithIds(tasks, LeafAskers.PILOT_HITS);
    for (int i = 0; i < QUERIES; i++) {
      tasks.set(i, new Task.Rank(tasks.get(i).search(), statistics.get(i), floors.get(i)));
    }
    return tasks;
  }

  private void load(Client writer, Workload workload) throws IOException {
    if (writer.get(workload.key(documents - 1).id()).join().ok()) {
      return;
    }
    for (int from = 0; from < documents; from += BULK_DOCUMENTS) {
      var lines = new ByteArrayOutputStream();
      for (int i = from; i < Math.min(documents, from + BULK_DOCUMENTS); i++) {
        lines.write(
            "{\"index\":{\"_id\":\"%s\"}}\n".formatted(workload.key(i).id()).getBytes(UTF_8));
        lines.write(workload.source(i));
        lines.write('\n');
      }
      String path = writer.collectionPath() + "/_bulk?timeout=25s";
      Response response = writer.send(Request.write("POST", path, lines.toByteArray())).join();
      if (expectOk(response).json().path("errors").asBoolean()) {
        throw new IOException("some documents were not stored: " + response.text());
      }
    }
  }

  private void keepUpdating(Client writer, Workload workload) {
    var random = new Random(1);
    Runnable update =
        () -> {
          int number = random.nextInt(documents);
          var _ = writer.put(workload.key(number).id(), workload.source(number));
        };
    if (writes > 0) {
      var _ =
          Executors.newSingleThreadScheduledExecutor()
              .scheduleAtFixedRate(update, 0, 1_000_000 / writes, TimeUnit.MICROSECONDS);
    }
  }

  private static double replyBytes(Client leaf) throws IOException {
    return expectOk(leaf.send(Request.read("/metrics")).join())
        .text()
        .lines()
        .filter(line -> line.startsWith("quillstone_network_sent_bytes_total{protocol=\"42\"}"))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.indexOf(' ') + 1)))
        .sum();
  }

  private static Response expectOk(Response response) throws IOException {
    if (!response.ok()) {
      throw new IOException(response.status() + " " + response.text());
    }
    return response;
  }
}
