package quillstone.system.limits;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static quillstone.system.harness.RunningCluster.PATIENCE;
import static quillstone.system.limits.SweptIndices.BYSTANDER;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import quillstone.system.harness.Http;
import quillstone.system.harness.RunningCluster;
import quillstone.system.limits.SweptRequest.Outcome;

/**
 * Each seed draws two {@link SweptCase}s, and sends each alone and then both in a crowd. Every
 * request must be answered or refused, another index must go on being searched and taking
 * takedowns, and afterwards no node may owe its heap's reserve anything. See
 * docs/internals/testing.md.
 */
public final class RequestSweep {
  /** The long form has more of everything, and judges times, so it needs cores of its own. */
  private static final boolean LONG = "long".equals(System.getProperty("sweep"));

  private static final Duration TIMEOUT = Duration.ofSeconds(LONG ? 8 : 1);
  private static final Duration SLACK = Duration.ofSeconds(10);
  private static final String BYSTANDERS_WAIT = "?timeout=" + (LONG ? "10s" : "100s");
  private static final int SEARCHES_IN_A_CROWD = LONG ? 6 : 2;
  private static final List<Double> SHARES = List.of(1.0, 0.45, 0.2, 0.06, 0.01);
  private static final Executor THREADS = task -> Thread.ofVirtual().start(task);

  /** The request for the metrics is a report itself, so this never reads 0. */
  private static final String REPORTS = "quillstone_heap_borrowed_bytes{by=\"reports\"}";

  private final RunningCluster cluster;
  private final long heapBytes;
  private final SweptIndices indices = new SweptIndices(LONG ? 199 : 4);
  private final ConcurrentLinkedQueue<String> faults = new ConcurrentLinkedQueue<>();

  /** No later one weighs less, or twice as much, since a seed adds only two indices. */
  private final double oneReportBytes;

  private int takedowns;

  public RequestSweep(RunningCluster cluster, int heapMb) {
    this.cluster = cluster;
    heapBytes = (long) heapMb << 20;
    indices.create(cluster.http("n1"));
    oneReportBytes =
        cluster.names().stream()
            .flatMap(node -> Collections.nCopies(3, node).stream())
            .mapToDouble(node -> cluster.http(node).metric(REPORTS))
            .min()
            .orElseThrow();
  }

  public static LongStream seeds() {
    long first = Long.getLong("seed", 1);
    return LongStream.range(first, first + Long.getLong("seeds", LONG ? 30 : 4));
  }

  public void run(long seed) {
    faults.clear();
    // Random's first numbers differ little between neighbouring seeds.
    var random = new Random(new SplittableRandom(seed).nextLong());
    Http node = cluster.http(cluster.names().get(random.nextInt(cluster.names().size())));
    List<String> ownIndices = List.of("first" + seed, "second" + seed);
    try {
      var crowd = new ArrayList<Supplier<Outcome>>();
      for (String index : ownIndices) {
        SweptCase drawn = SweptCase.draw(random, indices, index, heapBytes);
        if (!drawn.definition().isEmpty()) {
          Http.Reply made = node.send("PUT", "/" + index + "?timeout=100s", drawn.definition());
          assertThat(made.status()).as(made.text()).isEqualTo(200);
        }
        String name = "seed " + seed + ", " + drawn.name();
        SweptRequest request = sendUntilWithinTheLimits(name, drawn, node);
        for (int i = 0; i < (request.isSearch() ? SEARCHES_IN_A_CROWD : 2); i++) {
          crowd.add(() -> send(name + ", in a crowd", request, node));
        }
      }
      var _ = besideBystanders(crowd, node);
      cluster.names().forEach(this::awaitRepaid);
    } finally {
      cluster.names().forEach(this::startIfDead);
      ownIndices.forEach(index -> node.send("DELETE", "/" + index + "?timeout=100s", ""));
      faults.forEach(fault -> System.out.println("seed " + seed + " failed: " + fault));
    }
    assertThat(faults).isEmpty();
  }

