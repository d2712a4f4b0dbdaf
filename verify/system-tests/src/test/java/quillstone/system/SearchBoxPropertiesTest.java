package quillstone.system;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quillstone.system.harness.JsonCalls;
import quillstone.system.harness.RunningCluster;
import quillstone.testkit.search.RealPassages;
import quillstone.testkit.search.RealText;

/** What holds for a search box and for {@code words_in_any_field}, whatever the analyzers. */
class SearchBoxPropertiesTest {
  private static final String ANALYSIS =
      """
      'filter': {
        'short': {'type': 'synonym', 'synonyms': ['supreme court => scotus', 'tax fraud => fiscal crime']},
        'same': {'type': 'synonym_graph', 'synonyms': ['scotus, supreme court', 'bor, bill of rights']}},
      'char_filter': {'cite': {'type': 'mapping', 'mappings': ['section 1983 => s1983']}},
      'analyzer': {
        'short': {'tokenizer': 'standard', 'char_filter': ['cite'], 'filter': ['short', 'stop']},
        'same': {'tokenizer': 'standard', 'filter': ['same']}}""";
  private static final List<String> FIELDS =
      List.of(
          "'analyzer': 'standard'",
          "'analyzer': 'english'",
          "'analyzer': 'english', 'fields': {'exact': {'type': 'text'}}",
          "'analyzer': 'german'",
          "'analyzer': 'simple'",
          "'analyzer': 'whitespace'",
          "'analyzer': 'short'",
          "'analyzer': 'standard', 'search_analyzer': 'same'");
  private static final List<String> PIECES =
      List.of(
          "the",
          "will",
          "war",
          "77",
          "§",
          "flood",
          "scotus",
          "supreme court",
          "tax fraud",
          "section 1983",
          "bill of rights");
  private static final String BOX = "{'search_box': {'query': '%s'}}";
  private static final String STRING =
      "{'query_string': {'query': '%s', 'default_operator': 'and', 'words_in_any_field': true}}";
  private static final List<String> FORMS =
      List.of(BOX, STRING, STRING.replace("query_string", "simple_query_string"));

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
    return IntStream.range(0, Integer.getInteger("seeds", FIELDS.size()));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void matchesDependOnTheDocumentAlone(int seed) {
    var random = new Random(seed);
    String index = "seed-" + seed + "-full";
    var texts = new ArrayList<String>();
    var sources = new ArrayList<String>();
    for (int id = 0; id < 20; id++) {
      texts.add(words(random) + " ruled");
      String other = random.nextBoolean() ? "" : ", 'c': '" + words(random) + "'";
      sources.add(
          "{'%s': '%s'%s}".formatted(pick(random, List.of("a", "b")), texts.get(id), other));
    }
    fill(
        index,
        String.join(
            ", ",
            text("a", FIELDS.get(seed % FIELDS.size())),
            text("b", pick(random, FIELDS)),
            text("c", pick(random, FIELDS))),
        sources);
    List<String> all = found(index, "{'match_all': {}}");

    var before = new LinkedHashMap<String, List<String>>();
    for (int id = 0; id < texts.size(); id++) {
      String form = pick(random, FORMS);
      String own = form.formatted(texts.get(id));
      assertThat(found(index, own)).as(own).contains(Integer.toString(id));

      String one = words(random);
      String other = words(random) + (random.nextBoolean() ? "" : " -" + pick(random, PIECES));
      List<String> matches = found(index, form.formatted(one));
      before.put(form.formatted(one), matches);
      before.put(form.formatted(other), found(index, form.formatted(other)));
      String negation = form.formatted("-(" + one + ")");
      assertThat(Stream.concat(matches.stream(), found(index, negation).stream()))
          .as(negation)
          .containsExactlyInAnyOrderElementsOf(all);

      var union = new TreeSet<>(matches);
      union.addAll(before.get(form.formatted(other)));
      String either =
          form.formatted(
              "(%s) %s (%s)".formatted(one, form.contains("simple") ? "|" : "OR", other));
      assertThat(found(index, either)).as(either).containsExactlyElementsOf(union);
    }

    fill("seed-" + seed + "-empty", text("a", pick(random, FIELDS)), List.of());
    calls.ok(
        "PUT /" + index + "/_mapping",
        "{'properties': {%s, %s, 'k': {'type': 'keyword'}, 'n': {'type': 'long'}}}"
            .formatted(text("d", pick(random, FIELDS)), text("e", pick(random, FIELDS))));
    before.forEach(
        (query, matches) ->
            assertThat(found("seed-" + seed + "-*", query)).as(query).isEqualTo(matches));
  }

