package quillstone.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.api.RawClient.Reply;
import quillstone.http.Access;
import quillstone.http.Caller;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Key;
import quillstone.model.search.Answer;
import quillstone.model.search.Coverage;
import quillstone.model.search.Finding;
import quillstone.model.search.Query;

/** Scrolls, points in time, slices and {@code fields}. */
class ExportTest {
  private static final List<String> IDS = IntStream.range(10, 55).mapToObj(i -> "d" + i).toList();
  private static final String SEARCH = "POST /archive/_search?timeout=1m";
  private static final String OPEN = SEARCH + "&scroll=1m";
  private static final String OPEN_BRIEFLY = "POST /archive/_search?timeout=10s&scroll=1m";

  @AutoClose private final Served served;
  private final RawClient client;

  ExportTest() throws IOException {
    served = Served.ready();
    client = served.client;
    for (int i = 0; i < IDS.size(); i++) {
      String pages = i % 5 == 0 ? "null" : "" + i % 3;
      put(IDS.get(i), "{'body':'%s','pages':%s}".formatted("order ".repeat(1 + i % 4), pages));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'query':{'match_all':{}}",
        "'sort':'_doc'",
        "'sort':[{'_doc':'desc'}]",
        "'sort':['pages']",
        "'sort':[{'pages':'desc'},'_score'],'query':{'match':{'body':'order'}}",
        "'query':{'match':{'body':{'query':'odrer','fuzziness':2}}}",
        "'query':{'match':{'body':'order'}}"
      })
  void aScrollShowsEveryHitOnceInTheSearchsOrderThoughManyTie(String options) throws IOException {
    Reply whole = ok(client.call(SEARCH, "{'size':100," + options + "}"));
    var walked = new ArrayList<String>();
    Reply page = ok(client.call(OPEN, "{'size':7," + options + "}"));
    for (; walked.addAll(ids(page)); page = ok(next(page))) {
      assertThat(page.at("/hits/total").toString()).isEqualTo("{\"value\":45,\"relation\":\"eq\"}");
      assertThat(page.at("/hits/hits/0/sort").isArray()).isEqualTo(options.contains("sort"));
      // It moves every score.
      put("a" + walked.size(), "{'body':'unrelated'}");
      if (!options.contains("body")) {
        client.call("DELETE /archive/_doc/a" + walked.size());
      }
    }

    assertThat(walked).hasSize(45).isEqualTo(ids(whole));
    assertThat(ids(ok(next(page)))).as("past the end").isEmpty();
  }

