package quillstone.system;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.system.harness.JsonCalls.json;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.system.harness.Http;
import quillstone.system.harness.JsonCalls;
import quillstone.system.harness.RunningCluster;
import quillstone.testkit.KnownBug;

/** Pages add up to the whole, and a value that an answer gives can be sent back. */
class PagesTest {
  record Kind(String definition, List<String> values) {
    Kind(String type, String format, String values) {
      this(
          "{'type': '" + type + (format.isEmpty() ? "'}" : "', 'format': '" + format + "'}"),
          List.of(values.split(" ")));
    }
  }

  private static final List<Kind> KINDS =
      List.of(
          new Kind("keyword", "", "'' 'a' 'Infinity' '-Infinity' '9223372036854775807'"),
          new Kind(
              "long",
              "",
              "0 9007199254740993 9223372036854775806 9223372036854775807 -9223372036854775808"),
          new Kind("double", "", "0 1.5 9223372036854775808 -9223372036854775808 1e300"),
          new Kind("boolean", "", "true false"),
          new Kind("date", "", "0 '1920-01-05' '2020-01-03T10:00:00Z'"),
          new Kind("date", "yyyyMMdd", "'19200105' '19700101' '20200103'"),
          new Kind("date", "dd/MM/yyyy", "'05/01/1920' '01/02/2020' '02/01/2020'"),
          new Kind("date", "epoch_second", "0 172800 1600041600 1600300000"),
          new Kind(
              "date_nanos",
              "",
              "'2024-03-01T09:30:00.123456789Z' '2024-03-01T09:30:00.123456790Z' '1999-01-01'"));

  private static final List<String> IDS =
      List.of("1", "10", "2", "a", "a\\u0000", "\\ue000", "\\ud7ff", "😀");

  /** A value as it was shown, as JavaScript sends it back, and as a string. */
  private static final List<Function<JsonNode, String>> CLIENTS =
      List.of(
          JsonNode::toString,
          value ->
              value.isIntegralNumber()
                  ? BigDecimal.valueOf(value.asDouble()).toBigInteger().toString()
                  : value.toString(),
          value -> value.isNumber() ? "'" + value + "'" : value.toString());

  @TempDir static Path folder;
  private static RunningCluster cluster;
  private static JsonCalls calls;

  @BeforeAll
  static void start() {
    cluster = new RunningCluster(folder, 3, 1, "--heap", "512m");
    calls = new JsonCalls(cluster.http("n1"));
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", KINDS.size()));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void pagesOfSeveralIndicesAddUpToTheWhole(int seed) {
    var random = new Random(seed);
    Kind kind = KINDS.get(seed % KINDS.size());
    for (int i = 0; i < 3; i++) {
      create("several-" + seed + "-" + i, "'f': " + kind.definition());
      fill(
          "several-" + seed + "-" + i,
          IDS,
          _ -> random.nextInt(4) == 0 ? "{}" : "{'f': " + pick(random, kind.values()) + "}");
    }
    String all = "several-" + seed + "-*";
    for (var client : CLIENTS) {
      for (String keys :
          List.of(
              "{'_id': '%s'}",
              "{'f': 'asc'}, {'_id': '%s'}",
              "{'f': 'desc'}, {'_id': '%s'}",
              "{'f': '%s'}",
              "{'_id': '%s'}, 'f'")) {
        String sort = "'sort': [" + keys.formatted(pick(random, List.of("asc", "desc"))) + "]";
        List<String> whole = namesIn(search(all, "'size': 99, " + sort));

        assertThat(walk(all, "'size': " + random.nextInt(2, 6) + ", " + sort, null, client))
            .as(sort)
            .hasSize(3 * IDS.size())
            .isEqualTo(whole);
      }
    }
  }

