package quillstone.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.system.harness.Http;
import quillstone.system.harness.RunningCluster;

/** {@code more_like_this} on a real cluster. OpenSearchComparisonTest checks its scores. */
class MoreLikeThisTest {
  private static final List<String> TEXTS =
      List.of(
          "dredge dredge dredge harbour harbour contract",
          "dredge harbour",
          "harbour storm",
          "harbour contract",
          "flood");
  private static final String LIKE_FIRST = "'like':{'_id':'d0'}";

  private static RunningCluster cluster;

  @BeforeAll
  static void start(@TempDir Path folder) {
    cluster = new RunningCluster(folder, 3, 2, "--heap", "512m");
    create("cases");
    create("news");
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '`',
      textBlock =
          """
          'like':{'_id':'d0'} => d1 d2 d3
          'like':{'_id':'d0'},'include':true => d0 d1 d2 d3
          'like':{'_id':'d0'},'max_query_terms':1 => d1
          'like':{'_id':'d0'},'min_term_freq':3 => d1
          'like':{'_id':'d0'},'max_doc_freq':3 => d1
          'like':{'_id':'d0'},'min_term_freq':1,'minimum_should_match':'70%' => d1 d3
          'like':{'_id':'d0'},'unlike':{'_id':'d2'} => d1
          'like':{'_id':'d0'},'stop_words':['harbour'] => d1
          'like':{'_id':'d0','_index':'news'},'max_word_length':6 => d1
          'like':[{'_id':'d1'},{'_id':'d2'}] => d0 d3
          'like':{'_id':'absent'} => ``
          'like':'Storm, storm and flood' => d2
          'like':['flood','flood',{'_id':'d0'}],'unlike':'harbour' => d1 d4
          """)
  void itFindsTheDocumentsThatHaveTheTellingWords(String options, String expected) {
    assertThat(String.join(" ", ids("cases", options))).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '`',
      textBlock =
          """
          'like':[] => [like]
          'like':[null] => [like]
          'like':{'doc':{}} => [doc]
          'like':{'_id':'d0','_index':'cases,news'} => one index
          'like':'a','max_query_terms':0 => [max_query_terms]
          'like':'a','minimum_should_match':'most' => [minimum_should_match]
          """)
  void aBadOptionIsNamed(String options, String named) {
    assertRefused(search("cases", query(options)), named);
  }

  @Test
  void tooManyDocumentsOrTermsAreRefused() {
    assertRefused(search("cases", query("'like':[" + many("{'_id':'%d'}", 257) + "]")), "256");
    create("long");
    put("long", "d0", many("dredge w%d ", 12_799));
    assertThat(ids("long", LIKE_FIRST + ",'min_term_freq':1,'max_query_terms':1"))
        .containsExactly("d1");
    put("long", "d0", many("dredge w%d ", 12_800));
    assertRefused(search("long", query(LIKE_FIRST + ",'min_term_freq':1")), "12800");
  }

  @Test
  void aWordCountsAsSoonAsEnoughDocumentsHoldIt() {
    create("growing");
    String byDefault = "'query':{'more_like_this':{" + LIKE_FIRST + "}}";
    assertThat(ok(search("growing", byDefault)).ids()).isEmpty();
    put("growing", "d5", "harbour");
    assertThat(ok(search("growing", byDefault)).ids()).containsExactly("d5", "d1", "d2", "d3");
  }

  @Test
  void aFilterOrATakedownHidesTheLikedDocument() {
    create("sealed");
    ok(send("PUT /sealed/_alias/open", "{'filter':{'ids':{'values':['d1','d2','d3']}}}"));

    assertThat(ids("sealed", LIKE_FIRST)).hasSize(3);
    assertThat(ids("open", LIKE_FIRST)).isEmpty();
    assertThat(ids("cases", "'like':{'_id':'d0','_index':'open'}")).isEmpty();
    assertThat(ids("cases,open", LIKE_FIRST)).hasSize(3);
    assertThat(ids("cases,sealed", LIKE_FIRST)).hasSize(6);

    ok(send("POST /sealed/_takedown/d0", ""));
    assertThat(ids("sealed", LIKE_FIRST)).isEmpty();
  }

  @Test
  void itServesCountsFiltersAndSeveralSearches() {
    String query = query(LIKE_FIRST);
    assertThat(ok(send("POST /cases/_count", "{" + query + "}")).json().path("count").asInt())
        .isEqualTo(3);
    assertThat(ok(search("cases", query.replace("'query'", "'post_filter'"))).ids()).hasSize(3);
    var answers = ok(send("POST /cases/_msearch", ("{}\n{" + query + "}\n").repeat(2))).json();
    assertThat(answers.at("/responses/1/hits/total/value").asInt()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"_doc", "_score"})
  void aScrollGoesOnThoughItsTermsChange(String order) {
    String index = "walked" + order;
    create(index);
    String body = "{'size':1,'sort':'" + order + "'," + query(LIKE_FIRST) + "}";
    List<String> whole =
        ok(send("POST /" + index + "/_search?timeout=30s", body.replace("'size':1", "'size':9")))
            .ids();
    Http.Reply page = ok(send("POST /" + index + "/_search?scroll=1m&timeout=30s", body));
    var seen = new ArrayList<>(page.ids());
    put(index, "d9", "flood");
    page = ok(next(page));
    seen.addAll(page.ids());
    assertThat(seen).containsExactly("d1", "d2");

    put(index, "d0", "storm storm");
    do {
      page = ok(next(page));
    } while (seen.addAll(page.ids()));
    assertThat(seen).isEqualTo(whole);
  }

  private static Http.Reply next(Http.Reply page) {
    return send("POST /_search/scroll?", "{'scroll_id':" + page.json().get("_scroll_id") + "}");
  }

  private static String many(String pattern, int count) {
    return IntStream.range(0, count).mapToObj(pattern::formatted).collect(Collectors.joining(","));
  }

  private static void create(String index) {
    ok(send("PUT /" + index, "{'settings':{'number_of_shards':3}}"));
    for (int i = 0; i < TEXTS.size(); i++) {
      put(index, "d" + i, TEXTS.get(i));
    }
  }

  private static void put(String index, String id, String text) {
    ok(send("PUT /" + index + "/_doc/" + id, "{'body':'" + text + "'}"));
  }

  private static String query(String options) {
    return "'query':{'more_like_this':{'fields':['body'],'min_doc_freq':1," + options + "}}";
  }

  private static List<String> ids(String index, String options) {
    return ok(search(index, query(options))).ids().stream().sorted().toList();
  }

  private static Http.Reply search(String index, String fields) {
    return send("POST /" + index + "/_search", "{" + fields + "}");
  }

  private static Http.Reply send(String line, String body) {
    String[] parts = (line.contains("?") ? line : line + "?timeout=30s").split(" ", 2);
    return cluster.http("n1").send(parts[0], parts[1], body.replace('\'', '"'));
  }

  private static Http.Reply ok(Http.Reply reply) {
    assertThat(reply.status()).as(reply.text()).isIn(200, 201);
    return reply;
  }

  private static void assertRefused(Http.Reply reply, String reason) {
    assertThat(reply.status()).as(reply.text()).isEqualTo(400);
    assertThat(reply.text()).contains(reason);
  }
}
