package quillstone.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quillstone.client.Client;
import quillstone.client.Request;
import quillstone.client.Response;

/** Empties nodes, and follows the progress. */
@Command(
    name = "drain",
    description =
        "Moves all replicas off some nodes, and returns once they can be stopped for good. The moves go"
            + " on if this command is interrupted. A controller is refused, until `controllers set` has dropped it.")
public final class DrainCommand implements Callable<Integer> {
  private static final Duration POLL = Duration.ofMillis(500);
  private static final String REPLACEMENT =
      "To retire its machine, start another under the same name with an empty folder, or use `quillstone controllers set`.";

  @Mixin final Connection connection = new Connection();

  @Parameters(paramLabel = "NODE", arity = "1..*", showDefaultValue = Visibility.NEVER)
  List<String> nodes = new ArrayList<>();

  @Option(names = "--cancel", description = "Let the node take its share again.")
  boolean cancel;

  @Option(
      names = "--replicas-only",
      description = "Move the replicas off a controller, which must then keep running.")
  boolean replicasOnly;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (var client = connection.open()) {
      for (String node : nodes) {
        if (!cancel && !replicasOnly && isController(client, pathOf(node))) {
          throw new IOException(
              node
                  + " is a controller, so it cannot be stopped for good. "
                  + REPLACEMENT
                  + " To move just its replicas, add --replicas-only.");
        }
      }
      String all = pathOf(String.join(",", nodes));
      JsonNode answer =
          Connection.expectOk(
              client.send(Request.write(cancel ? "DELETE" : "PUT", all, new byte[0])).join());
      for (String node : nodes) {
        if (cancel) {
          System.out.println(node + " takes replicas again.");
        } else {
          follow(client, node, nodes.size() == 1 ? answer : poll(client, node));
        }
      }
      return 0;
    }
  }

  private static String pathOf(String node) {
    return "/_cluster/drain/" + Request.escape(node);
  }

  private static void follow(Client client, String node, JsonNode first)
      throws IOException, InterruptedException {
    JsonNode duties = first;
    for (int shown = 0; replicas(duties) > 0; duties = poll(client, node)) {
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
    if (duties.path("controller").asBoolean()) {
      System.out.println("It is still a controller, and must keep running. " + REPLACEMENT);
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
  private static JsonNode poll(Client client, String node)
      throws IOException, InterruptedException {
    var patience = new Patience();
    while (true) {
      Response response = Patience.ask(client, pathOf(node));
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
