package quillstone.bench.opinions;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import org.junit.jupiter.api.Test;

class OpinionTest {
  private final ObjectNode file =
      JsonNodeFactory.instance.objectNode().put("id", 7).put("date_filed", "1950-01-02");

  @Test
  void markupAndPageNumbersGoAndParagraphsStay() {
    file.putObject("citation").put("case_name", "A v. B");
    file.put(
        "html",
        "<p>A<br>v.\n  B</p><p><span class=\"star-pagination\">*12</span> <i>X</i> &amp; Y</p>");

    assertThat(Opinion.of(file))
        .contains(new Opinion("scotus-7", "A v. B", "1950-01-02", "A v. B\n\nX & Y"));
  }

  @Test
  void aBlockedOrEmptyOpinionIsLeftOut() {
    assertThat(Opinion.of(file)).isEmpty();
    assertThat(Opinion.of(file.put("plain_text", "Sealed.").put("blocked", true))).isEmpty();
  }

  @Test
  void passagesEndAtParagraphsOrInALongOneAtSentencesAndLoseNoWord() {
    file.put(
        "plain_text",
        "Short.\n\n" + "word ".repeat(70) + "\n\n" + "One two three four. ".repeat(50));

    assertThat(Opinion.of(file).orElseThrow().passages())
        .extracting(passage -> passage.path("body").asText().split("\\s+", -1).length)
        .containsExactly(71, 132, 68);
  }
}
