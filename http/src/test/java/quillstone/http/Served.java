package quillstone.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.function.UnaryOperator;
import quillstone.http.mapping.MappingJson;
import quillstone.http.server.HttpServer;
import quillstone.model.schema.Archive;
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
  static final Archive ARCHIVE =
      new Archive("archive", 8, MappingJson.parse(MAPPING.getBytes(UTF_8)));

  final MemoryArchive archive = new MemoryArchive(ARCHIVE);
  final SimpleMeterRegistry meters = new SimpleMeterRegistry();
  final HttpServer server;
  final RawClient client;
  private final SocketThreads threads = new SocketThreads("test", 1);

  private Served(UnaryOperator<HttpServer.Settings> adjust) throws IOException {
    var settings = adjust.apply(HttpServer.Settings.open(new Address("127.0.0.1", 0)));
    server = new HttpServer(settings, threads, meters);
    server.serve(CollectionApi.routes(ARCHIVE, archive, archive));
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

  RawClient connect() throws IOException {
    return new RawClient(server.port());
  }

  @Override
  public void close() throws IOException {
    client.close();
    server.close();
    threads.close();
  }
}