  @Test
  void aRealPassageIsFoundHoweverItIsTypedAndEachOperatorTakesEffect() throws IOException {
    assumeTrue(RealText.isPresent());
    var real = new RealPassages();
    var softly = new SoftAssertions();
    List<String> fields = List.of("'analyzer': 'folded'", FIELDS.get(0), FIELDS.get(2));
    for (int i = 0; i < fields.size(); i++) {
      fill("real-" + i, text("body", fields.get(i)), List.of());
    }
    for (int seed = 0; seed < Integer.getInteger("passages", 45); seed++) {
      var random = new Random(seed);
      String index = "real-" + seed % fields.size();
      var passage = new TypedPassage(real.words(random, 12), random);
      var typeset = new TypedPassage(RealPassages.typeset(random, passage.words()), random);
      put(index, "near", passage.text());
      put(index, "far", passage.scattered());
      put(index, "typeset", typeset.text());
      String why = "seed " + seed + ": %s in %s";
      for (boolean connectors : List.of(false, true)) {
        for (var each : Map.of("near", passage, "typeset", typeset).entrySet()) {
          for (String form : each.getValue().pasted()) {
            softly
                .assertThat(typed(index, form, connectors))
                .as(why, form, each.getKey())
                .contains(each.getKey());
          }
        }
      }
      // A pattern fits terms, and so no word that has been stemmed.
      String unstemmed = fields.get(seed % fields.size()).contains("exact") ? "body.exact" : "body";
      List<Integer> places = passage.places();
      if (places.size() > 1) {
        int place = places.get(random.nextInt(places.size()));
        for (String form : passage.operated(place)) {
          String named = (random.nextBoolean() ? unstemmed + ":" : "") + form;
          softly
              .assertThat(typed(index, named, false))
              .as(why, named, passage.text())
              .contains("near");
        }
        for (String form : passage.joined(places.getFirst(), places.getLast(), unstemmed)) {
          softly
              .assertThat(typed(index, form, true))
              .as(why, form, passage.text())
              .contains("near")
              .doesNotContain("far");
        }
      }
    }
    softly.assertAll();
  }

  private static void put(String index, String id, String body) {
    calls.ok("PUT /" + index + "/_doc/" + id, "{'body': '" + RealPassages.escaped(body) + "'}");
  }

  /** The ids that it finds, or why it is refused. */
  private static List<String> typed(String index, String text, boolean connectors) {
    var reply =
        calls.send(
            "POST /" + index + "/_search?timeout=30s&_source=false",
            "{'query': {'search_box': {'query': '%s', 'connectors': %b}}}"
                .formatted(RealPassages.escaped(text), connectors));
    return reply.status() == 200 ? reply.ids() : List.of(reply.text());
  }

  @Test
  void aWordThatAnotherFieldStopsStillCounts() {
    fill(
        "stopped",
        text("summary", "'analyzer': 'german'"),
        List.of("{'title': 'war crimes'}", "{'title': 'tax crimes'}", "{'title': 'flood'}"));

    assertThat(found("stopped", BOX.formatted("war crimes"))).containsExactly("0");
    assertThat(found("stopped", BOX.formatted("crimes -war"))).containsExactly("1");
    assertThat(found("stopped", BOX.formatted("war OR flood"))).containsExactly("0", "2");
  }

