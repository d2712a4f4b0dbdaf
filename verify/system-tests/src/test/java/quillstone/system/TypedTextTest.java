package quillstone.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quillstone.system.harness.Http;
import quillstone.system.harness.RunningCluster;

/** The default fields find typeset text as people type it, and typed text as it was typeset. */
class TypedTextTest {
  private static final String TYPESET =
      "The \uFB01fth Cir\u00AD\ncuit on O’Connor and a CAFE\u0301";
  private static final String TYPED = "The fifth Circuit on O'Connor and a cafe";

  private static RunningCluster cluster;
  private static Http api;

  @BeforeAll
  static void start(@TempDir Path folder) {
    cluster = new RunningCluster(folder, 3, 2, "--heap", "512m");
    api = cluster.http("n1");
    assertThat(api.put("typeset", TYPESET).status()).isEqualTo(201);
    assertThat(api.put("typed", TYPED).status()).isEqualTo(201);
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '%',
      textBlock =
          """
          {"match":{"body":"Café"}} => cafe
          {"match_phrase":{"body":"fifth circuit"}} => fifth circuit
          {"match_phrase":{"body":"on O´Connor and"}} => on o'connor and
          {"term":{"body":"café"}} => cafe
          {"terms":{"body":["café","\uFB01fth"]}} => fifth cafe
          {"prefix":{"body":"O’Con"}} => o'connor
          {"wildcard":{"body":"\uFB01?th"}} => fifth
          {"range":{"body":{"gte":"CAFÉ","lte":"café"}}} => cafe
          {"query_string":{"query":"Cir\u00ADc* CÁF?"}} => circuit cafe
          {"simple_query_string":{"query":"OʼCon*"}} => o'connor
          {"search_box":{"query":"O`Con* “\uFB01fth circuit”"}} => fifth circuit o'connor
          """)
  void everyKindOfQueryFindsAndMarksBothSpellings(String query, String words) {
    String highlight = "{\"fields\":{\"body\":{}},\"pre_tags\":[\"[\"],\"post_tags\":[\"]\"]}";
    var reply =
        api.post(
            "/archive/_search?timeout=20s&sort=_id",
            "{\"query\":" + query + ",\"highlight\":" + highlight + "}");

    assertThat(reply.hits())
        .extracting(hit -> hit.at("/highlight/body/0").asText())
        .containsExactly(marked(TYPED, words), marked(TYPESET, words));
  }

  @Test
  void aCompactDateIsFoundOnItsDay() {
    api.send("PUT", "/archive/_doc/issue?timeout=20s", "{\"published\":19200105}");

    assertThat(api.get("/archive/_search?timeout=20s&q=published:1920-01-05").ids())
        .containsExactly("issue");
    assertThat(api.get("/archive/_search?timeout=20s&q=published:19200105").ids())
        .containsExactly("issue");
  }

  private static String marked(String text, String words) {
    String[] typed = "the fifth circuit on o'connor and a cafe".split(" ", -1);
    String[] shown = text.split(" ", -1);
    for (int i = 0; i < shown.length; i++) {
      if ((" " + words + " ").contains(" " + typed[i] + " ")) {
        shown[i] = "[" + shown[i] + "]";
      }
    }
    return String.join(" ", shown);
  }
}
