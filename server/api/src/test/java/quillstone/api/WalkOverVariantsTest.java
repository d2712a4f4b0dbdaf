package quillstone.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.api.RawClient.Reply;

/** A walk whose query stands for the closest few terms gets right pages or an error. */
class WalkOverVariantsTest {
  private static final String PHRASE =
      "{'match_phrase_prefix':{'body':{'query':'ord','max_expansions':1}}}";
  private static final String FUZZY =
      "{'fuzzy':{'body':{'value':'ordal','fuzziness':2,'max_expansions':1}}}";

  private Served served;

  @BeforeEach
  void start() throws IOException {
    served = Served.ready();
    put("b", "order");
    put("c", "order");
  }

  @AfterEach
  void stop() throws IOException {
    served.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {PHRASE, FUZZY})
  void aScrollKeepsItsMatchesThoughItsTermsDiffer(String query) throws IOException {
    Reply first = openScroll(query);
    put("a", "ordal");

    assertShows(first, "b");
    assertShows(scroll(first), "c");
  }

  @ParameterizedTest
  @ValueSource(strings = {PHRASE, FUZZY})
  void aWalkIsRefusedOnlyWhileItsTermsDiffer(String query) throws IOException {
    Reply first = walk(query, null);
    put("a", "ordal");
    assertRefused(walk(query, first));

    put("a", "ordure");
    assertShows(first, "b");
    assertShows(walk(query, first), "c");
  }

  @Test
  void aWalkUnderTheLimitTakesNewTerms() throws IOException {
    String query = "{'match_phrase_prefix':{'body':'ord'}}";
    Reply first = walk(query, null);
    put("a", "ordal");
    assertShows(walk(query, first), "c");
  }

  @Test
  void aWalkThatReachesTheLimitLaterIsRefused() throws IOException {
    String query = PHRASE.replace(":1", ":2");
    Reply first = walk(query, null);
    put("a", "ordain ordal");
    assertRefused(walk(query, first));
  }

  @ParameterizedTest
  @ValueSource(strings = {"'_doc'", "['_score','_id']"})
  void searchAfterIsRefusedOnceItsTermsDiffer(String sort) throws IOException {
    put("d", "order");
    Reply second = search(sort, ",'search_after':" + search(sort, "").at("/hits/hits/0/sort"));
    String after = ",'search_after':" + second.at("/hits/hits/0/sort");
    assertShows(second, "c");
    assertShows(search(sort, after), "d");

    put("a", "ordal");
    assertRefused(search(sort, after));
    assertShows(search(sort, ""), "a");
  }

  @Test
  void aPageWithNoDigestIsRefusedButFromIsNot() throws IOException {
    assertRefused(search("'_doc'", ",'search_after':['b']"));
    assertShows(search("'_doc'", ",'from':1"), "c");
  }

  private void put(String id, String text) throws IOException {
    served.client.call("PUT /archive/_doc/" + id, "{'body':'" + text + "'}");
  }

  private Reply search(String sort, String more) throws IOException {
    return served.client.call(
        "POST /archive/_search", "{'size':1,'sort':" + sort + ",'query':" + PHRASE + more + "}");
  }

  private Reply walk(String query, @Nullable Reply last) throws IOException {
    String after = last == null ? "" : ",'search_after':" + last.at("/hits/hits/0/sort");
    return served.client.call(
        "POST /archive/_search", "{'size':1,'sort':'_doc','query':" + query + after + "}");
  }

  private Reply openScroll(String query) throws IOException {
    return served.client.call(
        "POST /archive/_search?scroll=1m", "{'size':1,'sort':'_doc','query':" + query + "}");
  }

  private Reply scroll(Reply page) throws IOException {
    return served.client.call(
        "POST /_search/scroll", "{'scroll_id':" + page.at("/_scroll_id") + "}");
  }

  private static void assertShows(Reply page, String id) {
    assertThat(page.at("/hits/hits/0/_id").asText()).isEqualTo(id);
  }

  private static void assertRefused(Reply page) {
    assertThat(page.status()).isEqualTo(400);
    assertThat(page.at("/error/reason").asText()).contains("[max_expansions]");
  }
}
