package quillstone.cli.client;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quillstone.client.Client;
import quillstone.client.Request;
import quillstone.client.Response;

/** Empties a node, and follows the progress. */
@Command(
    name = "drain",
    description =
        "Moves all replicas off a node, and returns once it can be stopped for good. The moves go"
            + " on if this command is interrupted.")
public final class DrainCommand implements Callable<Integer> {
  private static final Duration POLL = Duration.ofMillis(500);

  @Mixin final Connection connection = new Connection();

  @Parameters(paramLabel = "NODE")
  String node = "";

  @Option(names = "--cancel", description = "Let the node take its share again.")
  boolean cancel;

  @Override
  public Integer call() throws IOException, InterruptedException {
    String path = "/_cluster/drain/" + Request.escape(node);
    try (var client = connection.open()) {
      int left =
          replicas(client.send(Request.write(cancel ? "DELETE" : "PUT", path, new byte[0])).join());
      if (cancel) {
        System.out.println(node + " takes replicas again.");
        return 0;
      }
      for (int shown = 0; left > 0; left = poll(client, path)) {
        if (left != shown) {
          System.out.println(node + " has " + left + " replicas left.");
          shown = left;
        }
        Thread.sleep(POLL);
      }
      System.out.println(node + " holds no replicas.");
      return 0;
    }
  }

  /** A node that is down leaves the list once it is drained, and its name is then refused. */
  private static int poll(Client client, String path) throws IOException {
    Response response = client.send(Request.read(path)).join();
    return response.status() == 400 ? 0 : replicas(response);
  }

  private static int replicas(Response response) throws IOException {
    return Connection.expectOk(response).path("replicas").asInt();
  }
}
