package quillstone.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quillstone.cli.text.Terminal;
import quillstone.client.Request;

/** Keeps replicas where they are during planned work. */
@Command(
    name = "hold",
    description =
        "Keeps the replicas of a node or a rack from being rebuilt elsewhere while it is away, or holds all moves. A shard's last copy is repaired all the same. With no subject, lists the holds.")
public final class HoldCommand implements Callable<Integer> {
  @Mixin final Connection connection = new Connection();

  @Parameters(paramLabel = "NODE", arity = "0..1")
  @Nullable String node;

  @Option(names = "--rack", paramLabel = "RACK", description = "Hold every node of the rack.")
  @Nullable String rack;

  @Option(names = "--moves", description = "Begin no move at all.")
  boolean moves;

  @Option(names = "--for", paramLabel = "TIME", description = "How long, such as 90m or 12h.")
  String length = "1h";

  @Option(names = "--cancel", description = "End the hold now.")
  boolean cancel;

  @Override
  public Integer call() throws IOException {
    var subjects = new ArrayList<String>();
    if (node != null) {
      subjects.add("node/" + Request.escape(node));
    }
    if (rack != null) {
      subjects.add("rack/" + Request.escape(rack));
    }
    if (moves) {
      subjects.add("moves");
    }
    if (subjects.size() > 1 || (cancel && subjects.isEmpty())) {
      throw new IllegalArgumentException("give one of a node, --rack and --moves");
    }
    try (var client = connection.open()) {
      for (String subject : subjects) {
        String target =
            "/_cluster/hold/" + subject + (cancel ? "" : "?for=" + Request.escape(length));
        Connection.expectOk(
            client.send(Request.write(cancel ? "DELETE" : "PUT", target, new byte[0])).join());
      }
      JsonNode holds =
          Connection.expectOk(client.send(Request.read("/_cluster/hold")).join()).path("holds");
      for (JsonNode hold : holds) {
        System.out.println(
            Terminal.safe(
                "%-6s %-20s until %s"
                    .formatted(
                        hold.path("kind").asText(),
                        hold.path("name").asText(),
                        hold.path("until").asText())));
      }
      if (holds.isEmpty()) {
        System.out.println("Nothing is held.");
      }
      return 0;
    }
  }
}
