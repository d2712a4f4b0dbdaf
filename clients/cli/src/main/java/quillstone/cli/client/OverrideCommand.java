package quillstone.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quillstone.client.Request;

/** The operator's ways out of a wait that keeping the promises would make endless. */
@Command(
    name = "override",
    description =
        "Goes on without data that is lost for good. Acknowledged writes and takedowns may be"
            + " lost with it. Use it only when status says so.")
public final class OverrideCommand {
  @Command(
      name = "accept-loss",
      description =
          "Lets waiting controllers go on from the best log that they have. Every node that had"
              + " joined then stops, and must be started again.")
  void acceptLoss(
      @Mixin Connection connection,
      @Option(
              names = "--without",
              paramLabel = "NODE",
              split = ",",
              description =
                  "A data node that status still waits for, and that is lost for good, or one that is refused for its catalog. Changes of indices that only it knew of are forgotten.")
          @Nullable List<String> without)
      throws IOException {
    String query = without == null ? "" : "?without=" + Request.escape(String.join(",", without));
    System.out.println(
        post(connection, "accept-loss" + query).path("accepted").asBoolean()
            ? "The controllers go on without what was lost. Start any node that stops, then see status."
            : "No controller waits for anything that is lost, as far as they can tell, so nothing was changed. See status.");
  }

  @Command(
      name = "trust",
      description = "Makes a node's copy the truth for those of its shards that have no majority.")
  void trust(
      @Mixin Connection connection,
      @Parameters(paramLabel = "NODE") String node,
      @Option(
              names = "--even-if-empty",
              description =
                  "After accept-loss, also where the node has no whole copy. An index whose deletion was forgotten then comes back without its documents and takedowns.")
          boolean evenIfEmpty)
      throws IOException {
    String query = evenIfEmpty ? "?even_if_empty=true" : "";
    String shards =
        post(connection, "trust/" + Request.escape(node) + query).path("shards").asText();
    System.out.println(
        shards.isEmpty()
            ? "Every shard of " + node + " has a majority, so nothing was changed."
            : "Shards " + shards + " go on from the copy on " + node + ".");
  }

  @Command(
      name = "wiped",
      description =
          "Your word that the disk of a node that is away, or a data folder that a node has replaced by"
              + " a new one, has been wiped or destroyed. Receipts then say erased without waiting for it.")
  void wiped(
      @Mixin Connection connection,
      @Parameters(paramLabel = "NODE") String node,
      @Option(names = "--absent", description = "The disk that the node last ran on.")
          boolean absent,
      @Option(names = "--replaced", description = "The data folders that it has replaced.")
          boolean replaced)
      throws IOException {
    if (absent && replaced) {
      throw new IllegalArgumentException("give --absent or --replaced, and then the other");
    }
    String query = absent ? "?disk=absent" : replaced ? "?disk=replaced" : "";
    JsonNode answer = post(connection, "wiped/" + Request.escape(node) + query);
    String shards = answer.path("shards").asText();
    String disk =
        answer.path("disk").asText().equals("replaced")
            ? "the folder that " + node + " replaced"
            : shards.isEmpty() ? "a node named " + node : node;
    System.out.println(
        shards.isEmpty()
            ? "No receipt waits for " + disk + ", so nothing was changed."
            : "Receipts of shards " + shards + " no longer wait for " + disk + ".");
  }

  private static JsonNode post(Connection connection, String override) throws IOException {
    try (var client = connection.open()) {
      var request = Request.write("POST", "/_cluster/override/" + override, new byte[0]);
      return Connection.expectOk(client.send(request).join());
    }
  }
}
