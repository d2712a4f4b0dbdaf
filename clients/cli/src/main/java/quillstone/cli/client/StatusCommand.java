package quillstone.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import quillstone.client.Request;
import quillstone.client.Response;

/** Prints a cluster's health and nodes. */
@Command(
    name = "status",
    description = "Shows the cluster's health and nodes. Exits with 1 if it is red.")
public final class StatusCommand implements Callable<Integer> {
  @Mixin final Connection connection = new Connection();

  @Override
  public Integer call() throws IOException {
    try (var client = connection.open()) {
      JsonNode health = Connection.expectOk(client.send(Request.read("/_cluster/health")).join());
      System.out.printf(
          "%s: %d nodes up; replicas: %d serving, %d catching up, %d out of reach%n",
          health.path("status").asText(),
          health.path("number_of_nodes").asInt(),
          health.path("active_shards").asInt(),
          health.path("initializing_shards").asInt(),
          health.path("unassigned_shards").asInt());
      health.path("warnings").forEach(warning -> System.out.println(warning.asText()));
      Response nodes = client.send(Request.read("/_cat/nodes?v")).join();
      System.out.print(nodes.ok() ? nodes.text() : Connection.reason(nodes) + "\n");
      return health.path("status").asText().equals("red") ? 1 : 0;
    }
  }
}