  @Test
  void aGroupOfStopWordsIsAsOneOfThem() {
    fill(
        "groups",
        text("body", "'analyzer': 'english'"),
        List.of("{'body': 'Notice to or by the tenant, § 5'}", "{'title': 'notice tenant'}"));

    for (String typed : List.of("notice to OR by tenant", "(§ OR ¶) 5", "notice (by the)^2")) {
      assertThat(found("groups", BOX.formatted(typed))).as(typed).containsExactly("0");
    }
    for (String form : FORMS) {
      assertThat(found("groups", form.formatted("the tenant -storm"))).containsExactly("0");
      assertThat(found("groups", form.formatted("the -storm")))
          .isEqualTo(found("groups", form.formatted("the")));
    }
  }

  @Test
  void halfOfASynonymIsNone() {
    fill(
        "halves",
        text("body", "'analyzer': 'short'"),
        List.of("{'body': 'tax fraud'}", "{'body': 'crime'}"));

    assertThat(found("halves", STRING.replace("'and'", "'or'").formatted("tax AND fraud")))
        .containsExactly("0");
  }

  @Test
  void onlyWordsInARowMakeASynonym() {
    fill(
        "synonyms",
        text("body", FIELDS.getLast()),
        List.of(
            "{'body': 'scotus', 'title': 'ruled'}",
            "{'body': 'supreme court'}",
            "{'body': 'supreme', 'title': 'court ruled'}"));

    for (String form : FORMS) {
      assertThat(found("synonyms", form.formatted("ruled supreme court")))
          .containsExactly("0", "2");
    }
    assertThat(found("synonyms", BOX.formatted("body:(supreme court)"))).containsExactly("0", "1");
    assertThat(found("synonyms", BOX.formatted("supreme OR court"))).containsExactly("1", "2");
    assertThat(found("synonyms", BOX.formatted("supreme court OR tribunal")))
        .containsExactly("0", "1", "2");
  }

  @Test
  void aFieldOfOneIndexIsAFieldInAll() {
    fill("both-filings", "", List.of("{'title': 'review denied', 'year': 1983}"));
    fill("both-news", "", List.of("{}", "{'title': 'The year 1983 in review'}"));

    assertThat(found("both-*", BOX.formatted("year:1983"))).containsExactly("0");
    assertThat(found("both-*", BOX.formatted("review -year:1983"))).containsExactly("1");
    calls.ok("POST /both-*/_delete_by_query", "{'query': " + BOX.formatted("year:1983") + "}");
    assertThat(found("both-*", BOX.formatted("review"))).containsExactly("1");
  }

  @Test
  void aLeadingStarIsAWildcardOrPastedText() {
    fill(
        "stars",
        text("body", "'analyzer': 'english'"),
        List.of("{'title': 'unconstitutional'}", "{'body': '*The Filings* ruled'}"));

    for (String typed : List.of("*constitutional", "*constitution*", "*tional.")) {
      assertThat(found("stars", BOX.formatted(typed))).as(typed).containsExactly("0");
    }
    assertThat(found("stars", BOX.formatted("*The Filings* ruled"))).containsExactly("1");
  }

  private static String text(String name, String options) {
    return "'%s': {'type': 'text', %s}".formatted(name, options);
  }

  private static void fill(String index, String fields, List<String> sources) {
    calls.ok(
        "PUT /" + index,
        "{'settings': {'number_of_shards': 1, 'analysis': {%s}}, 'mappings': {'properties': {%s}}}"
            .formatted(ANALYSIS, fields));
    for (int id = 0; id < sources.size(); id++) {
      calls.ok("PUT /" + index + "/_doc/" + id, sources.get(id));
    }
  }

  private static List<String> found(String index, String query) {
    return calls.ids(index, "{'size': 99, 'query': " + query + "}").stream().sorted().toList();
  }

  private static String words(Random random) {
    return IntStream.range(0, random.nextInt(1, 4))
        .mapToObj(_ -> pick(random, PIECES))
        .collect(joining(" "));
  }

  private static <T> T pick(Random random, List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