  @Test
  void inDocOrderNoEditSkipsOrRepeatsAndNothingRemovedIsShown() throws IOException {
    var random = new Random(1);
    var walked = new ArrayList<String>();
    Reply page = ok(client.call(OPEN, "{'size':4,'sort':'_doc'}"));
    client.call("POST /archive/_takedown/d20");
    client.call("DELETE /archive/_doc/d21");
    for (int edit = 0; walked.addAll(ids(page)); edit++) {
      put(IDS.get(12 + random.nextInt(33)), "{'body':'edited'}");
      put("d54", "{'pages':" + edit + "}");
      page = ok(next(page));
      if (ids(page).contains("d54")) {
        assertThat(page.at("/hits/hits").findValuesAsText("pages")).endsWith("" + edit);
      }
    }

    assertThat(walked).isEqualTo(IDS.stream().filter(id -> !id.matches("d2[01]")).toList());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5, 7, 44, 45, 46})
  void aClientThatStopsAtTheFirstTotalHasEveryDocumentThatWasThere(int size) throws IOException {
    Reply page = ok(client.call(OPEN, "{'size':" + size + "}"));
    var walked = new ArrayList<>(ids(page));
    while (walked.size() < page.at("/hits/total/value").asInt()) {
      assertThat(ids(page)).hasSize(size);
      put("d53-" + walked.size(), "{}");
      put("d54", "{'body':'edited'}");
      page = ok(next(page));
      walked.addAll(ids(page));
    }

    assertThat(walked).containsAll(IDS).doesNotHaveDuplicates();
    assertThat(ids(ok(next(page)))).isEmpty();
  }

  @Test
  void soHasOneThoughMoreAreAddedThanAPageCanHold() throws IOException {
    Reply first = ok(client.call(OPEN, "{'size':40}"));
    for (int i = 0; i < 40; i++) {
      put("d53-" + i, "{}");
    }
    served.collection.mostHits = 40;

    Reply last = next(first);

    assertThat(ids(ok(last))).isEqualTo(IDS.subList(40, 45));
  }

  @Test
  void aScrollWhoseListCannotBeStoredIsRefused() throws IOException {
    served.lists.away = true;
    for (String options :
        List.of(
            "'sort':'_doc'",
            "'query':{'match_all':{}}",
            "'sort':'pages'",
            "'sort':'pages','track_total_hits':false",
            "'sort':'_doc','query':{'match':{'body':'order'}}",
            "'sort':'_doc','post_filter':{'exists':{'field':'pages'}}")) {
      assertThat(client.call(OPEN, "{'size':4," + options + "}").status()).isEqualTo(503);
    }
    assertThat(ok(client.call(OPEN, "{'size':45,'sort':'pages'}")).at("/hits/total/value").asInt())
        .as("one page needs no list")
        .isEqualTo(45);
  }

  @ParameterizedTest
  @ValueSource(strings = {"_doc", "pages"})
  void howeverManyMatchItGivesOneThatIsEditedOutOfItsQuery(String sort) throws IOException {
    var many = new Finding.Ranked(List.of(), 300_000_000, true, List.of());
    var count = new Answer.Found(many, new Coverage(8, ShardSet.range(0, 8)));
    served.collection.onSearch =
        search ->
            served.collection.forcedAnswer =
                search.countUpTo() == 0 ? null : CompletableFuture.completedFuture(count);
    String body = "{'size':7,'sort':'%s','query':{'match':{'body':'order'}}}".formatted(sort);

    Reply page = ok(client.call(OPEN, body));
    put("d50", "{'body':'other'}");
    var walked = new ArrayList<String>();
    while (walked.addAll(ids(page))) {
      page = ok(next(page));
    }

    assertThat(walked).containsExactlyInAnyOrderElementsOf(IDS);
    assertThat(ok(client.call(OPEN, "{'sort':'_doc'}")).at("/hits/total").isMissingNode()).isTrue();
  }

  @Test
  void soDoesOneThatOpensWithoutAShard() throws IOException {
    served.collection.missing = ShardSet.of(4);
    String body = "{'size':1,'sort':'_doc','query':{'match':{'body':'order'}}}";
    Reply page = ok(client.call(OPEN + "&allow_partial_search_results=true", body));
    assertThat(page.at("/coverage/missing").asText()).isEqualTo("4");
    assertThat(page.at("/hits/total/relation").asText()).isEqualTo("gte");
    for (String id : IDS) {
      put(id, "{'body':'other'}");
    }
    var walked = new ArrayList<String>();
    while (walked.addAll(ids(page))) {
      page = ok(next(page));
    }

    assertThat(walked).isEqualTo(IDS.stream().filter(id -> Key.of(id, 8).shard() != 4).toList());
  }

  @ParameterizedTest
  @CsvSource({"'',5,200", "&timeout=9s,5,429", "'',10,429"})
  void listingThatMakesProgressOutlastsOnlyTheDefaultTimeout(
      String timeout, int secondsEach, int status) throws IOException {
    // The first search counts, the second lists, and the third fetches the page.
    served.collection.onSearch =
        search -> {
          if (search.countUpTo() == 0) {
            served.clock.advance(Duration.ofSeconds(secondsEach));
          }
        };

    Reply first =
        client.call("POST /archive/_search?scroll=1m" + timeout, "{'size':7,'sort':'pages'}");

    assertThat(first.status()).as(first.body()).isEqualTo(status);
    assertThat(first.at("/hits/total/value").asInt()).isEqualTo(status == 200 ? 45 : 0);
  }

  @Test
  void aLargeScrollThatIsNotListedInTimeIsRefused() throws IOException {
    var many = new Finding.Ranked(List.of(), 200_000, true, List.of());
    var count = new Answer.Found(many, new Coverage(8, ShardSet.range(0, 8)));
    served.collection.onSearch =
        search ->
            served.collection.forcedAnswer =
                CompletableFuture.completedFuture(
                    search.countUpTo() == 0 ? new Answer.Overloaded("busy") : count);

    assertThat(client.call(OPEN, "{'size':7,'sort':'_doc'}").status()).isEqualTo(429);
  }

  @Test
  void aSlowPageIsStillFilledUp() throws IOException {
    Reply first = ok(client.call(OPEN_BRIEFLY, "{'size':7,'sort':'_doc'}"));
    ok(client.call("DELETE /archive/_doc/" + IDS.get(8)));
    served.collection.onSearch =
        _ -> {
          served.clock.advance(Duration.ofSeconds(6));
          served.collection.onSearch = _ -> {};
        };

    assertThat(ids(ok(next(first)))).hasSize(7).endsWith(IDS.get(14));
  }

  @Test
  void aFirstIdMayBeSentAgainIfItsPageCouldNotBeWritten() throws IOException {
    for (int i = 0; i < 14; i++) {
      put(IDS.get(i), "{'body':'" + "order ".repeat(20_000) + "'}");
    }
    Reply first = ok(client.call(OPEN_BRIEFLY, "{'size':7,'sort':'_doc'}"));
    served.afterSpendingToken = () -> served.clock.advance(Duration.ofSeconds(11));
    assertThat(next(first).status()).isEqualTo(429);
    served.afterSpendingToken = () -> {};

    assertThat(ids(ok(next(first)))).isEqualTo(IDS.subList(7, 14));
    assertThat(next(first).status()).isEqualTo(400);
  }

  @Test
  void aPageIsAnErrorWhileItsListIsAwayAndOnceThatIsCleared() throws IOException {
    Reply first = ok(client.call(OPEN, "{'size':7}"));
    served.lists.away = true;
    assertThat(next(first).status()).isEqualTo(503);
    served.lists.away = false;
    Reply second = ok(next(first));
    ok(client.call("DELETE /_search/scroll/" + second.at("/_scroll_id").asText()));

    assertThat(ids(second)).isEqualTo(IDS.subList(7, 14));
    assertThat(next(second).status()).isEqualTo(404);
  }

  @Test
  void aListedScrollThatTakesPartialPagesGoesOnWithoutAShard() throws IOException {
    Reply page = ok(client.call(OPEN + "&allow_partial_search_results=true", "{'size':1}"));
    served.collection.missing = ShardSet.of(4);
    var walked = new ArrayList<String>();
    for (page = ok(next(page)); walked.addAll(ids(page)); page = ok(next(page))) {
      assertThat(page.at("/coverage/missing").asText()).isEqualTo("4");
    }
    assertThat(walked)
        .isEqualTo(IDS.stream().skip(1).filter(id -> Key.of(id, 8).shard() != 4).toList());
  }

  @Test
  void aClientThatKeepsSendingItsFirstIdGetsAnErrorButALaterIdMayBeSentAgain() throws IOException {
    Reply first = ok(client.call(OPEN, "{'size':7}"));
    Reply second = ok(next(first));

    assertThat(next(first).reason()).contains("[_scroll_id] of the latest page");
    assertThat(ids(ok(next(second)))).isEqualTo(IDS.subList(14, 21));
    String inUrl = "GET /_search/scroll/" + second.at("/_scroll_id").asText() + "?scroll=1m";
    assertThat(ids(ok(client.call(inUrl)))).isEqualTo(IDS.subList(14, 21));
  }

  @Test
  void aPartialPageIsAnErrorAndMayBeAskedForAgain() throws IOException {
    Reply first = ok(client.call(OPEN, "{'size':7}"));
    served.collection.missing = ShardSet.of(4);

    assertThat(client.call(OPEN, "{}").status()).isEqualTo(503);
    assertThat(client.call(SEARCH, "{'sort':'_doc'}").status()).isEqualTo(503);
    assertThat(client.call("POST /_search", "{" + pit() + "}").status()).isEqualTo(503);
    assertThat(next(first).at("/coverage/missing").asText()).isEqualTo("4");
    Reply allowed = ok(client.call(OPEN + "&allow_partial_search_results=true", "{'size':7}"));
    assertThat(ids(ok(next(allowed)))).hasSize(7);
    served.collection.missing = ShardSet.EMPTY;
    assertThat(ids(ok(next(first)))).isEqualTo(IDS.subList(7, 14));
  }

  @Test
  void laterPagesCountNothingAndKeepTheMeaningOfNow() throws IOException {
    String body =
        "{'size':1,'aggs':{'p':{'terms':{'field':'pages'}}},"
            + "'query':{'bool':{'must_not':{'range':{'published':{'gte':'now'}}}}}}";
    Reply first = ok(client.call(OPEN, body));
    Reply second = ok(next(first));
    Query opened = served.collection.lastSearch.query();
    for (long now = System.currentTimeMillis(); System.currentTimeMillis() == now; ) {
      Thread.onSpinWait();
    }
    ok(next(second));

    assertThat(first.at("/aggregations/p/buckets")).hasSize(3);
    assertThat(second.at("/aggregations").isMissingNode()).isTrue();
    assertThat(served.collection.lastSearch.countUpTo()).isZero();
    assertThat(((Query.Bool) served.collection.lastSearch.query()).must())
        .isEqualTo(((Query.Bool) opened).must());
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 11})
  void slicesShareOutEveryHit(int count) throws IOException {
    var walked = new ArrayList<String>();
    for (int id = 0; id < count; id++) {
      String slice = "{'size':4,'slice':{'id':%d,'max':%d}}".formatted(id, count);
      for (Reply page = ok(client.call(OPEN, slice)); walked.addAll(ids(page)); ) {
        assertThat(page.at("/hits/total/value").asInt()).isLessThan(45);
        page = ok(next(page));
      }
    }

    assertThat(walked).containsExactlyInAnyOrderElementsOf(IDS);
  }

  @Test
  void aLimitedKeyClearsOnlyAListThatWasMadeForItsNames() throws IOException {
    var reader = new Caller("reader", Set.of(Access.READ, Access.WRITE), List.of("archiv*"));
    try (var secured = Served.ready(s -> s.secured(null, _ -> reader))) {
      RawClient own = secured.client;
      own.call("PUT /archive/_doc/1", "{}");
      own.call("PUT /archive/_doc/2", "{}");
      String id = ok(own.call(OPEN, "{'size':1}")).at("/_scroll_id").asText();
      String bytes = new String(Base64.getUrlDecoder().decode(id), ISO_8859_1);
      byte[] renamed = bytes.replace("archive", "archiv*").getBytes(ISO_8859_1);
      String forged = Base64.getUrlEncoder().withoutPadding().encodeToString(renamed);

      assertThat(own.call("DELETE /_search/scroll/" + forged).at("/num_freed").asInt(1)).isZero();
      assertThat(secured.lists.kept).hasSize(1);
      assertThat(own.call("DELETE /_search/scroll/" + id).at("/num_freed").asInt()).isOne();
      assertThat(secured.lists.kept).isEmpty();
    }
  }

  @Test
  void aPointInTimeIsWalkedBySearchAfterAndShowsNoTakenDownDocument() throws IOException {
    String pit = pit();
    client.call("POST /archive/_takedown/d54");
    var walked = new ArrayList<String>();
    String body = "{'size':7,'sort':['_shard_doc']," + pit + "%s}";
    Reply page = ok(client.call("POST /_search", body.formatted("")));
    while (walked.addAll(ids(page))) {
      JsonNode last = page.at("/hits/hits/" + (ids(page).size() - 1) + "/sort");
      page = ok(client.call("POST /_search", body.formatted(",'search_after':" + last)));
    }

    assertThat(walked).isEqualTo(IDS.subList(0, 44));
    String closing = "{'pit_id':[" + page.at("/pit_id") + "]}";
    assertThat(
            client.call("DELETE /_search/point_in_time", closing).at("/pits/0/successful").asText())
        .isEqualTo("true");
  }

  @Test
  void aPointInTimeTakesOptionsForNamesAndLeavesNothingToListOrFree() throws IOException {
    String open = "POST /arch*,absent/_search/point_in_time?keep_alive=100m&ignore_unavailable";
    assertThat(ok(client.call(open + "&expand_wildcards=all")).at("/pit_id").asText()).isNotEmpty();
    assertThat(client.call(open + "&expand_wildcards=closed").status()).isEqualTo(400);
    assertThat(client.call(open + "&preference=_shards:0").status()).isEqualTo(400);

    assertThat(client.call("GET /_search/point_in_time/_all").body()).isEqualTo("{\"pits\":[]}");
    Reply foreign = ok(client.call("DELETE /_search/point_in_time", "{'pit_id':['x']}"));
    assertThat(foreign.at("/pits/0/successful").asText()).isEqualTo("false");
  }

  @Test
  void aScrollIsClosedInEachOfOpenSearchsWays() throws IOException {
    String id = ok(client.call(OPEN, "{}")).at("/_scroll_id").asText();

    assertThat(client.call("DELETE /_search/scroll", "{'scroll_id':['" + id + "']}").body())
        .isEqualTo("{\"succeeded\":true,\"num_freed\":1}");
    ok(client.call("DELETE /_search/scroll/" + id));
    ok(client.call("DELETE /_search/scroll/_all"));
  }

  @Test
  void aDamagedIdIsNeverAFailureOfTheServer() throws IOException {
    String body = "{'size':1,'sort':['_score','pages'],'query':{'match':{'body':'order'}}}";
    String id = ok(next(ok(client.call(OPEN, body)))).at("/_scroll_id").asText();

    for (int i = 0; i < id.length(); i++) {
      String changed = id.substring(0, i) + (id.charAt(i) == '_' ? 'A' : '_') + id.substring(i + 1);
      assertThat(next(id.substring(0, i)).status()).isEqualTo(400);
      assertThat(next(changed).status()).as(changed).isIn(200, 400, 404);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '`',
      textBlock =
          """
          &scroll=1m => {'from':1} => [from]
          &scroll=1m => {'size':0} => [size]
          &scroll=1m => {'sort':'_id','search_after':['a']} => [search_after]
          &scroll=soon => {} => [scroll]
          &scroll=1m => {'slice':{'id':2,'max':2}} => [id]
          &scroll=1m => {'slice':{'id':0,'max':1}} => [max]
          &scroll=1m => {'slice':{'id':0,'max':2,'field':'pages'}} => [field]
          &size=1 => {'slice':{'id':0,'max':2}} => needs a [scroll]
          &size=1 => {'pit':{'id':'x'}} => damaged
          &size=1 => {'fields':['kidn']} => no field [kidn]
          &size=1 => {'fields':[{'field':'pages','format':'yyyy'}]} => no date
          &size=1 => {'stored_fields':'_none_'} => _none_
          """)
  void namesWhatItCannotDo(String url, String body, String cause) throws IOException {
    Reply reply = client.call(SEARCH + url, body);

    assertThat(reply.status()).isEqualTo(400);
    assertThat(reply.reason()).contains(cause);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '`',
      textBlock =
          """
          'fields':['pages','court.*'],'_source':false => `` => {'pages':[5,2],'court.fee':[3.0]}
          'fields':['published'],'_source':['kind'] => {'kind':true} => {'published':['2020-03-01T00:00:00.000Z']}
          'fields':[{'field':'published','format':'yyyy'}],'stored_fields':[] => `` => {'published':['2020']}
          'fields':['kind','title'],'_source':{'excludes':['k*','p*']} => {'court':{'fee':3}} => {'kind':['true']}
          'fields':['title'],'_source':false => `` => ``
          'stored_fields':['*'] => `` => ``
          'stored_fields':['*'],'_source':'kind' => {'kind':true} => ``
          """)
  void fieldsAreValuesAsTheMappingReadsThem(String options, String source, String fields)
      throws IOException {
    put("a", "{'kind':true,'published':'2020-03','pages':['5',null,2.7],'court':{'fee':3}}");

    JsonNode hit = ok(client.call(SEARCH, "{'size':1," + options + "}")).at("/hits/hits/0");

    assertThat(hit.path("_source").toString()).isEqualTo(source.replace('\'', '"'));
    assertThat(hit.path("fields").toString()).isEqualTo(fields.replace('\'', '"'));
  }

  private String pit() throws IOException {
    Reply opened = ok(client.call("POST /archive/_search/point_in_time?keep_alive=1m"));
    return "'pit':{'keep_alive':'1m','id':" + opened.at("/pit_id") + "}";
  }

  private Reply next(Reply page) throws IOException {
    return next(page.at("/_scroll_id").asText());
  }

  private Reply next(String id) throws IOException {
    return client.call("POST /_search/scroll", "{'scroll':'1m','scroll_id':'" + id + "'}");
  }

  private void put(String id, String source) throws IOException {
    assertThat(client.call("PUT /archive/_doc/" + id, source).status()).isIn(200, 201);
  }

  private static Reply ok(Reply reply) {
    assertThat(reply.status()).as(reply.body()).isEqualTo(200);
    return reply;
  }

  private static List<String> ids(Reply reply) {
    return reply.at("/hits/hits").findValuesAsText("_id");
  }
}
