package quillstone.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.api.RawClient.Reply;
import quillstone.model.cluster.ShardSet;
import quillstone.model.search.Answer;
import quillstone.model.search.Fetch;
import quillstone.model.search.Finding;
import quillstone.model.search.Margin;
import quillstone.testkit.KnownBug;

class SearchApiTest {
  static final String DOCUMENTS =
      """
      {'index':{'_id':'a'}}
      {'title':'Sealed records','body':'The court sealed the records','kind':'filing','published':'2020-01-31T12:00:00Z','pages':3,'court':{'fee':1.5}}
      {'index':{'_id':'b'}}
      {'title':'Open court','body':['Records of the court','Sealing orders'],'kind':['news','filing'],'published':'2020-04-01','pages':10}
      {'index':{'_id':'c'}}
      {'title':'Due process','body':'Process is due','kind':'Record*'}
      """;

  private static final String REAL_TIME = "real-time";

  @AutoClose private Served served;
  private RawClient client;

  @BeforeEach
  void serve(TestInfo test) throws IOException {
    served = test.getTags().contains(REAL_TIME) ? Served.inRealTime(s -> s) : Served.ready();
    client = served.client;
    assertThat(client.call("POST /archive/_bulk", DOCUMENTS).body()).contains("\"errors\":false");
  }

  @ParameterizedTest
  @CsvFileSource(resources = "/queries.csv", delimiterString = "=>", quoteCharacter = '`')
  void findsTheseIdsInThisOrder(String query, String ids) throws IOException {
    assertThat(String.join(" ", ids(search("{'query':" + query + "}")))).isEqualTo(ids);
  }

  @ParameterizedTest
  @CsvFileSource(resources = "/refused-searches.csv", delimiterString = "=>", quoteCharacter = '`')
  void namesWhatItCannotDo(String body, String cause) throws IOException {
    Reply reply = client.call("POST /archive/_search?timeout=1m", body);
    assertThat(reply.reason()).contains(cause);
    assertThat(reply.status()).isEqualTo(400);
  }

  @Test
  void refusesQueriesPastTheLimits() throws IOException {
    String deep = "{'bool':{'must':".repeat(60) + "{'match_all':{}}" + "}}".repeat(60);
    assertThat(refusal(deep)).contains("nesting depth");
    assertThat(refusal("{'match':{'title':'" + "a ".repeat(1025) + "'}}")).contains("1024");
    assertThat(refusal("{'terms':{'kind':[" + "1,".repeat(65_536) + "1]}}")).contains("65536");
    String simple = "{'simple_query_string':{'fields':['kind'],'query':'%s'}}";
    assertThat(refusal(simple.formatted("a|b+".repeat(128)))).contains("nest at most");
    assertThat(refusal(simple.formatted("(".repeat(9000)))).contains("256 of the signs");
    assertThat(refusal(simple.formatted("a* ".repeat(257)))).contains("256 prefixes");
  }

  @Test
  void takesALawyersTruncatedWordsAndAListOfNumbers() throws IOException {
    String words = IntStream.range(0, 39).mapToObj(i -> "w" + i + "*").collect(joining(" OR "));
    String truncated =
        "{'query_string':{'fields':['title','body'],'query':'" + words + " OR pro*'}}";
    List<Integer> numbers = IntStream.range(0, 2000).map(i -> 4000 - 2 * i).boxed().toList();

    assertThat(ids(search("{'query':" + truncated + "}"))).containsExactly("c");
    assertThat(ids(search("{'query':{'terms':{'pages':" + numbers + "}}}"))).containsExactly("b");
  }

  @Test
  void refusesQueriesThatTheirFieldsMultiply() throws IOException {
    String spaced = "1<2" + " ".repeat(400_000) + "3<4";
    assertThat(
            refusal("{'match':{'title':{'query':'a b','minimum_should_match':'" + spaced + "'}}}"))
        .contains("at most 256 characters");
    String exists = "{'exists':{'field':'*e'}},";
    assertThat(refusal("{'dis_max':{'queries':[" + exists.repeat(4097) + "{'match_all':{}}]}}"))
        .contains("4096 patterns of fields");
  }

