package quillstone.node.warmup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.MDC;
import quillstone.api.CollectionApi;
import quillstone.http.HttpServer;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.transport.net.Address;
import quillstone.transport.thread.SocketThreads;
import quillstone.transport.thread.ThreadLoop;

/** Sends every kind of request to a throwaway HTTP server over a {@link MiniatureCluster}. */
public final class WarmUp {
  private static final Logger log = LoggerFactory.getLogger(WarmUp.class);

  /** However slow the machine, these take each kind of search out of the interpreter. */
  private static final int LEAST_ROUNDS = 30;

  // Each round's flood: so many connections, each with so many searches, one after the other.
  private static final int FLOODING_CLIENTS = 8;
  private static final int REFUSALS_EACH = 16;

  private static final CollectionSpec COLLECTION =
      new CollectionSpec("warm", MiniatureCluster.SHARDS, Mapping.DEFAULT);

  /** Any error but a 429 and a search that ran out of time, which are rehearsed too. */
  private static final Pattern FAILURE =
      Pattern.compile("\"error\":\\{(?!.{0,30}(?:rejected_execution|search_phase)).{0,300}");

  private WarmUp() {}

  /** Blocks for about this long. */
  public static void run(boolean relayed, Duration time) {
    var meters = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    try {
      run(relayed, time, meters);
      var _ = meters.scrape();
    } catch (IOException e) {
      log.warn("The warm-up failed, so the first searches may be slow", e);
    }
    // The first collection copies all that the start has built, and outlasts a search's margin.
    System.gc();
  }

  static void run(boolean relayed, Duration time, MeterRegistry meters) throws IOException {
    String host = InetAddress.getLoopbackAddress().getHostAddress();
    var settings = HttpServer.Settings.open(new Address(host, 0));
    var failure = new CompletableFuture<Throwable>();
    try (var loop = new ThreadLoop("warm-up-searches", failure::complete);
        var threads = new SocketThreads("warm-up-clients", 1);
        var server = new HttpServer(settings, threads, meters)) {
      // The log leaves out these threads' slow and partial searches.
      Runnable mute = () -> MDC.put("warm-up", "true");
      loop.execute(mute);
      threads.group().execute(mute);
      var cluster = new MiniatureCluster(loop, relayed, meters);
      server.serve(CollectionApi.routes(COLLECTION, new StandInDocuments(), cluster));
      server.ready();
      String requests = requests();
      long endNanos = System.nanoTime() + time.toNanos();
      for (int round = 0; round < LEAST_ROUNDS || System.nanoTime() - endNanos < 0; round++) {
        // A new word needs a survey, and its repeats find its statistics and a floor.
        exchange(host, server.port(), requests.replace("WORD", "w" + (100 + round / 2 % 900)));
        cluster.setFull(true);
        for (int client = 0; client < FLOODING_CLIENTS; client++) {
          getRefused(host, server.port());
        }
        cluster.setFull(false);
        if (failure.isDone()) {
          throw new IOException("the query path failed", failure.join());
        }
      }
    }
  }

  private static void exchange(String host, int port, String requests) throws IOException {
    try (var socket = new Socket(host, port)) {
      socket.getOutputStream().write(requests.getBytes(UTF_8));
      var failed = FAILURE.matcher(new String(socket.getInputStream().readAllBytes(), UTF_8));
      if (failed.find()) {
        throw new IOException("a request failed: " + failed.group());
      }
    }
  }

  /**
   * A cold node serves little, so it is flooded as soon as it is ready. Unless it accepts and
   * refuses quickly by then, even its refusals are late.
   */
  private static void getRefused(String host, int port) throws IOException {
    byte[] search = request("POST", "_search", "{\"size\":20}").getBytes(UTF_8);
    byte[] answer = new byte[1024];
    try (var socket = new Socket(host, port)) {
      for (int i = 0; i < REFUSALS_EACH; i++) {
        socket.getOutputStream().write(search);
        var _ = socket.getInputStream().read(answer);
      }
      // A reset leaves no port waiting.
      socket.setSoLinger(true, 0);
    }
  }

  private static String requests() throws IOException {
    var text = new StringBuilder();
    try (var in = requireNonNull(WarmUp.class.getResourceAsStream("searches.ndjson"))) {
      new String(in.readAllBytes(), UTF_8)
          .lines()
          .forEach(body -> text.repeat(request("POST", "_search", body), 2));
    }
    String source = StandInShards.SOURCE;
    return text.append(request("GET", "_search?q=due+process&size=3", ""))
        .append(request("PUT", "_doc/1?timeout=1m&version=1&version_type=external", source))
        .append(request("DELETE", "_doc/1?timeout=1m", ""))
        .append(request("POST", "_takedown/1?timeout=1m", "{\"reason\":\"sealed\"}"))
        .append(
            request("POST", "_bulk?timeout=1m", "{\"index\":{\"_id\":\"1\"}}\n" + source + "\n"))
        .append("GET /warm/_doc/1?timeout=1m HTTP/1.1\r\nConnection: close\r\n\r\n")
        .toString();
  }

  private static String request(String method, String path, String body) {
    return "%s /warm/%s HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: %d\r\n\r\n%s"
        .formatted(method, path, body.getBytes(UTF_8).length, body);
  }
}
