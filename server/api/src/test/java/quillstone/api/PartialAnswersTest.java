package quillstone.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.api.RawClient.Reply;
import quillstone.model.cluster.ShardSet;

/** With default settings, a part never passes for the whole. */
class PartialAnswersTest {
  private static final String SEARCH = "POST /archive/_search?timeout=1m";
  private static final String ALLOWING = SEARCH + "&allow_partial_search_results=true";
  private static final String PAGE = "{'size':5,'query':{'match':{'body':'order'}},'sort':%s%s}";

  @AutoClose private final Served served;
  private final RawClient client;

  PartialAnswersTest() throws IOException {
    served = Served.ready();
    client = served.client;
    var bulk = new StringBuilder();
    for (int i = 0; i < 45; i++) {
      bulk.append("{'index':{'_id':'d%d'}}\n{'body':'order','pages':%d}\n".formatted(i, i));
    }
    assertThat(client.call("POST /archive/_bulk?timeout=1m", bulk.toString()).body())
        .contains("\"errors\":false");
  }

  @Test
  void theTotalIsCountedTo10000UnlessTheRequestSaysOtherwise() throws IOException {
    assertThat(client.call(SEARCH, "{'size':10}").at("/hits/total").toString())
        .isEqualTo("{\"value\":45,\"relation\":\"eq\"}");
    assertThat(served.collection.lastSearch.countUpTo()).isEqualTo(10_000);

    client.call(SEARCH, "{'track_total_hits':false}");
    assertThat(served.collection.lastSearch.ranksOnly()).isTrue();
  }

  @Test
  void anAnswerOfNoShardIsAnErrorUnlessTheRequestAllowsIt() throws IOException {
    served.collection.missing = ShardSet.range(0, 8);

    Reply refused = client.call(SEARCH, "{}");
    assertThat(refused.status()).isEqualTo(503);
    assertThat(refused.reason()).contains("no shard");
    assertThat(refused.at("/coverage/missing").asText()).isEqualTo("0-7");
    assertThat(client.call(ALLOWING, "{}").status()).isEqualTo(200);
    Reply many =
        client.call(
            "POST /_msearch?timeout=1m", "{}\n{}\n{'allow_partial_search_results':true}\n{}\n");
    assertThat(many.at("/responses").findValuesAsText("status")).containsExactly("503", "200");
  }

  @Test
  void inOverloadItIsA429SinceStockClientsResendA503() throws IOException {
    served.collection.missing = ShardSet.range(0, 8);
    served.collection.refusing = true;

    Reply refused = client.call(SEARCH, "{}");

    assertThat(refused.status()).isEqualTo(429);
    assertThat(refused.at("/coverage/missing").asText()).isEqualTo("0-7");
  }

  @Test
  void soItIsWhenTheCoordinatorItselfIsBehind() throws IOException {
    served.collection.forcedAnswer = new CompletableFuture<>();

    Reply refused =
        served.callAndWait("POST /_search", "{'timeout':'50ms'}", Duration.ofMillis(50));

    assertThat(refused.status()).isEqualTo(429);
    assertThat(refused.at("/coverage/missing").asText()).isEqualTo("0-7");
  }

  @ParameterizedTest
  @ValueSource(strings = {"['pages']", "['_score','_id']"})
  void aPartialPageAfterAnotherIsAnError(String sort) throws IOException {
    String next = after(sort, client.call(SEARCH, PAGE.formatted(sort, "")));
    served.collection.missing = ShardSet.of(4);

    Reply refused = client.call(SEARCH, next);
    assertThat(refused.status()).isEqualTo(503);
    assertThat(refused.at("/coverage/missing").asText()).isEqualTo("4");
    assertThat(client.call(ALLOWING, next).at("/hits/hits")).hasSize(5);
  }

  @ParameterizedTest
  @ValueSource(strings = {"['pages']", "['_score','_id']"})
  void noWalkGoesOnFromAPartialPageUnawares(String sort) throws IOException {
    served.collection.missing = ShardSet.of(4);
    Reply first = client.call(SEARCH, PAGE.formatted(sort, ""));
    assertThat(first.status()).isEqualTo(200);
    served.collection.missing = ShardSet.EMPTY;

    Reply refused = client.call(SEARCH, after(sort, first));
    assertThat(refused.status()).isEqualTo(400);
    assertThat(refused.reason()).contains("from a partial page");
    assertThat(client.call(ALLOWING, after(sort, first)).at("/hits/hits")).hasSize(5);
    assertThat(served.collection.lastSearch.statistics() != null)
        .isEqualTo(sort.contains("_score"));
  }

  @Test
  void aPartialFirstPageWithNoHitDoesNotEndAWalk() throws IOException {
    String id = client.call(SEARCH, "{}").at("/hits/hits/0/_id").asText();
    served.collection.missing = ShardSet.of(served.collection.stored(id).key().shard());
    String search = "{'query':{'ids':{'values':['" + id + "']}},'sort':%s}";

    assertThat(client.call(SEARCH, search.formatted("['pages','_id']")).status()).isEqualTo(503);
    assertThat(client.call(SEARCH, search.formatted("['pages']")).status()).isEqualTo(200);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "|{'size':100}|200",
        "|{'size':1000}|8325",
        "?size=1000|{}|8325",
        "|{'size':10000}|22725",
        "|{'size':1000,'timeout':'2s'}|1800",
        "?timeout=2s|{'size':1000}|1800"
      })
  void aLargePageHasMoreTimeUnlessItNamesItsOwn(String url, String body, int shardMillis)
      throws IOException {
    client.call(SEARCH, "{}");
    long before = System.nanoTime();
    client.call("POST /_search" + (url == null ? "" : url), body);

    served.assertShardsGot(Duration.ofMillis(shardMillis), before);
  }

  private static String after(String sort, Reply page) {
    JsonNode last = page.at("/hits/hits/4/sort");
    return PAGE.formatted(sort, ",'search_after':" + last);
  }
}
