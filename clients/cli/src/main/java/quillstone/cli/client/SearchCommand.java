package quillstone.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Stack;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.IModelTransformer;
import picocli.CommandLine.IParameterConsumer;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quillstone.cli.text.Terminal;
import quillstone.client.Request;
import quillstone.client.Response;

/** Prints the best hits of a query. */
@Command(
    name = "search",
    modelTransformer = SearchCommand.MinusWords.class,
    description = "Searches the collection. Exits with 3 if the answer is partial.")
public final class SearchCommand implements Callable<Integer> {
  private static final int PARTIAL = 3;
  private static final int UNAVAILABLE = 503;

  /** Lets {@code -word} stand among the words, even {@code -V}. */
  static final class MinusWords implements IModelTransformer {
    @Override
    public CommandSpec transform(CommandSpec spec) {
      spec.parser().unmatchedOptionsArePositionalParams(true);
      spec.remove(spec.findOption("-V"));
      spec.addOption(
          OptionSpec.builder("--version")
              .versionHelp(true)
              .description("Print version information and exit.")
              .build());
      return spec;
    }
  }

  /**
   * Takes one word at a time. Picocli's own loop would stop at {@code -habeas}, as at {@code -h}.
   */
  static final class OneWord implements IParameterConsumer {
    @Override
    @SuppressWarnings("JdkObsolete") // Picocli's interface has a Stack.
    public void consumeParameters(Stack<String> arguments, ArgSpec words, CommandSpec command) {
      words.<List<String>>getValue().add(arguments.pop());
    }
  }

  @Mixin final Connection connection = new Connection();

  @Parameters(
      arity = "1..*",
      paramLabel = "WORDS",
      parameterConsumer = OneWord.class,
      showDefaultValue = Visibility.NEVER,
      description =
          "What every hit must have, in any field. Takes \"a phrase\", -word, field:word, prefix*, a OR b and parentheses.")
  List<String> words = new ArrayList<>();

  @Option(names = "--size", paramLabel = "N", description = "How many hits.")
  int size = 20;

  @Option(
      names = "--timeout",
      paramLabel = "TIME",
      description = "The deadline of the answer, if not the cluster's own.")
  @Nullable String timeout;

  @Option(
      names = "--connectors",
      description = "Read /5, /s, neglig! and the other connectors of legal research.")
  boolean connectors;

  @Option(names = "--json", description = "Print the server's answer as it is.")
  boolean json;

  @Override
  public Integer call() throws IOException {
    ObjectNode body = JsonNodeFactory.instance.objectNode().put("size", size);
    if (timeout != null) {
      body.put("timeout", timeout);
    }
    body.putObject("query")
        .putObject("search_box")
        .put("query", text())
        .put("connectors", connectors);
    if (!json) {
      body.putArray("_source").add("title");
    }
    Response response;
    try (var client = connection.open()) {
      String target = client.collectionPath() + "/_search?pretty=" + json;
      response = client.send(Request.read(target, body.toString().getBytes(UTF_8))).join();
    }
    if (response.status() == UNAVAILABLE && response.hasCoverage()) {
      System.err.println(Connection.reason(response));
      return PARTIAL;
    }
    JsonNode answer = Connection.expectOk(response);
    if (json) {
      System.out.println(response.text().stripTrailing());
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

  private String text() {
    for (String word : words) {
      if (word.matches("--\\p{Alpha}\\S*")) {
        throw new IllegalArgumentException("there is no option " + Terminal.safe(word));
      }
    }
    return String.join(" ", words);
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
    JsonNode total = answer.path("hits").path("total");
    String atLeast = total.path("relation").asText().equals("eq") ? "" : "at least ";
    long matches = total.path("value").asLong();
    System.out.printf(
        "%d%s hits from %d of %d shards in %d ms%n",
        hits.size(),
        matches > hits.size() ? " of " + atLeast + matches : "",
        shards.path("successful").asInt(),
        shards.path("total").asInt(),
        answer.path("took").asInt());
  }
}