  @ParameterizedTest
  @ValueSource(strings = {"asc", "desc"})
  void pagesThroughLongsAtTheirLimitsAndMissingOnes(String order) throws IOException {
    long[] values = {Long.MIN_VALUE, Long.MIN_VALUE + 1, Long.MAX_VALUE - 1, Long.MAX_VALUE};
    for (int i = 0; i < 2 * values.length; i++) {
      client.call("PUT /archive/_doc/n" + i, "{'pages':" + values[i / 2] + "}");
    }
    String sort = "'sort':[{'pages':'" + order + "'},'_id']";
    var paged = new ArrayList<String>();
    Reply page = search("{'size':1," + sort + "}");
    while (paged.size() < 20 && paged.addAll(ids(page))) {
      page = search("{'size':1," + sort + ",'search_after':" + page.at("/hits/hits/0/sort") + "}");
    }

    assertThat(paged).hasSize(11).endsWith("c").isEqualTo(ids(search("{" + sort + "}")));
  }

  @Test
  void skipsAnUnavailableIndexOnlyWhenAsked() throws IOException {
    String ignoring = "/_search?timeout=1m&ignore_unavailable=true";
    assertThat(ids(client.call("POST /archive,retired" + ignoring, "{}"))).hasSize(3);
    assertThat(client.call("POST /archive,retired/_search", "{}").status()).isEqualTo(404);
    assertThat(client.call("POST /retired" + ignoring, "{}").at("/_shards/total")).hasToString("0");
    assertThat(client.call("POST /retired" + ignoring + "&allow_no_indices=false", "{}").status())
        .isEqualTo(404);
    String header = "{'index':['archive','retired'],'ignore_unavailable':true}\n{}\n";
    assertThat(client.call("POST /_msearch?timeout=1m", header).at("/responses/0/hits/hits"))
        .hasSize(3);
  }

  @Test
  @Tag(REAL_TIME)
  void largeQueriesShareARoomUntilTheyAreAnswered() throws IOException {
    String large = "{'query':{'ids':{'values':[" + "1,".repeat(60_000) + "1]}}}";
    String many = ("{}\n" + large + "\n").repeat(16);
    var held = new CompletableFuture<Answer>();
    served.collection.forcedAnswer = held;

    await()
        .until(
            () ->
                client.call("POST /_msearch?timeout=500ms", many).body().contains("large queries"));

    served.collection.forcedAnswer = null;
    assertThat(client.call("POST /_search?timeout=1m", large).status()).isEqualTo(429);
    assertThat(ids(search("{}"))).hasSize(3);
    held.complete(new Answer.Overloaded("given up"));
    assertThat(client.call("POST /_search?timeout=1m", large).status()).isEqualTo(200);
  }

  @Test
  void refusesPathsOfSourceThatAreTooLong() throws IOException {
    assertThat(served.quickRefusal("{'_source':'" + "*a".repeat(40_000) + "'}"))
        .contains("65536 characters");
  }

  @Test
  void aPartialAnswerSaysSoOrIsRefused() throws IOException {
    assertThat(search("{}").at("/coverage").toString())
        .isEqualTo("{\"partial\":false,\"covered\":\"0-7\",\"missing\":\"\"}");
    served.collection.missing = ShardSet.of(4);

    Reply partial = search("{'track_total_hits':true}");
    assertThat(partial.at("/coverage").toString())
        .isEqualTo("{\"partial\":true,\"covered\":\"0-3,5-7\",\"missing\":\"4\"}");
    assertThat(partial.at("/timed_out").asBoolean()).isTrue();
    assertThat(partial.at("/_shards/failed").asInt()).isEqualTo(1);
    assertThat(partial.at("/hits/total/relation").asText()).isEqualTo("gte");
    for (String target : List.of("_count?", "_search?allow_partial_search_results=false&")) {
      Reply refused = client.call("GET /" + target + "timeout=1m");
      assertThat(refused.status()).isEqualTo(503);
      assertThat(refused.at("/coverage/missing").asText()).isEqualTo("4");
    }
    Reply allowed = client.call("GET /_count?allow_partial_search_results=true&timeout=1m");
    assertThat(allowed.status()).isEqualTo(200);
  }

  @Test
  void theShardsGetLessThanTheTimeoutAndASilentCoordinatorStillAnswers() throws IOException {
    served.collection.forcedAnswer = new CompletableFuture<>();
    long before = System.nanoTime();
    Reply reply =
        served.callAndWait(
            "GET /_search?search_type=dfs_query_then_fetch", "", Duration.ofMillis(250));

    served.assertShardsGot(Duration.ofMillis(200).minusMillis(250), before);
    assertThat(served.collection.lastFresh).isTrue();
    assertThat(reply.at("/coverage/missing").asText()).isEqualTo("0-7");
  }

