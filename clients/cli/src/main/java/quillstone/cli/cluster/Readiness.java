package quillstone.cli.cluster;

import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import quillstone.cli.client.Connection;
import quillstone.client.Client;
import quillstone.client.ClientOptions;
import quillstone.client.Request;
import quillstone.client.Response;

/** Waits for a local cluster that has just been started. */
final class Readiness {
  static final Duration PATIENCE = Duration.ofMinutes(10);
  private static final int LOG_LINES_SHOWN = 5;

  /** Few enough for one URL, and for one deadline. */
  private static final int INDICES_PER_SEARCH = 16;

  /** The wait has ended, but no node has failed. One may be migrating a large folder. */
  static final class StillStarting extends IOException {
    private static final long serialVersionUID = 1;

    StillStarting(String message) {
      super(message);
    }
  }

  private final Map<NodeProcess, Process> started;
  private final Duration patience;
  private final ClientOptions options;
  private final long startNanos = System.nanoTime();

  Readiness(Map<NodeProcess, Process> started, ClientOptions options, Duration patience) {
    this.patience = patience;
    this.options = options;
    this.started = started;
  }

  /**
   * Returns once every replica serves and every coordinator has kept the deadline. Fails if a node
   * exits first.
   */
  void await(ClusterFile cluster) throws IOException, InterruptedException {
    for (ClusterFile.Entry node : cluster.nodes()) {
      await(URI.create(node.http()), "/");
    }
    URI first = cluster.coordinators().getFirst();
    await(first, "/_cluster/health?wait_for_status=yellow&wait_for_active_shards=all&timeout=1s");
    // What keeps health from green after that, such as a restore, takes an operator to change.
    try (var client = new Client(options.withCoordinators(List.of(first)))) {
      var health =
          client.send(Request.read("/_cluster/health?wait_for_status=green&timeout=3s")).join();
      if (!health.ok()) {
        health
            .json()
            .path("warnings")
            .forEach(warning -> System.out.println("Note: " + warning.asText()));
      }
    }
    // A coordinator may have ended its own rehearsal before the last data node had started.
    for (URI coordinator : cluster.coordinators()) {
      var names =
          await(coordinator, "/_alias").json().properties().stream()
              .map(index -> URLEncoder.encode(index.getKey(), StandardCharsets.UTF_8));
      for (List<String> some : names.gather(Gatherers.windowFixed(INDICES_PER_SEARCH)).toList()) {
        await(
            coordinator,
            "/"
                + String.join(",", some)
                + "/_search?size=1&_source=false&allow_partial_search_results=true&ignore_unavailable=true",
            answer -> Connection.everyShardAnswered(answer.json()));
      }
    }
    // A node that could not listen has exited by now, and it was another server that answered.
    failIfAnyExited();
  }

  private Response await(URI node, String target) throws IOException, InterruptedException {
    return await(node, target, _ -> true);
  }

  private Response await(URI node, String target, Predicate<Response> ready)
      throws IOException, InterruptedException {
    try (var client = new Client(options.withCoordinators(List.of(node)))) {
      while (true) {
        String last;
        try {
          var response =
              client.send(Request.read(target).withTimeout(Duration.ofSeconds(2))).join();
          if (response.ok() && ready.test(response)) {
            return response;
          }
          last = response.text();
        } catch (CompletionException e) {
          last = String.valueOf(e.getCause());
        }
        failIfAnyExited();
        if (System.nanoTime() - startNanos > patience.toNanos()) {
          throw new StillStarting(
              "%s is not ready after %d minutes: %s%nThe nodes go on starting. Run this again to wait longer, or stop them with `quillstone cluster down`."
                  .formatted(node, patience.toMinutes(), last));
        }
        Thread.sleep(100);
      }
    }
  }

  private void failIfAnyExited() throws IOException {
    for (var node : started.entrySet()) {
      if (!node.getValue().isAlive()) {
        var log = node.getKey().log();
        List<String> lines =
            new String(Files.readAllBytes(log), StandardCharsets.UTF_8).lines().toList();
        throw new IOException(
            node.getKey().entry().name()
                + " stopped. "
                + log
                + " ends:\n"
                + String.join(
                    "\n",
                    lines.subList(Math.max(0, lines.size() - LOG_LINES_SHOWN), lines.size())));
      }
    }
  }
}
