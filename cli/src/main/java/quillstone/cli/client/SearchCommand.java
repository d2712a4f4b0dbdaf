package quillstone.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quillstone.cli.text.Terminal;

/** Prints the best hits of a query. */
@Command(
    name = "search",
    description = "Searches the collection. Exits with 3 if the answer is partial.")
public final class SearchCommand implements Callable<Integer> {
  private static final int PARTIAL = 3;

  @Mixin final Connection connection = new Connection();

  @Parameters(
      arity = "1..*",
      paramLabel = "WORDS",
      description = "A simple_query_string, such as: \"due process\" +appeal")
  List<String> words = List.of();

  @Option(names = "--size", paramLabel = "N", description = "How many hits.")
  int size = 20;

  @Option(names = "--timeout", paramLabel = "TIME", description = "The deadline of the answer.")
  String timeout = "250ms";

  @Option(names = "--json", description = "Print the server's answer as it is.")
  boolean json;

  @Override
  public Integer call() throws IOException {
    ObjectNode body =
        JsonNodeFactory.instance.objectNode().put("size", size).put("timeout", timeout);
    body.putObject("query").putObject("simple_query_string").put("query", String.join(" ", words));
    if (!json) {
      body.putArray("_source").add("title");
    }
    JsonNode answer;
    try (var client = connection.open()) {
      answer = Connection.expectOk(client.search(body.toString()).join());
    }
    if (json) {
      System.out.println(answer.toPrettyString());
    } else {
      print(answer);
    }
    JsonNode coverage = answer.path("coverage");
    if (coverage.path("partial").asBoolean()) {
      System.err.println(
          "This answer is partial. It lacks shards " + coverage.path("missing").asText() + ".");
      return PARTIAL;
    }
    return 0;
  }

  private static void print(JsonNode answer) {
    JsonNode hits = answer.path("hits").path("hits");
    for (JsonNode hit : hits) {
      System.out.printf(
          "%8.3f  %s  %s%n",
          hit.path("_score").asDouble(),
          Terminal.safe(hit.path("_id").asText()),
          Terminal.safe(hit.path("_source").path("title").asText()));
    }
    JsonNode shards = answer.path("_shards");
    System.out.printf(
        "%d hits from %d of %d shards in %d ms%n",
        hits.size(),
        shards.path("successful").asInt(),
        shards.path("total").asInt(),
        answer.path("took").asInt());
  }
}