  @ParameterizedTest
  @CsvSource({"45, '', 160", "240, '', 200", "45, ?timeout=1s, 900"})
  void aClientsLaterAttemptGetsWhatIsLeftOfTheDefault(int elapsed, String url, int shardMillis)
      throws IOException {
    long before = System.nanoTime();
    var _ = client.call("GET /_search" + url, "", "Quillstone-Elapsed-Millis: " + elapsed);

    served.assertShardsGot(Duration.ofMillis(shardMillis), before);
  }

  @ParameterizedTest
  @CsvSource({"100, 80", "250, 200", "400, 350", "2000, 1800"})
  void theMarginOutlastsACollectionWhereTheTimeoutAllows(int timeoutMillis, int shardMillis)
      throws IOException {
    var _ = client.call("GET /_search?timeout=1m");
    long before = System.nanoTime();
    var _ = client.call("POST /_search", "{\"timeout\":\"" + timeoutMillis + "ms\"}");

    served.assertShardsGot(Duration.ofMillis(shardMillis), before);
  }

  @ParameterizedTest
  @CsvSource({"LEAN, 250, 225", "LEAN, 100, 80", "LEAN, 2000, 1800", "WIDE, 250, 175"})
  void theCoordinatorChoosesTheMargin(Margin margin, int timeoutMillis, int shardMillis)
      throws IOException {
    served.collection.margin = margin;
    long before = System.nanoTime();
    var _ = client.call("GET /_search?timeout=" + timeoutMillis + "ms");

    served.assertShardsGot(Duration.ofMillis(shardMillis), before);
  }

  @Test
  void overloadIsA429() throws IOException {
    served.collection.forcedAnswer = completedFuture(new Answer.Overloaded("busy"));
    assertThat(client.call("GET /_search").status()).isEqualTo(429);
  }

  @Test
  void aFloodOfCostlySearchesIsA429() throws IOException {
    served.collection.forcedAnswer =
        completedFuture(new Answer.Rejected(Finding.Rejected.BUSY.reason()));
    assertThat(client.call("GET /_search").status()).isEqualTo(429);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  @Tag(REAL_TIME)
  void theTimeInASocketsBufferCountsAgainstTheTimeout() throws Exception {
    try (RawClient patient = served.connect()) {
      assertThat(patient.call("GET /_count?timeout=1m").status()).isEqualTo(200);
      served.stallLoop(Duration.ofSeconds(1));
      client.send("POST /_search", "{}".getBytes(UTF_8));
      patient.send("POST /_search", "{\"timeout\":\"1m\"}".getBytes(UTF_8));

      Reply refusal = client.read();
      assertThat(refusal.status()).isEqualTo(429);
      assertThat(refusal.at("/default_timeout_millis").asInt()).isEqualTo(250);
      assertThat(patient.read().at("/took").asLong()).isGreaterThan(200);
    }
  }

  @Test
  @KnownBug("a-flood-makes-a-coordinators-refusals-late")
  @Tag(REAL_TIME)
  void aSearchIsRefusedInTimeWhileItsLoopIsBusyWithOthers() throws Exception {
    assertThat(client.call("GET /_count?timeout=1m").status()).isEqualTo(200);
    long before = System.nanoTime();
    served.stallLoop(Duration.ofMillis(400));

    var _ = client.call("POST /_search", "{}");

    assertThat(Duration.ofNanos(System.nanoTime() - before)).isLessThan(Duration.ofMillis(250));
  }

  @Test
  void pagesFiltersAndCounts() throws IOException {
    Reply page = search("{'from':1,'size':1,'_source':['title'],'track_total_hits':2}");
    assertThat(ids(page)).containsExactly("b");
    assertThat(page.at("/hits/hits/0/_source").toString()).isEqualTo("{\"title\":\"Open court\"}");
    assertThat(page.at("/hits/total").toString()).isEqualTo("{\"value\":2,\"relation\":\"gte\"}");
    assertThat(search("{'size':0}").at("/hits/total/relation").asText()).isEqualTo("eq");
    assertThat(search("{'track_total_hits':false}").at("/hits").has("total")).isFalse();
    assertThat(client.call("GET /_count?q=kind:filing&timeout=1m").at("/count").asInt())
        .isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"published", "pages", "kind", "court.fee", "_score"})
  void searchAfterVisitsEveryHitOnceThoughSomeLackTheField(String field) throws IOException {
    for (String order : List.of("asc", "desc")) {
      String sort = "'sort':[{'" + field + "':'" + order + "'},'_id']";
      var visited = new ArrayList<String>();
      JsonNode hit = search("{'size':1," + sort + "}").at("/hits/hits/0");
      while (!hit.isMissingNode() && visited.size() < 9) {
        visited.add(hit.get("_id").asText());
        String next = "{'size':1," + sort + ",'search_after':" + hit.get("sort") + "}";
        hit = search(next).at("/hits/hits/0");
      }
      assertThat(visited).hasSize(3).isEqualTo(ids(search("{" + sort + "}")));
    }
  }

