package quillstone.system.sequences;

import static java.util.concurrent.CompletableFuture.runAsync;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static quillstone.system.sequences.Scenario.pick;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import quillstone.system.harness.RunningCluster;
import quillstone.system.sequences.SwapStep.Aliases;
import quillstone.system.sequences.SwapStep.Change;
import quillstone.system.sequences.SwapStep.Create;
import quillstone.system.sequences.SwapStep.Reindex;

/**
 * Two operators replace the index behind one name, unaware of each other, while two clients write.
 * They use each other's copies, and send requests with too little time, and again.
 */
final class OperatorRace {
  private static final int ROUNDS = 6;
  private static final Duration CLIENT_PAUSE = Duration.ofMillis(20);

  private final Namespace namespace;
  private final boolean careful;
  private final List<NameClient> clients;
  private final AtomicInteger created = new AtomicInteger();

  /** Those that are on record as copies. A move to any other would be a rollover. */
  private final List<String> family = new CopyOnWriteArrayList<>();

  /** Careful operators ask that a swap fail if the name has already left its index. */
  OperatorRace(Namespace namespace, boolean careful) {
    this.careful = careful;
    this.namespace = namespace;
    clients = List.of(new NameClient(namespace, 0), new NameClient(namespace, NameClient.IDS));
  }

  void run(Random random) {
    family.add(patiently(this::begin));
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      var one = new Random(random.nextLong());
      var other = new Random(random.nextLong());
      var operators =
          CompletableFuture.allOf(
              runAsync(() -> operate(one), threads), runAsync(() -> operate(other), threads));
      var all = new ArrayList<>(List.of(operators));
      for (NameClient client : clients) {
        var own = new Random(random.nextLong());
        all.add(runAsync(() -> writeUntil(operators, client, own), threads));
      }
      all.forEach(CompletableFuture::join);
    }
    requireEveryWrite();
    var _ = patiently(this::followTheRecipe);
    requireEveryWrite();
  }

  private String begin() {
    var _ = send(new Create("first", true), "");
    return named().getFirst();
  }

  private static void writeUntil(CompletableFuture<?> end, NameClient client, Random random) {
    while (!end.isDone()) {
      client.step(random);
      LockSupport.parkNanos(CLIENT_PAUSE.toNanos());
    }
  }

  private void operate(Random random) {
    for (int round = 0; round < ROUNDS; round++) {
      String from = pick(random, patiently(this::named));
      String to = random.nextInt(4) == 0 ? pick(random, family) : create();
      if (!family.contains(to) || random.nextBoolean()) {
        String source = random.nextInt(6) == 0 ? pick(random, family) : from;
        String options = "&wait_for_completion=" + (random.nextInt(6) > 0);
        if (sendHastily(copy(source, to), options, random)) {
          family.add(to);
        }
      }
      if (family.contains(to) && !to.equals(from)) {
        Change removal = random.nextInt(5) == 0 ? Change.REMOVE_INDEX : Change.REMOVE;
        var swap = new Aliases(List.of(removal.of(from), Change.ADD.of(to)), false);
        var _ = sendHastily(swap, "", random);
      }
    }
  }

  private boolean sendHastily(SwapStep step, String options, Random random) {
    int status;
    do {
      String timeout = random.nextInt(4) == 0 ? (1 + random.nextInt(100)) + "ms" : "20s";
      status = send(step, "?timeout=" + timeout + options);
    } while (status >= 429 && random.nextInt(4) > 0);
    return status == 200;
  }

  private List<String> followTheRecipe() {
    List<String> named = named();
    String to = create();
    for (SwapStep step : List.of(copy(named.getFirst(), to), Aliases.swap(named.getFirst(), to))) {
      var _ = namespace.ok(step.call(), step.body());
    }
    return named;
  }

  private void requireEveryWrite() {
    List<String> named = patiently(this::named);
    var served = patiently(namespace::documents);
    // A swap that got a 500 may have taken effect meanwhile.
    if (!patiently(this::named).equals(named)) {
      requireEveryWrite();
      return;
    }
    assertThat(named).as("the indices that the name ends on").hasSize(1);
    clients.forEach(client -> client.check(served, named.getFirst()));
  }

  private List<String> named() {
    List<String> named = Layout.of(namespace).named();
    assertThat(named).as("the indices of the name").isNotEmpty();
    return named;
  }

  private String create() {
    int number = created.incrementAndGet();
    String index = (number % 2 == 0 ? "a" : "b") + number;
    var _ = send(new Create(index, false), "");
    return index;
  }

  private static Reindex copy(String from, String to) {
    return new Reindex(List.of(from), to, Reindex.Kind.WHOLE);
  }

  private int send(SwapStep step, String options) {
    String body = step.body().replace("'remove':{", "'remove':{'must_exist':" + careful + ",");
    return namespace.send(step.call() + options, body).status();
  }

  /** For requests that a node's death may fail. No check of documents is repeated. */
  private static <T> T patiently(Supplier<T> attempt) {
    var results = new ArrayList<T>();
    await()
        .atMost(RunningCluster.PATIENCE)
        .pollInSameThread()
        .dontCatchUncaughtExceptions()
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofSeconds(1))
        .untilAsserted(() -> results.add(attempt.get()));
    return results.getLast();
  }
}
