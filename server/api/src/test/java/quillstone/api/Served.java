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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import quillstone.api.mapping.MappingJson;
import quillstone.http.HttpServer;
import quillstone.model.schema.CollectionSpec;
import quillstone.transport.net.Address;
import quillstone.transport.thread.SocketThreads;

/** The real server and API on one event loop, over a {@link MemoryArchive}. */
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
  static final CollectionSpec COLLECTION =
      new CollectionSpec("archive", 8, MappingJson.parse(MAPPING.getBytes(UTF_8)));

  final MemoryArchive collection = new MemoryArchive(COLLECTION);
  final SimpleMeterRegistry meters = new SimpleMeterRegistry();
  final HttpServer server;
  final RawClient client;
  private final SocketThreads threads;

  private Served(UnaryOperator<HttpServer.Settings> adjust) throws IOException {
    this(adjust, Epoll.isAvailable());
  }

  private Served(UnaryOperator<HttpServer.Settings> adjust, boolean epoll) throws IOException {
    threads = new SocketThreads("test", 1, epoll);
    var settings = adjust.apply(HttpServer.Settings.open(new Address("127.0.0.1", 0)));
    server = new HttpServer(settings, threads, meters);
    server.serve(CollectionApi.routes(COLLECTION, collection, collection));
    client = connect();
  }

  static Served starting() throws IOException {
    return new Served(settings -> settings);
  }

  static Served ready() throws IOException {
    return ready(settings -> settings);
  }

  static Served ready(UnaryOperator<HttpServer.Settings> adjust) throws IOException {
    var served = new Served(adjust);
    served.server.ready();
    return served;
  }

  /** With epoll if it is wanted and there is one. */
  static Served ready(boolean epoll) throws IOException {
    var served = new Served(settings -> settings, epoll && Epoll.isAvailable());
    served.server.ready();
    return served;
  }

  static Served withRoom(long bytes, Duration stall) throws IOException {
    return ready(
        s -> new HttpServer.Settings(s.address(), null, s.authenticator(), 99, bytes, stall));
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
   * Why the search gets a 400. The workers may spend on it what the default timeout leaves them,
   * but in processor time, which a busy machine does not stretch.
   */
  String quickRefusal(String search) throws IOException {
    Map<Thread, Long> before = workerNanos();
    var reply = client.call("POST /archive/_search?timeout=1m", search);
    long spentNanos =
        workerNanos().entrySet().stream()
            .mapToLong(now -> Math.max(0, now.getValue() - before.getOrDefault(now.getKey(), 0L)))
            .sum();
    assertThat(reply.status()).as(reply.body()).isEqualTo(400);
    assertThat(Duration.ofNanos(spentNanos)).isLessThan(Duration.ofMillis(200));
    return reply.reason();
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
    server.close();
    try (threads) {
      await()
          .pollDelay(Duration.ZERO)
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
