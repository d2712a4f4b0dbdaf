package quillstone.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import quillstone.cli.text.Terminal;
import quillstone.client.Client;
import quillstone.client.Request;

/** Shows and changes the set of controllers. */
@Command(name = "controllers", description = "Shows or changes the set of controllers.")
public final class ControllersCommand {
  private static final String PATH = "/_cluster/controllers";
  private static final Duration POLL = Duration.ofMillis(250);

  @Command(name = "list", description = "Lists the controllers and the spares.")
  void list(@Mixin Connection connection) throws IOException, InterruptedException {
    try (var client = connection.open()) {
      for (JsonNode node : look(client).path("nodes")) {
        String remark =
            node.path("leader").asBoolean() ? "leads" : node.path("up").asBoolean() ? "up" : "away";
        System.out.println(
            Terminal.safe(
                "%-16s %-12s %-8s %s"
                    .formatted(
                        node.path("name").asText(),
                        node.path("rack").asText(),
                        node.path("state").asText(),
                        remark)));
      }
    }
  }

  @Command(
      name = "set",
      description =
          "Makes three or five running nodes that have the role the controllers, and returns once they are. The change goes on if this command is interrupted.")
  void set(
      @Mixin Connection connection,
      @Parameters(paramLabel = "NODE", arity = "1..*") List<String> nodes)
      throws IOException, InterruptedException {
    try (var client = connection.open()) {
      String target = PATH + "/" + Request.escape(String.join(",", nodes));
      Connection.expectOk(client.send(Request.write("PUT", target, new byte[0])).join());
      JsonNode seats = look(client);
      for (String shown = ""; !seats.path("settled").asBoolean(); seats = look(client)) {
        String now =
            "Joining: %s. Leaving: %s."
                .formatted(namesIn(seats, "joining"), namesIn(seats, "leaving"));
        if (!now.equals(shown)) {
          System.out.println(Terminal.safe(now));
          shown = now;
        }
        Thread.sleep(POLL);
      }
      if (!namesIn(seats, "voter").equals(new TreeSet<>(nodes))) {
        throw new IOException(
            "another change came in between, and the controllers are "
                + Terminal.safe(namesIn(seats, "voter").toString()));
      }
      System.out.println(
          "The controllers have changed. Give new nodes, and any with an empty folder, this setting:");
      System.out.println(
          Terminal.safe(
              inState(seats, "voter")
                  .map(node -> node.path("name").asText() + "=" + node.path("address").asText())
                  .collect(Collectors.joining(",", "controllers=", ""))));
    }
  }

  private static JsonNode look(Client client) throws IOException, InterruptedException {
    return Connection.expectOk(Patience.ask(client, PATH));
  }

  private static Set<String> namesIn(JsonNode seats, String state) {
    return new TreeSet<>(inState(seats, state).map(node -> node.path("name").asText()).toList());
  }

  private static Stream<JsonNode> inState(JsonNode seats, String state) {
    return seats
        .path("nodes")
        .valueStream()
        .filter(node -> node.path("state").asText().equals(state));
  }
}
