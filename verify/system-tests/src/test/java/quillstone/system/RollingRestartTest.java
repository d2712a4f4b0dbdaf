package quillstone.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.client.Client;
import quillstone.client.ClientOptions;
import quillstone.client.Response;
import quillstone.system.harness.RunningCluster;

class RollingRestartTest {
  private final AtomicBoolean finished = new AtomicBoolean();

  @Test
  void everyNodeRestartsInTurnWithNoPartialAnswerAndNoFailedWrite(@TempDir Path folder)
      throws IOException {
    try (var cluster = new RunningCluster(folder, 3, 48);
        var client =
            new Client(
                ClientOptions.of(
                    cluster.names().stream()
                        .map(node -> URI.create(cluster.http(node).url()))
                        .toList()))) {
      var rounds =
          CompletableFuture.supplyAsync(() -> writeAndSearch(client), Thread::startVirtualThread);
      try {
        for (String node : cluster.names()) {
          cluster.stop(node);
          cluster.start(node);
          cluster.awaitGreen(node);
        }
      } finally {
        finished.set(true);
      }
      assertThat(rounds.join()).isGreaterThan(20);
    }
  }

  private int writeAndSearch(Client client) {
    int round = 0;
    for (; !finished.get(); round++) {
      Response put =
          client
              .put(
                  "filing", ("{\"body\": \"draft" + round + "\"}").getBytes(StandardCharsets.UTF_8))
              .join();
      assertThat(put.ok()).as(put.text()).isTrue();

      Response found =
          client
              .search(
                  "{\"timeout\": \"1s\", \"query\": {\"match\": {\"body\": \"draft"
                      + round
                      + "\"}}}")
              .join();
      assertThat(found.json().at("/coverage/covered").asText()).as(found.text()).isEqualTo("0-47");
      assertThat(found.json().at("/hits/hits")).hasSize(1);
    }
    return round;
  }
}
