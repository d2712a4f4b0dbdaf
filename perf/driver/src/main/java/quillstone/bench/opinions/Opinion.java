package quillstone.bench.opinions;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jsoup.Jsoup;
import org.jsoup.nodes.Element;
import quillstone.bench.workload.Passages;

/**
 * A court's opinion as plain text.
 *
 * @param published YYYY-MM-DD, or empty
 */
public record Opinion(String id, String title, String published, String body) {
  private static final String PAGE_AND_PARAGRAPH_NUMBERS = "span.star-pagination, span.num";
  private static final String BLOCKS = "p, div, center, blockquote, h1, h2, h3, h4, li, tr";
  private static final String PARAGRAPH_SEPARATOR = "\u2029";
  private static final Pattern SPACE = Pattern.compile("[\\s\\h\\p{Cntrl}]+");

  /** Reads one of CourtListener's files. Empty if it has no text, or is marked as blocked. */
  public static Optional<Opinion> of(JsonNode file) {
    List<String> paragraphs =
        paragraphsOf(file)
            .map(paragraph -> SPACE.matcher(paragraph).replaceAll(" ").strip())
            .filter(paragraph -> !paragraph.isEmpty())
            .toList();
    if (file.path("blocked").asBoolean() || paragraphs.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        new Opinion(
            "scotus-" + file.path("id").asText(),
            file.path("citation").path("case_name").asText(""),
            file.path("date_filed").asText(""),
            String.join("\n\n", paragraphs)));
  }

  public ObjectNode whole() {
    return document(id, body);
  }

  /** One document for each passage, all with the opinion's title and date. */
  public List<ObjectNode> passages() {
    List<String> texts = Passages.cut(body);
    return IntStream.range(0, texts.size())
        .mapToObj(i -> document(id + "-" + (i + 1), texts.get(i)))
        .toList();
  }

  private ObjectNode document(String documentId, String text) {
    ObjectNode json = JsonNodeFactory.instance.objectNode().put("id", documentId);
    json.put("title", title).put("body", text).put("kind", "filing").put("source", "scotus");
    return published.isEmpty() ? json : json.put("published", published);
  }

  private static Stream<String> paragraphsOf(JsonNode file) {
    return Stream.of("html_lawbox", "html")
        .map(field -> file.path(field).asText(""))
        .filter(html -> !html.isBlank())
        .findFirst()
        .map(Opinion::paragraphsOfHtml)
        .orElseGet(() -> Arrays.stream(file.path("plain_text").asText("").split("\\n\\s*\\n")));
  }

  private static Stream<String> paragraphsOfHtml(String html) {
    Element body = Jsoup.parseBodyFragment(html).body();
    body.select(PAGE_AND_PARAGRAPH_NUMBERS).remove();
    body.select(BLOCKS)
        .forEach(block -> block.prependText(PARAGRAPH_SEPARATOR).appendText(PARAGRAPH_SEPARATOR));
    return Arrays.stream(body.wholeText().split(PARAGRAPH_SEPARATOR));
  }
}
