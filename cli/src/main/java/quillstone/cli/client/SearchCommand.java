package quillstone.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.IModelTransformer;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quillstone.cli.text.Terminal;

/** Prints the best hits of a query. */
@Command(
    name = "search",
    modelTransformer = SearchCommand.MinusWords.class,
    description = "Searches the collection. Exits with 3 if the answer is partial.")
public final class SearchCommand implements Callable<Integer> {
  private static final int PARTIAL = 3;

  private static final Pattern PHRASE = Pattern.compile("[\"“„][^\"“”]*+[\"“”]");

  /** A phrase, or an operator that is spelled as a word. */
  private static final Pattern OPERATOR = Pattern.compile(PHRASE + "|(?<!\\S)(AND|OR|NOT) +");

  /** A field's name before a value, which neither a URL nor a title with a colon has. */
  private static final Pattern FIELD =
      Pattern.compile("(?<![^\\s(+-])[\\p{L}_][\\p{L}\\p{N}_.-]*:[^\\s/]");

  /** Lets {@code -word} stand among the words. */
  static final class MinusWords implements IModelTransformer {
    @Override
    public CommandSpec transform(CommandSpec spec) {
      spec.parser().unmatchedOptionsArePositionalParams(true);
      return spec;
    }
  }

  @Mixin final Connection connection = new Connection();

  @Parameters(
      arity = "1..*",
      paramLabel = "WORDS",
      description =
          "What every hit must have, in any field. Takes \"a phrase\", -word, field:word, prefix*, a OR b and parentheses.")
  List<String> words = List.of();

  @Option(names = "--size", paramLabel = "N", description = "How many hits.")
  int size = 20;

  @Option(
      names = "--timeout",
      paramLabel = "TIME",
      description = "The deadline of the answer, if not the cluster's own.")
  @Nullable String timeout;

  @Option(names = "--json", description = "Print the server's answer as it is.")
  boolean json;

  @Override
  public Integer call() throws IOException {
    ObjectNode body = JsonNodeFactory.instance.objectNode().put("size", size);
    if (timeout != null) {
      body.put("timeout", timeout);
    }
    String text = text();
    // The simple syntax forgives any punctuation, but would search for a field's name as a word.
    boolean namesField = FIELD.matcher(PHRASE.matcher(text).replaceAll("\"\"")).find();
    body.putObject("query")
        .putObject(namesField ? "query_string" : "simple_query_string")
        .put("query", namesField ? text : withOperatorsAsSigns(text))
        .put("default_operator", "and")
        .put("words_in_any_field", true);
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

  private String text() {
    for (String word : words) {
      if (word.matches("--\\p{Alpha}\\S*")) {
        throw new IllegalArgumentException("there is no option " + Terminal.safe(word));
      }
    }
    return String.join(" ", words);
  }

  private static String withOperatorsAsSigns(String text) {
    return OPERATOR
        .matcher(text)
        .replaceAll(
            found ->
                switch (found.group(1)) {
                  case null -> "$0";
                  case "AND" -> "+ ";
                  case "OR" -> "| ";
                  default -> "-";
                });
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