  private SweptRequest sendUntilWithinTheLimits(String name, SweptCase drawn, Http node) {
    for (int i = 0; ; i++) {
      SweptRequest request = drawn.atShare().apply(SHARES.get(i));
      String sized = name + ", at " + SHARES.get(i);
      Outcome outcome =
          besideBystanders(List.of(() -> send(sized, request, node)), node).getFirst();
      if (!outcome.isPastALimit() || i == SHARES.size() - 1) {
        return request;
      }
    }
  }

  private Outcome send(String name, SweptRequest request, Http node) {
    Outcome outcome = request.send(node, TIMEOUT);
    System.out.println(name + ": " + outcome);
    boolean isLate =
        LONG && request.isSearch() && outcome.took().compareTo(TIMEOUT.plus(SLACK)) > 0;
    // A change of indices that outlasts its default timeout has an unknown outcome.
    boolean isUnknown = outcome.status() == 500 && request.isChange();
    if (isLate || !(isUnknown || List.of(200, 400, 413, 429, 503).contains(outcome.status()))) {
      faults.add(name + ": " + outcome);
    }
    return outcome;
  }

  private List<Outcome> besideBystanders(List<Supplier<Outcome>> requests, Http node) {
    var sent = requests.stream().map(each -> CompletableFuture.supplyAsync(each, THREADS)).toList();
    await("the answers")
        .pollInSameThread()
        .atMost(PATIENCE.multipliedBy(3))
        .until(
            () -> {
              searchAndTakeDown(node);
              return sent.stream().allMatch(CompletableFuture::isDone);
            });
    awaitHandlersEnded(node);
    return sent.stream().map(CompletableFuture::join).toList();
  }

  /** A handler can outlast its answer. The one that remains is that of the metrics. */
  private void awaitHandlersEnded(Http node) {
    long startNanos = System.nanoTime();
    await("idle handlers")
        .atMost(PATIENCE)
        .until(() -> node.metric("quillstone_http_running") <= 1);
    Duration took = Duration.ofNanos(System.nanoTime() - startNanos);
    if (LONG && took.compareTo(SLACK) > 0) {
      faults.add("handlers ran for " + took.toSeconds() + " s after their answers");
    }
  }

  private void searchAndTakeDown(Http node) {
    Http.Reply found =
        node.post("/" + BYSTANDER + "/_search" + BYSTANDERS_WAIT + "&q=body:court&size=100", "");
    boolean isComplete = found.status() == 200 && !found.partial() && found.hits().size() == 100;
    // A slow machine is overloaded, and may refuse.
    if (!isComplete && (LONG || found.status() != 429)) {
      faults.add("another index's search: " + found.status() + " " + beginningOf(found));
    }
    Http.Reply gone =
        node.post("/" + BYSTANDER + "/_takedown/t" + takedowns++ + BYSTANDERS_WAIT, "");
    if (gone.status() != 200 && LONG) {
      faults.add("a takedown: " + gone.status() + " " + beginningOf(gone));
    }
  }

  /** Write buffers stay until they are flushed, and a busy machine starves upkeep. */
  private void awaitRepaid(String node) {
    await(node + "'s loans")
        .atMost(PATIENCE)
        .untilAsserted(
            () ->
                assertThat(cluster.http(node).get("/metrics").text().lines())
                    .filteredOn(line -> line.startsWith("quillstone_heap_borrowed_bytes{"))
                    .filteredOn(line -> !line.contains("write_buffers"))
                    .filteredOn(line -> LONG || !line.matches(".*(merges|table_builds).*"))
                    .isNotEmpty()
                    .filteredOn(line -> !line.startsWith(REPORTS))
                    .allMatch(line -> line.endsWith(" 0.0")));
    await(node + "'s reports")
        .atMost(PATIENCE)
        .until(() -> cluster.http(node).metric(REPORTS) < 2 * oneReportBytes);
  }

  /** So that a campaign goes on to its next seed. */
  private void startIfDead(String node) {
    if (!cluster.isRunning(node)) {
      faults.add(node + " died");
      cluster.start(node);
      cluster.awaitGreen(node);
    }
  }

  private static String beginningOf(Http.Reply reply) {
    return reply.text().substring(0, Math.min(300, reply.text().length()));
  }
}