  @ParameterizedTest
  @MethodSource("directions")
  void anIndexThatLacksASortedFieldHasEveryValueMissing(String order) {
    String start = "/years-" + order;
    calls.ok("PUT " + start + "-1", "");
    calls.ok("PUT " + start + "-2", "{'mappings': {'properties': {'at': {'type': 'date'}}}}");
    calls.ok("PUT " + start + "-1/_doc/x", "{}");
    calls.ok("PUT " + start + "-1/_doc/y", "{}");
    calls.ok("PUT " + start + "-2/_doc/a", "{'at': '2020-01-01'}");
    calls.ok("PUT " + start + "-2/_doc/b", "{'at': '2021-01-01'}");

    var seen = new ArrayList<String>();
    for (String after = ""; seen.size() < 9; ) {
      JsonNode hit =
          calls
              .ok(
                  "POST " + start + "-*/_search",
                  "{%s 'size': 1, 'sort': [{'at': {'order': '%s', 'unmapped_type': 'date'}}, '_id']}"
                      .formatted(after, order))
              .at("/hits/hits/0");
      if (hit.isMissingNode()) {
        break;
      }
      seen.add(hit.get("_id").asText());
      after = "'search_after': " + hit.get("sort") + ",";
    }

    assertThat(String.join("", seen)).isEqualTo(order.equals("asc") ? "abxy" : "baxy");
  }