  @Test
  void aggregationsRankTermsAndFillGapsBetweenDates() throws IOException {
    Reply reply =
        client.call(
            "POST /_search?typed_keys=true&ignore_unmapped=true&timeout=1m",
            """
            {'aggs':{'none':{'terms':{'field':'unmapped'}},'k':{'terms':{'field':'kind','size':2}},
             'm':{'date_histogram':{'field':'published','calendar_interval':'month','format':'yyyy-MM'}}}}
            """);
    JsonNode kinds = reply.at("/aggregations/sterms#k");
    assertThat(kinds.findValuesAsText("key")).containsExactly("filing", "Record*");
    assertThat(kinds.get("sum_other_doc_count").asInt()).isEqualTo(1);
    JsonNode months = reply.at("/aggregations/date_histogram#m");
    assertThat(months.findValuesAsText("key_as_string")).startsWith("2020-01", "2020-02");
    assertThat(months.findValuesAsText("doc_count")).containsExactly("1", "0", "0", "1");
  }

  @Test
  void aPostFilterNarrowsTheHitsAndTheTotalButNoBucket() throws IOException {
    String aggs = ",'aggs':{'k':{'terms':{'field':'kind'}}}}";
    Reply reply = search("{'post_filter':{'fuzzy':{'title':'opem'}}" + aggs);
    assertThat(ids(reply)).containsExactly("b");
    assertThat(reply.at("/hits/total/value").asInt()).isEqualTo(1);
    assertThat(reply.at("/aggregations"))
        .isEqualTo(search("{'post_filter':{}" + aggs).at("/aggregations"));
  }

  @Test
  void eachGroupIsShownOnceWithItsOwnHitsAndTotal() throws IOException {
    var _ = client.call("PUT /archive/_doc/d", "{'title':'Appeal','pages':3}");
    String body =
        "{'collapse':{'field':'pages','inner_hits':{'name':'i','size':1,'sort':{'_id':'desc'}}}}";

    Reply reply = search(body);
    assertThat(reply.at("/hits/hits").findValuesAsText("_id"))
        .containsExactly("a", "d", "b", "b", "c", "c");
    assertThat(reply.at("/hits").findValuesAsText("value")).containsExactly("4", "2", "1", "1");
    assertThat(reply.at("/hits/hits/0/fields/pages/0").asInt()).isEqualTo(3);

    var _ = client.call("DELETE /archive/_doc/d");
    assertThat(search(body).at("/hits/hits/0").findValuesAsText("_id")).containsExactly("a", "a");
  }

  @Test
  void theGreatestLongIsInNoRangeThatStartsPastIt() throws IOException {
    var _ = client.call("PUT /archive/_doc/d", "{'pages':" + Long.MAX_VALUE + "}");
    Reply reply =
        search("{'aggs':{'a':{'range':{'field':'pages','ranges':[{'to':1e30},{'from':1e30}]}}}}");
    assertThat(reply.at("/aggregations").findValuesAsText("doc_count")).containsExactly("3", "0");
  }

  @Test
  void aHighlightedFieldInheritsWhatItDoesNotSet() throws IOException {
    var _ =
        search(
            "{'highlight':{'encoder':'html','pre_tags':['<b>'],'post_tags':['</b>'],"
                + "'fields':{'body*':{},'body':{'number_of_fragments':0}}}}");
    assertThat(served.collection.lastSearch.fetch().highlights())
        .containsExactly(
            new Fetch.Highlight("body", 100, 0, "<b>", "</b>", true),
            new Fetch.Highlight("body.exact", 100, 5, "<b>", "</b>", true));
  }

