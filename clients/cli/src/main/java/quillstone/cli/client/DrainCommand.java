package quillstone.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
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
            + " on if this command is interrupted. A controller can never be stopped for good, and is refused.")
public final class DrainCommand implements Callable<Integer> {
  private static final Duration POLL = Duration.ofMillis(500);
  private static final String REPLACEMENT =
      "To retire its machine, start another under the same name with an empty folder.";

  @Mixin final Connection connection = new Connection();

  @Parameters(paramLabel = "NODE")
  String node = "";

  @Option(names = "--cancel", description = "Let the node take its share again.")
  boolean cancel;

  @Option(
      names = "--replicas-only",
      description = "Move the replicas off a controller, which must then keep running.")
  boolean replicasOnly;

  @Override
  public Integer call() throws IOException, InterruptedException {
    String path = "/_cluster/drain/" + Request.escape(node);
    try (var client = connection.open()) {
      boolean controller = !cancel && isController(client, path);
      if (controller && !replicasOnly) {
        throw new IOException(
            node
                + " is a controller, so it cannot be stopped for good. "
                + REPLACEMENT
                + " To move just its replicas, add --replicas-only.");
      }
      JsonNode duties =
          Connection.expectOk(
              client.send(Request.write(cancel ? "DELETE" : "PUT", path, new byte[0])).join());
      if (cancel) {
        System.out.println(node + " takes replicas again.");
        return 0;
      }
      for (int shown = 0; replicas(duties) > 0; duties = poll(client, path)) {
        int left = replicas(duties);
        if (left != shown) {
          System.out.println(node + " has " + left + " replicas left.");
          shown = left;
        }
        Thread.sleep(POLL);
      }
      System.out.println(node + " holds no replicas.");
      if (duties.path("unpurged").asBoolean()) {
        System.out.println(
            "It is away, so its disk still has text, and receipts wait for it. Start it once, or wipe the disk and run `quillstone override wiped %s`. After an `override trust`, wiping gives up any writes that only it has."
                .formatted(node));
      }
      if (controller) {
        System.out.println("It is still a controller, and must keep running. " + REPLACEMENT);
      }
      return 0;
    }
  }

  private static boolean isController(Client client, String path) throws IOException {
    return Connection.expectOk(client.send(Request.read(path)).join())
        .path("controller")
        .asBoolean();
  }

  /** Only a count that the cluster gives says that a node is empty. */
  private static int replicas(JsonNode duties) throws IOException {
    if (!duties.path("replicas").isInt()) {
      throw new IOException("the answer has no count of replicas, so it is not the cluster's");
    }
    return duties.get("replicas").asInt();
  }

  /** Asks again after any other answer, such as that of a listed node which is no coordinator. */
  private JsonNode poll(Client client, String path) throws IOException, InterruptedException {
    var patience = new Patience();
    while (true) {
      Response response = Patience.ask(client, path);
      if (response.ok()) {
        return response.json();
      }
      // A node that is down leaves the cluster once nothing waits for it.
      if (response.json().at("/error/reason").asText().equals("no node is named " + node)) {
        return JsonNodeFactory.instance.objectNode().put("replicas", 0);
      }
      patience.pause(Connection.reason(response));
    }
  }
}
