package quillstone.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import quillstone.api.index.Indices;
import quillstone.api.mapping.MappingJson;
import quillstone.api.search.ScrollTokens;
import quillstone.api.search.SearchDefaults;
import quillstone.http.HttpServer;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.store.CollectionAccess;
import quillstone.model.store.SoleCollection;
import quillstone.transport.net.Address;
import quillstone.transport.thread.SocketThreads;

/**
 * The real server and API on one event loop, over a {@link MemoryArchive}. Its time stands still
 * unless a test moves its {@link #clock}.
 */
final class Served implements AutoCloseable {
  static final String MAPPING =
      """
      {"properties": {
        "title": {"type": "text"},
        "body": {"type": "text", "analyzer": "english", "fields": {"exact": {"type": "text"}}},
        "kind": {"type": "keyword"}, "published": {"type": "date"}, "pages": {"type": "integer"},
        "notes": {"enabled": false},
        "court": {"properties": {"fee": {"type": "double"}}}}}
      """;

  /** Runs between finding the second page of a scroll and writing it. */
  volatile Runnable afterSpendingToken = () -> {};

  static final CollectionSpec COLLECTION =
      new CollectionSpec("archive", 8, MappingJson.parse(MAPPING.getBytes(UTF_8)));

  final MemoryArchive collection = new MemoryArchive(COLLECTION);
  final MemoryLists lists = new MemoryLists();
  final SimpleMeterRegistry meters = new SimpleMeterRegistry();
  final HttpServer server;
  final Indices indices;

  /** Null if the server runs in real time. */
  final ManualClock clock;

  final RawClient client;
  private final SocketThreads threads;

  private Served(UnaryOperator<HttpServer.Settings> adjust, boolean epoll, ManualClock clock)
      throws IOException {
    this(adjust, epoll, clock, access -> access);
  }

  private Served(
      UnaryOperator<HttpServer.Settings> adjust,
      boolean epoll,
      ManualClock clock,
      UnaryOperator<CollectionAccess> through)
      throws IOException {
    this.clock = clock;
    if (clock != null) {
      collection.nanos = clock::nanos;
    }
    boolean onEpoll = epoll && Epoll.isAvailable();
    threads =
        clock == null
            ? new SocketThreads("test", 1, onEpoll)
            : new SocketThreads("test", onEpoll, clock::newLoop);
    var settings = adjust.apply(HttpServer.Settings.open(new Address("127.0.0.1", 0)));
    server = new HttpServer(settings, threads, meters);
    indices = new Indices(through.apply(new SoleCollection(COLLECTION, collection, collection)));
    server.serve(
        CollectionApi.routes(indices, () -> SearchDefaults.STANDARD, watchedTokens(), lists));
    client = connect();
  }

  private ScrollTokens watchedTokens() {
    ScrollTokens tokens = ScrollTokens.local();
    return new ScrollTokens() {
      @Override
      public CompletableFuture<Boolean> spend(long token, long callId, long timeoutNanos) {
        return tokens
            .spend(token, callId, timeoutNanos)
            .whenCompleteAsync((_, _) -> afterSpendingToken.run());
      }

      @Override
      public void giveBack(long token, long callId) {
        tokens.giveBack(token, callId);
      }
    };
  }

  static Served starting() throws IOException {
    return new Served(settings -> settings, true, new ManualClock());
  }

  static Served ready() throws IOException {
    return ready(settings -> settings);
  }

  static Served ready(UnaryOperator<HttpServer.Settings> adjust) throws IOException {
    return new Served(adjust, true, new ManualClock()).opened();
  }

  /** With epoll if it is wanted and there is one. */
  static Served ready(boolean epoll) throws IOException {
    return new Served(settings -> settings, epoll, new ManualClock()).opened();
  }

  static Served through(UnaryOperator<CollectionAccess> access) throws IOException {
    return new Served(settings -> settings, true, new ManualClock(), access).opened();
  }

  static Served withRoom(long bytes, Duration stall) throws IOException {
    return ready(room(bytes, stall));
  }

  /** For what the kernel times. */
  static Served inRealTime(UnaryOperator<HttpServer.Settings> adjust) throws IOException {
    return new Served(adjust, true, null).opened();
  }

  static UnaryOperator<HttpServer.Settings> room(long bytes, Duration stall) {
    return s -> new HttpServer.Settings(s.address(), null, s.authenticator(), 99, bytes, stall);
  }

  private Served opened() {
    server.ready();
    return this;
  }

  /** Waits for what other threads do, and lets no time pass on the {@link #clock}. */
  static void awaitUntil(Callable<Boolean> condition) {
    await().pollDelay(Duration.ZERO).pollInterval(Duration.ofMillis(1)).until(condition);
  }

  /** Sends a request, and lets the time pass once its handler has been called for. */
  RawClient.Reply callAndWait(String line, String body, Duration time) throws IOException {
    // The last call stops counting as running only after its answer has been sent.
    var _ = loopThreadId();
    int before = running();
    client.send(line, body.replace('\'', '"').getBytes(UTF_8));
    awaitUntil(() -> running() > before || client.hasInput());
    clock.advance(time);
    return client.read();
  }