  @Test
  void eachSearchOfAnMsearchHasItsOwnStatus() throws IOException {
    Reply reply =
        client.call(
            "POST /_msearch?timeout=1m",
            "\n{'size':1}\n{'index':'other'}\n{}\n{'index':['archive']}\n{'query':{'percolate':{}}}\n");
    assertThat(reply.at("/responses").findValuesAsText("status"))
        .containsExactly("200", "404", "400");
    assertThat(reply.at("/responses/0/hits/hits/0/_id").asText()).isEqualTo("a");
  }

  @Test
  void aScoreCursorFitsOnlyItsOwnSearch() throws IOException {
    String paging = "{'size':1,'sort':['_score','_id'],'query':{'match':{'body':'%s'}}%s}";
    JsonNode sort = search(paging.formatted("court", "")).at("/hits/hits/0/sort");
    String after = ",'search_after':" + sort;
    String withoutCursor = ",'search_after':[%s,%s]".formatted(sort.get(0), sort.get(1));

    assertThat(ids(search(paging.formatted("court", after)))).containsExactly("b");
    assertThat(ids(search(paging.formatted("court", withoutCursor)))).containsExactly("b");
    assertThat(client.call("POST /_search", paging.formatted("process", after)).reason())
        .contains("other words");
    String lengthened = after.replace("\"]", "AAAA\"]");
    assertThat(client.call("POST /_search", paging.formatted("court", lengthened)).reason())
        .contains("damaged");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n", " \n", "\n\n"})
  void blankLinesInAnMsearchAreNoSearchForEverything(String gap) throws IOException {
    String one = "{}\n{'query':{'match_none':{}}}\n";
    Reply reply = client.call("POST /_msearch", one + gap + one + gap + one);
    assertThat(reply.status()).isEqualTo(400);
    assertThat(reply.reason()).contains("is blank");
  }

  @Test
  void aRequestMaySayToIgnoreAnUnmappedField() throws IOException {
    String unsealed = "'query':{'bool':{'must_not':{'term':{'sealed':true}}}}";
    assertThat(ids(search("{'ignore_unmapped':true," + unsealed + "}"))).hasSize(3);
    assertThat(
            client
                .call("GET /_count?q=sealed:true&ignore_unmapped&timeout=1m")
                .at("/count")
                .asText())
        .isEqualTo("0");

    String sort = "'size':1,'sort':[{'sealed':{'unmapped_type':'long'}},{'_id':'desc'}]";
    JsonNode after = search("{" + sort + "}").at("/hits/hits/0/sort");
    assertThat(after.toString()).isEqualTo("[9223372036854775807,\"c\"]");
    assertThat(ids(search("{" + sort + ",'search_after':" + after + "}"))).containsExactly("b");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "default_operator=AND",
        "df=title",
        "lenient=true",
        "analyze_wildcard=true",
        "q=court",
        "expand_wildcards=some"
      })
  void refusesAParameterThatWouldHaveNoEffectOnTheBodysQuery(String parameter) throws IOException {
    for (String api : List.of("_search", "_count")) {
      Reply reply = client.call("POST /" + api + "?" + parameter, "{'query':{'match_all':{}}}");
      assertThat(reply.status()).isEqualTo(400);
      assertThat(reply.reason())
          .contains("[" + parameter.substring(0, parameter.indexOf('=')) + "]");
    }
  }

  @Test
  void anIntervalMayHaveTenDigitsAndAKeyAFractionOfASecond() throws IOException {
    String histogram =
        "'field':'published','fixed_interval':'2592000001ms','format':'epoch_second'";
    Reply reply = search("{'aggs':{'a':{'date_histogram':{" + histogram + "}}}}");
    assertThat(reply.at("/aggregations/a/buckets/0/key_as_string").asText())
        .isEqualTo("1578528000.609");
  }

  private Reply search(String body) throws IOException {
    Reply reply = client.call("POST /archive/_search?timeout=1m", body);
    assertThat(reply.status()).as(reply.body()).isEqualTo(200);
    return reply;
  }

  private String refusal(String query) throws IOException {
    return served.quickRefusal("{'query':" + query + "}");
  }

  private static List<String> ids(Reply reply) {
    return reply.at("/hits/hits").findValuesAsText("_id");
  }
}