  @ParameterizedTest
  @ValueSource(strings = {"{}", "{'cited': -1}"})
  void aScrollGivesADocumentThatItsFunctionCanNoLongerScore(String edited) {
    String index = "cited-" + edited.length();
    calls.ok("PUT /" + index, "");
    for (int id = 0; id < 3; id++) {
      calls.ok("PUT /%s/_doc/%d".formatted(index, id), "{'cited': %d}".formatted(9 - id));
    }
    String search =
        "{'size': 2, 'query': {'function_score': {'field_value_factor': {'field': 'cited'}}}}";
    JsonNode first = calls.ok("POST /" + index + "/_search?scroll=1m", search);
    calls.ok("PUT /" + index + "/_doc/2", edited);

    JsonNode second = pageAfter(first);

    assertThat(second.at("/hits/hits").findValuesAsText("_id")).containsExactly("2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"match_phrase", "match_phrase_prefix"})
  void aSloppyPhraseNeedsAWordAsOftenAsItHasIt(String type) {
    calls.ok(
        "PUT /" + type,
        """
        {'settings': {'analysis': {'analyzer': {'both': {'tokenizer': 'standard',
           'filter': ['keyword_repeat', 'porter_stem', 'remove_duplicates']}}}},
         'mappings': {'properties': {'body': {'type': 'text', 'analyzer': 'both'}}}}""");
    calls.ok("PUT /" + type + "/_doc/twice", "{'body': 'damages upon heavy damage'}");
    calls.ok("PUT /" + type + "/_doc/once", "{'body': 'damages upon appeal'}");
    UnaryOperator<String> search =
        text -> "{'query': {'%s': {'body': {'query': '%s', 'slop': 3}}}}".formatted(type, text);

    assertThat(List.of("damages upon damages", "damage damages upon", "damaged damages upon"))
        .allSatisfy(
            text -> assertThat(calls.ids(type, search.apply(text))).containsExactly("twice"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"match_phrase", "match_phrase_prefix"})
  void soDoesOneWithAStopWordBesideASynonym(String type) {
    String index = "stopped_" + type;
    createWithSynonyms(index, "synonym", "car, auto", "'stop', 'cars'");
    calls.ok("PUT /" + index + "/_doc/once", "{'body': 'damages upon appeal, and a car'}");
    calls.ok("PUT /" + index + "/_doc/twice", "{'body': 'car to auto'}");
    calls.ok("PUT /" + index + "/_doc/apart", "{'body': 'car hit one red car'}");
    String search =
        "{'query': {'%s': {'body': {'query': 'car to car', 'slop': 2}}}}".formatted(type);

    assertThat(calls.ids(index, search)).containsExactlyInAnyOrder("twice", "apart");
  }

  @Test
  @KnownBug("a-stop-word-lets-a-sloppy-phrase-take-one-word-for-two")
  void soDoesOneWhoseSynonymHasLostAStopWord() {
    createWithSynonyms("broken", "synonym_graph", "car, auto, the motor", "'cars', 'stop'");
    calls.ok("PUT /broken/_doc/once", "{'body': 'damages upon appeal, and a car'}");
    String search = "{'query': {'match_phrase': {'body': {'query': 'car car', 'slop': 3}}}}";

    assertThat(calls.ids("broken", search)).isEmpty();
  }

  @Test
  @KnownBug("a-stop-word-lets-a-sloppy-phrase-take-one-word-for-two")
  void andASecondWordJustOutsideItsSlopDoesNotCount() {
    createWithSynonyms("widened", "synonym", "car, auto", "'stop', 'cars'");
    calls.ok("PUT /widened/_doc/far", "{'body': 'car hit one big red car'}");
    String search = "{'query': {'match_phrase': {'body': {'query': 'car to car', 'slop': 2}}}}";

    assertThat(calls.ids("widened", search)).isEmpty();
  }

  private void createWithSynonyms(String index, String type, String rule, String filters) {
    calls.ok(
        "PUT /" + index,
        """
        {'settings': {'analysis': {'filter': {'cars': {'type': '%s', 'synonyms': ['%s']}},
           'analyzer': {'cars': {'tokenizer': 'standard', 'filter': [%s]}}}},
         'mappings': {'properties': {'body': {'type': 'text', 'analyzer': 'cars'}}}}"""
            .formatted(type, rule, filters));
  }

  @Test
  void slicesFitTogetherOrAreRefusedAcrossASwap() {
    calls.ok("PUT /sliced-1", "{'settings': {'number_of_shards': 2}, 'aliases': {'sliced': {}}}");
    calls.ok("PUT /sliced-2", "{'settings': {'number_of_shards': 3}}");
    for (int id = 0; id < 20; id++) {
      calls.ok("PUT /sliced/_doc/" + id, "{}");
    }
    calls.ok("POST /_reindex", "{'source': {'index': 'sliced-1'}, 'dest': {'index': 'sliced-2'}}");
    String slice = "{'size': 99, 'slice': {'id': %d, 'max': 2}}";
    var seen =
        new ArrayList<>(
            calls.ok("POST /sliced/_search?scroll=1m", slice.formatted(0)).findValuesAsText("_id"));
    calls.ok(
        "POST /_aliases",
        "{'actions': [{'remove': {'index': 'sliced-1', 'alias': 'sliced'}}, {'add': {'index': 'sliced-2', 'alias': 'sliced'}}]}");

    Http.Reply second = calls.send("POST /sliced/_search?scroll=1m", slice.formatted(1));

    if (second.status() == 200) {
      seen.addAll(second.json().findValuesAsText("_id"));
      assertThat(seen).hasSize(20).doesNotHaveDuplicates();
    }
  }

  /** About one search in three misses it, and the first that does ends the test. */
  @Test
  void aFuzzyWordFindsADocumentThatIsEditedAmongItsSpellings() {
    calls.ok("PUT /respelled", "");
    calls.ok("PUT /respelled/_doc/1", "{'body': 'jansea'}");
    var over = new AtomicBoolean();
    var edits =
        CompletableFuture.runAsync(
            () -> {
              for (int n = 0; n < 3000 && !over.get(); n++) {
                calls.ok("PUT /respelled/_doc/1", "{'body': 'janse%c'}".formatted('a' + n % 8));
              }
            });
    try {
      while (!edits.isDone()) {
        assertThat(calls.ids("respelled", "{'query': {'fuzzy': {'body': 'jansen'}}}")).hasSize(1);
      }
    } finally {
      over.set(true);
      edits.join();
    }
  }

  private static List<String> directions() {
    return List.of("asc", "desc");
  }

  @Test
  void aFieldAliasStandsForNothingInAnIndexThatLacksIt() {
    String fields = "{'mappings': {'properties': {'name': {'type': '%s'} %s}}}";
    calls.ok("PUT /named-1", fields.formatted("long", ""));
    calls.ok(
        "PUT /named-2",
        fields.formatted("keyword", ", 'court': {'type': 'alias', 'path': 'name'}"));
    calls.ok("PUT /named-3", fields.formatted("keyword", ""));
    calls.ok("PUT /named-1/_doc/number", "{'name': 1}");
    calls.ok("PUT /named-2/_doc/opinion", "{'name': 'tax'}");
    calls.ok("PUT /named-3/_doc/letter", "{'name': 'front desk'}");

    for (String names : List.of("named-2,named-3", "named-*")) {
      JsonNode answer =
          calls.ok(
              "POST /" + names + "/_search",
              "{'sort': ['court', '_id'], 'aggs': {'a': {'terms': {'field': 'court'}}}}");

      assertThat(answer.at("/aggregations/a/buckets").findValuesAsText("key"))
          .containsExactly("tax");
      assertThat(answer.at("/hits/hits/0/_id").asText()).isEqualTo("opinion");
    }
  }

  @Test
  void valuesThatTwoIndicesShareAreNoPlaceToGoOnFrom() {
    for (String index : List.of("twin-1", "twin-2")) {
      create(index, "");
      fill(index, List.of("a", index), _ -> "{}");
    }

    assertThat(namesIn(search("twin-*", "'sort': '_id', 'search_after': ['twin-1']")))
        .containsExactly("twin-2/twin-2");
    assertThat(calls.send("POST /twin-*/_search", "{'sort': '_id', 'search_after': ['a']}").text())
        .contains("several hits have");
  }

  @Test
  void textThatIsNotIndexedHasSnippetsWhoseTagsAreKept() {
    create(
        "scans",
        "'all': {'type': 'text'}, 'note': {'type': 'text', 'index': false, 'copy_to': 'all'},"
            + " 'scan': {'properties': {'text': {'type': 'text', 'index': false, 'copy_to': 'all',"
            + " 'analyzer': 'english'}, 'mark': {'type': 'keyword', 'index': false}}}");
    fill(
        "scans",
        List.of("1"),
        _ -> "{'note': ' Rent, rent ', 'scan': [{'text': 'Rents rose', 'mark': 'rent'}]}");
    String highlight =
        "'query': {'match': {'all': 'rent'}}, 'highlight': {'require_field_match': false,"
            + " 'pre_tags': ['%s'], 'post_tags': ['%s'], 'fields': {'%s': {}}}";

    assertThat(search("scans", highlight.formatted("[", "]", "scan.*")).findValue("highlight"))
        .hasToString(json("{'scan.mark':['[rent]'],'scan.text':['[Rents] rose']}"));
    assertThat(
            search("scans", highlight.formatted("\\u0002", " ", "note"))
                .at("/hits/hits/0/highlight/note/0")
                .asText())
        .isEqualTo("\u0002Rent , \u0002rent ");
  }

  static Stream<Kind> distinctValues() {
    return Stream.concat(
        KINDS.stream(),
        Stream.of(
            new Kind(
                "date",
                "",
                "'1970-01-01T00:00:01Z' '1970-01-01T00:00:02.020Z' '1969-12-31T23:59:58Z' 7 '2001-01-01'"),
            new Kind(
                "date_nanos",
                "",
                "'1970-01-01T00:00:00.000002020Z' '1970-01-01T00:00:00.000000007Z' '2001-01-01'"),
            new Kind(
                "date",
                "yyyyMMdd||strict_date_time",
                "'1970-01-01T05:36:40.103Z' '1970-01-01T00:00:00.007Z' '20010101'")));
  }

  @ParameterizedTest
  @MethodSource("distinctValues")
  void distinctValuesNeedNoIdToPageBy(Kind kind) {
    String index = "distinct-" + distinctValues().toList().indexOf(kind);
    create(index, "'f': " + kind.definition());
    fill(
        index,
        IntStream.range(0, kind.values().size()).mapToObj(Integer::toString).toList(),
        id -> "{'f': " + kind.values().get(Integer.parseInt(id)) + "}");
    for (var client : CLIENTS) {
      for (String sort : List.of("'sort': {'f': 'asc'}", "'sort': {'f': 'desc'}")) {
        assertThat(walk(index, "'size': 1, " + sort, null, client))
            .as(sort)
            .hasSameSizeAs(kind.values())
            .isEqualTo(namesIn(search(index, sort)));
      }
    }
  }

  @ParameterizedTest
  @FieldSource("KINDS")
  void aWalkOutlastsTheMappingOfItsSortField(Kind kind) {
    String index = "late-" + KINDS.indexOf(kind);
    create(index, "");
    fill(index, IDS.subList(0, 2), _ -> "{}");
    var bodies = new ArrayList<String>();
    for (String type : List.of("keyword", "long", "double")) {
      for (String order : List.of("asc", "desc")) {
        bodies.add(
            "'sort': [{'f': {'order': '%s', 'unmapped_type': '%s'}}, '_id']"
                .formatted(order, type));
      }
    }
    List<JsonNode> firsts = bodies.stream().map(body -> open(index, "'size': 1, " + body)).toList();
    calls.ok("PUT /" + index + "/_mapping", "{'properties': {'f': " + kind.definition() + "}}");
    fill(
        index,
        IntStream.range(100, 100 + kind.values().size()).mapToObj(Integer::toString).toList(),
        id -> "{'f': " + kind.values().get(Integer.parseInt(id) - 100) + "}");

    for (int i = 0; i < bodies.size(); i++) {
      String body = "'size': 1, " + bodies.get(i);
      List<String> whole = namesIn(search(index, "'size': 99, " + bodies.get(i)));
      List<String> old = whole.subList(kind.values().size(), whole.size());
      assertThat(scroll(firsts.get(i))).as(body).isEqualTo(old);
      assertThat(scroll(open(index, body))).as(body).isEqualTo(whole);
      for (var client : CLIENTS) {
        assertThat(walk(index, body, firsts.get(i), client)).as(body).isEqualTo(old);
        assertThat(walk(index, body, null, client)).as(body).isEqualTo(whole);
      }
    }
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aScrollByScoreOutlastsNewFields(int seed) {
    var random = new Random(seed);
    String index = "growing-" + seed;
    List<String> words = List.of("seal", "order", "court", "filing", "tax", "2020-01-02");
    Function<String, String> text =
        _ ->
            IntStream.range(0, random.nextInt(3, 12))
                .mapToObj(_ -> pick(random, words))
                .collect(joining(" "));
    create(
        index, "'body': {'type': 'text'}" + (seed % 2 == 0 ? "" : ", 'title': {'type': 'text'}"));
    fill(
        index,
        IntStream.range(0, 20).mapToObj(Integer::toString).toList(),
        id ->
            "{'body': '"
                + text.apply(id)
                + (seed % 2 == 0 ? "" : "', 'title': '" + text.apply(id))
                + "'}");
    List<String> queries =
        List.of(
            "{'query_string': {'query': 'seal OR order-court OR (tax filing)^1.3 OR seal'}}",
            "{'simple_query_string': {'query': 'seal order-court tax filin~1'}}",
            "{'bool': {'should': [{'multi_match': {'query': 'seal order tax', 'type': 'cross_fields'}}, {'match': {'body': 'seal order tax'}}]}}",
            "{'bool': {'should': [{'multi_match': {'query': 'seal order tax'}}, {'match': {'body': 'court seal'}}]}}",
            "{'query_string': {'query': 'seal OR 2020-01-02 OR tax'}}",
            "{'search_box': {'query': 'seal order-court OR tax'}}");
    List<List<String>> wholes =
        queries.stream()
            .map(query -> namesIn(open(index, "'size': 99, 'query': " + query)))
            .toList();
    var firsts = new ArrayList<JsonNode>();
    for (int size = 5; size < 8; size++) {
      for (String query : queries) {
        firsts.add(open(index, "'size': " + size + ", 'query': " + query));
      }
    }

    calls.ok(
        "PUT /" + index + "/_doc/other",
        seed % 3 == 0
            ? "{'day': '1999-01-01'}"
            : "{'a': 'unrelated', 'note': 'unrelated', 'n': 1}");

    for (int i = 0; i < firsts.size(); i++) {
      assertThat(scroll(firsts.get(i)))
          .as(queries.get(i % queries.size()))
          .isEqualTo(wholes.get(i % queries.size()));
    }
  }

  @Test
  void aLongScrollKeepsItsOrderThroughWritesAndTheLossOfANode() throws IOException {
    create("long", "'k': {'type': 'keyword'}");
    int count = 25_000;
    List<String> ids = IntStream.range(0, count).mapToObj(i -> "%05d".formatted(i)).toList();
    fill("long", ids, id -> "{'k': 'secret" + id + "'}");
    JsonNode page = open("long", "'size': 4000, 'sort': {'k': 'desc'}, '_source': false");
    var seen = new ArrayList<>(namesIn(page));
    fill("long", List.of("added"), _ -> "{'k': 'secret1'}");
    fill("long", ids.subList(0, 10), _ -> "{'k': 'z'}");
    fill("long", ids.subList(count - 10, count), _ -> "{'k': 'a'}");
    calls.ok("POST /long/_takedown/10000", "{}");
    cluster.kill("n2");
    page = pageAfter(page);
    seen.addAll(namesIn(page));
    cluster.start("n2");
    cluster.awaitGreen("n1");
    for (int pages = 2; pages < Math.ceilDiv(count, 4000); pages++) {
      page = pageAfter(page);
      seen.addAll(namesIn(page));
    }

    assertThat(page.at("/hits/total/value").asInt()).isEqualTo(count);
    assertThat(page.findValues("sort").getLast()).hasToString("[\"z\"]");
    assertThat(seen)
        .isEqualTo(
            ids.reversed().stream()
                .filter(id -> !id.equals("10000"))
                .map(id -> "long/" + id)
                .toList());
    try (Stream<Path> files = Files.list(cluster.data("n1").resolve("scrolls"))) {
      assertThat(files)
          .isNotEmpty()
          .allSatisfy(file -> assertThat(file).content(ISO_8859_1).doesNotContain("secret"));
    }
  }

  @Test
  void aScrollShowsNothingThatItsAliasHasComeToHide() {
    create("embargoed", "'open': {'type': 'boolean'}, 'body': {'type': 'text'}");
    calls.ok("PUT /embargoed/_alias/released", "{'filter': {'term': {'open': true}}}");
    fill("embargoed", List.of("1", "2", "3", "4"), _ -> "{'open': true, 'body': 'seal'}");
    JsonNode first = open("released", "'size': 1, 'query': {'match': {'body': 'seal'}}");
    fill("embargoed", List.of("2"), _ -> "{'open': false, 'body': 'seal'}");
    fill("embargoed", List.of("3"), _ -> "{'open': true, 'body': 'other'}");

    assertThat(scroll(first)).containsExactly("embargoed/1", "embargoed/3", "embargoed/4");
  }

  @Test
  void aPatternOfIndicesKeepsInnerHits() {
    create("grouped", "'k': {'type': 'keyword'}");
    fill("grouped", List.of("1", "2"), _ -> "{'k': 'same'}");

    assertThat(
            search("group*", "'collapse': {'field': 'k', 'inner_hits': {}}")
                .findValuesAsText("_id"))
        .containsExactly("1", "1", "2");
  }

  @Test
  void aWalkGoesOnInACopyThatGainedItsFieldLater() {
    create("original", "'body': {'type': 'text'}");
    create("copy", "'day': {'type': 'date'}");
    List.of("original", "copy")
        .forEach(index -> fill(index, List.of("1", "2"), _ -> "{'body': 'seal'}"));
    String body =
        "'size': 1, 'sort': ['_score', '_id'], 'query': {'multi_match': {'query': 'seal'}}";

    assertThat(walk("copy", body, search("original", body), JsonNode::toString))
        .containsExactly("original/1", "copy/2");
  }

  @Test
  void aWalkRemembersToIgnoreWhatIsUnavailable() {
    calls.ok("PUT /behind", "{'aliases': {'front': {}}}");
    fill("behind", IDS, _ -> "{}");
    String search = "POST /front,absent/_search";

    assertThat(scroll(calls.ok(search + "?scroll=1m&ignore_unavailable=true", "{'size': 3}")))
        .hasSameSizeAs(IDS);
    JsonNode pit =
        calls.http().post("/front,absent/_search/point_in_time?ignore_unavailable=true", "").json();
    assertThat(
            namesIn(calls.ok("POST /_search", "{'pit': {'id': " + pit.required("pit_id") + "}}")))
        .hasSameSizeAs(IDS);
  }

  @Test
  void anExportShowsVersionsOnlyIfAsked() {
    create("versions", "");
    fill("versions", List.of("1"), _ -> "{}");

    assertThat(open("versions", "").findValues("_version")).isEmpty();
    assertThat(open("versions", "'version': true").findValues("_version")).hasSize(1);
    assertThat(search("versions", "'version': false").findValues("_version")).isEmpty();
    assertThat(search("versions", "").findValues("_version")).hasSize(1);
  }

  static List<Kind> dates() {
    return KINDS.stream().filter(kind -> kind.definition().contains("date")).toList();
  }

  @ParameterizedTest
  @MethodSource("dates")
  void aBucketsKeyCanBeSentBack(Kind kind) {
    String index = "keys-" + KINDS.indexOf(kind);
    create(index, "'f': " + kind.definition());
    create("an-empty-" + index, "");
    fill(
        index,
        IntStream.range(0, kind.values().size()).mapToObj(Integer::toString).toList(),
        id -> "{'f': " + kind.values().get(Integer.parseInt(id)) + "}");
    String days = "'date_histogram': {'field': 'f', 'calendar_interval': 'day', 'min_doc_count': 1";
    JsonNode buckets =
        search(index, "'aggs': {'a': {" + days + "}}}").at("/aggregations/a/buckets");

    int left = kind.values().size();
    for (JsonNode bucket : buckets) {
      for (String names : List.of(index, "*" + index)) {
        for (JsonNode key : List.of(bucket.get("key"), bucket.get("key_as_string"))) {
          assertThat(count(names, days + ", 'hard_bounds': {'min': " + key + "}}")).isEqualTo(left);
          assertThat(count(names, "'range': {'field': 'f', 'ranges': [{'from': " + key + "}]}"))
              .isEqualTo(left);
        }
        assertThat(
                count(
                    names,
                    "'date_range': {'field': 'f', 'ranges': [{'from': "
                        + bucket.get("key_as_string")
                        + "}]}"))
            .isEqualTo(left);
      }
      assertThat(
              namesIn(
                  search(
                      index,
                      "'sort': {'f': 'desc'}, 'search_after': ["
                          + bucket.get("key_as_string")
                          + "]")))
          .hasSize(kind.values().size() - left);
      left -= bucket.get("doc_count").asInt();
    }
    assertThat(left).isZero();
  }

  @Test
  void aDateThatTwoIndicesReadDifferentlyIsRefused() {
    create("formats-1", "'f': {'type': 'date', 'format': 'dd/MM/yyyy'}");
    create("formats-2", "'f': {'type': 'date', 'format': 'MM/dd/yyyy'}");
    fill("formats-1", List.of("1"), _ -> "{'f': '15/01/2020'}");
    fill("formats-2", List.of("1"), _ -> "{'f': '01/15/2020'}");
    String range = "'date_range': {'field': 'f', 'ranges': [{'to': '01/02/2020'}]";

    for (String body :
        List.of(
            "{'aggs': {'a': {" + range + "}}}}", "{'sort': 'f', 'search_after': ['01/02/2020']}")) {
      Http.Reply reply = calls.send("POST /formats-*/_search", body);
      assertThat(reply.status()).isEqualTo(400);
      assertThat(reply.text()).contains("[formats-2] reads");
    }
    assertThat(count("formats-*", range + ", 'format': 'dd/MM/yyyy'}")).isEqualTo(2);
  }

  @Test
  void nowIsOneMomentForAllIndices() {
    create("now-1", "'f': {'type': 'date'}");
    create("now-2", "'f': {'type': 'date'}");
    fill("now-2", List.of("1"), _ -> "{'f': 0}");
    String body =
        "'sort': {'f': 'desc'}, 'search_after': ['now'],"
            + " 'aggs': {'a': {'date_range': {'field': 'f', 'ranges': [{'to': 'now'}]}}}";

    for (int i = 0; i < 50; i++) {
      assertThat(namesIn(search("now-*", body))).containsExactly("now-2/1");
    }
  }

  private static int count(String index, String aggregation) {
    return search(index, "'aggs': {'a': {" + aggregation + "}}").findValues("doc_count").stream()
        .mapToInt(JsonNode::asInt)
        .sum();
  }

  /** The hits of a first page, which is asked for if it is null, and of all that follow it. */
  private static List<String> walk(
      String index, String body, JsonNode first, Function<JsonNode, String> client) {
    return readOn(
        first == null ? search(index, body) : first,
        page ->
            search(
                index,
                body
                    + page.findValues("sort")
                        .getLast()
                        .valueStream()
                        .map(client)
                        .collect(joining(", ", ", 'search_after': [", "]"))));
  }

  private static List<String> scroll(JsonNode first) {
    return readOn(first, PagesTest::pageAfter);
  }

  private static JsonNode pageAfter(JsonNode page) {
    String body = json("{'scroll_id': " + page.required("_scroll_id") + "}");
    return calls.http().post("/_search/scroll", body).json();
  }

  private static List<String> readOn(JsonNode first, Function<JsonNode, JsonNode> next) {
    var seen = new ArrayList<String>();
    for (JsonNode page = first;
        !namesIn(page).isEmpty() && seen.size() < 99;
        page = next.apply(page)) {
      seen.addAll(namesIn(page));
    }
    return seen;
  }

  private static List<String> namesIn(JsonNode page) {
    assertThat(page.has("hits")).as("%s", page).isTrue();
    return page.at("/hits/hits")
        .valueStream()
        .map(hit -> hit.get("_index").asText() + "/" + hit.get("_id").asText())
        .toList();
  }

  private static JsonNode open(String index, String body) {
    return calls.ok(
        "POST /" + index + "/_search?scroll=1m&search_type=dfs_query_then_fetch", "{" + body + "}");
  }

  private static JsonNode search(String index, String body) {
    return calls.ok(
        "POST /" + index + "/_search?allow_partial_search_results=false", "{" + body + "}");
  }

  private static void create(String index, String fields) {
    calls.ok(
        "PUT /" + index,
        "{'settings': {'number_of_shards': 2}, 'mappings': {'properties': {" + fields + "}}}");
  }

  private static void fill(String index, List<String> ids, Function<String, String> source) {
    String lines =
        ids.stream()
            .map(id -> "{'index': {'_id': '" + id + "'}}\n" + source.apply(id) + "\n")
            .collect(joining());
    assertThat(calls.ok("POST /" + index + "/_bulk", lines).findValues("error")).isEmpty();
  }

  private static <T> T pick(Random random, List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