  /**
   * Checks that the last search came just now, and that its shards got this long. The kernel dates
   * its arrival, and may put that as far back as {@code sentNanos}, on the system's clock.
   */
  void assertShardsGot(Duration time, long sentNanos) {
    assertThat(collection.lastDeadlineNanos - time.toNanos())
        .isBetween(clock.nanos() - (System.nanoTime() - sentNanos), clock.nanos());
  }

  /** Stops the server, and lets the time pass for which it waits for its clients. */
  void stop() {
    if (clock != null) {
      clock.letRun();
    }
    server.close();
  }

  long loopThreadId() {
    return threads
        .group()
        .submit(() -> Thread.currentThread().threadId())
        .syncUninterruptibly()
        .getNow();
  }

  /** Keeps the event loop from reading for this long, from the moment that it returns. */
  void stallLoop(Duration length) throws InterruptedException {
    var began = new CountDownLatch(1);
    var _ =
        threads
            .group()
            .submit(
                () -> {
                  began.countDown();
                  Thread.sleep(length);
                  return null;
                });
    began.await();
  }

  /** Something that is held up until it is closed. */
  interface Hold extends AutoCloseable {
    @Override
    void close();
  }

  /** Keeps the event loop from reading, from the moment that it returns. */
  Hold holdLoop() {
    var began = new CompletableFuture<Void>();
    var released = new CompletableFuture<Void>();
    threads
        .group()
        .execute(
            () -> {
              began.complete(null);
              released.join();
            });
    began.join();
    return () -> released.complete(null);
  }

  /**
   * Why the search gets a 400. The workers may spend on it what the default timeout leaves them on
   * an ordinary machine. That is counted in processor time, against a fixed piece of work. A second
   * or third try leaves out the loading and compiling of code.
   */
  String quickRefusal(String search) throws IOException {
    for (int tries = 1; ; tries++) {
      Map<Thread, Long> before = workerNanos();
      var reply = client.call("POST /archive/_search?timeout=1m", search);
      long spentNanos =
          workerNanos().entrySet().stream()
              .mapToLong(now -> Math.max(0, now.getValue() - before.getOrDefault(now.getKey(), 0L)))
              .sum();
      assertThat(reply.status()).as(reply.body()).isEqualTo(400);
      assertThat(spentNanos).as("processor time, even cold").isLessThan(2 * Yardstick.NANOS);
      if (spentNanos < Yardstick.NANOS || tries == 3) {
        assertThat(spentNanos).as("processor time").isLessThan(Yardstick.NANOS);
        return reply.reason();
      }
    }
  }

  /** The processor time of 300 million cycles: 0.1 s at 3 GHz. */
  private static final class Yardstick {
    static final long NANOS = measure();

    private static long measure() {
      var clocks = ManagementFactory.getThreadMXBean();
      long beforeNanos = clocks.getCurrentThreadCpuTime();
      long bits = 1;
      // Each of these six operations waits for the one before it.
      for (int i = 0; i < 50_000_000; i++) {
        bits ^= bits << 13;
        bits ^= bits >>> 7;
        bits ^= bits << 17;
      }
      assertThat(bits).isNotZero();
      return clocks.getCurrentThreadCpuTime() - beforeNanos;
    }
  }

  private static Map<Thread, Long> workerNanos() {
    var clocks = ManagementFactory.getThreadMXBean();
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().startsWith("http-"))
        .collect(toMap(thread -> thread, thread -> clocks.getThreadCpuTime(thread.threadId())));
  }

  RawClient connect() throws IOException {
    return new RawClient(server.port());
  }

  /** What one budget holds. */
  long held(String of) {
    return (long) meters.get("quillstone.http.bytes.in.flight").tag("of", of).gauge().value();
  }

  int waitingForRoom(String of) {
    return (int) meters.get("quillstone.http.uploads.waiting").tag("of", of).gauge().value();
  }

  int connections() {
    return (int) meters.get("quillstone.http.connections").gauge().value();
  }

  int running() {
    return (int) meters.get("quillstone.http.running").gauge().value();
  }

  /** Whatever a test has done, every budget must then be back at zero. */
  @Override
  public void close() throws IOException {
    client.close();
    stop();
    try (threads) {
      await()
          .atMost(Duration.ofSeconds(10)) // Sooner than a request's timeout would free it.
          .pollDelay(Duration.ZERO)
          .pollInterval(Duration.ofMillis(1))
          .untilAsserted(
              () ->
                  assertThat(
                          Stream.of("bytes.in.flight", "uploads.waiting", "running")
                              .flatMap(
                                  name -> meters.get("quillstone.http." + name).gauges().stream())
                              .filter(gauge -> gauge.value() != 0)
                              .map(Gauge::getId))
                      .isEmpty());
    }
  }
}
