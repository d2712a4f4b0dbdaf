package quillstone.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static quillstone.system.harness.RunningCluster.PATIENCE;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.client.Client;
import quillstone.client.ClientOptions;
import quillstone.client.Response;
import quillstone.model.cluster.FeatureVersion;
import quillstone.system.harness.NextRelease;
import quillstone.system.harness.RunningCluster;

class RollingUpgradeTest {
  private static final int WRITERS = 4;
  private static final long PAUSE_NANOS = 50_000_000;
  private static final String VERSION = "quillstone_control_feature_version";

  private final AtomicBoolean finished = new AtomicBoolean();
  private final AtomicInteger rounds = new AtomicInteger();

  @Test
  void nodesTakeTheNextBuildInTurnWithNoPartialAnswerAndNoFailedWrite(
      @TempDir Path folder, @TempDir Path build) throws IOException {
    var next = new NextRelease(build);
    try (var cluster = new RunningCluster(folder, 3, 12, "--heap", "512m");
        var client = clientOf(cluster)) {
      var load =
          CompletableFuture.allOf(
              Stream.generate(
                      () ->
                          CompletableFuture.runAsync(
                              () -> work(client), Thread::startVirtualThread))
                  .limit(WRITERS)
                  .toArray(CompletableFuture<?>[]::new));
      try {
        for (String node : cluster.names()) {
          assertThat(cluster.http(node).metric(VERSION)).isEqualTo(FeatureVersion.LATEST);
          cluster.stop(node);
          next.launch(cluster, node);
          cluster.awaitGreen(node);
          int enough = rounds.get() + 20;
          await().atMost(PATIENCE).until(() -> load.isDone() || rounds.get() > enough);
        }
      } finally {
        finished.set(true);
      }
      load.join();

      for (String node : cluster.names()) {
        await()
            .atMost(PATIENCE)
            .until(() -> cluster.http(node).metric(VERSION) == NextRelease.FEATURE_VERSION);
        assertThat(
                cluster.http(node).get("/archive/_count?timeout=20s").json().get("count").asInt())
            .isEqualTo(rounds.get() / 2);
      }

      cluster.stop("n3");
      cluster.launch("n3");
      await()
          .atMost(PATIENCE)
          .until(() -> Files.readString(folder.resolve("n3.log")).contains("has moved on to"));
    }
  }

  private static Client clientOf(RunningCluster cluster) {
    return new Client(
        ClientOptions.of(
            cluster.names().stream().map(node -> URI.create(cluster.http(node).url())).toList()));
  }

  /** Each round leaves a document if its number is odd. */
  private void work(Client client) {
    while (!finished.get()) {
      int round = rounds.getAndIncrement();
      String id = "filing-" + round;
      expectDone(client.put(id, "{\"body\": \"blank\"}".getBytes(UTF_8)));
      expectDone(client.update(id, "{\"doc\": {\"body\": \"draft" + round + "\"}}"));
      assertThat(search(client, round)).containsExactly(id);
      if (round % 2 == 0) {
        expectDone(round % 4 == 0 ? client.takedown(id, "Sealed") : client.delete(id));
        assertThat(search(client, round)).isEmpty();
      }
      LockSupport.parkNanos(PAUSE_NANOS);
    }
  }

  private static void expectDone(CompletableFuture<Response> write) {
    assertThat(write.join().ok()).as(write.join().text()).isTrue();
  }

  private static List<String> search(Client client, int round) {
    String query =
        "{\"timeout\": \"1s\", \"query\": {\"match\": {\"body\": \"draft%d\"}}}".formatted(round);
    Response found = client.search(query).join();
    assertThat(found.json().at("/coverage/covered").asText()).as(found.text()).isEqualTo("0-11");
    return found.json().at("/hits/hits").findValuesAsText("_id");
  }
}
