package quillstone.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.api.RawClient.Reply;
import quillstone.api.mapping.MappingJson;
import quillstone.api.mapping.PutValidator;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Action;
import quillstone.model.document.Key;
import quillstone.model.document.Outcome;
import quillstone.model.document.Write;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Answer;
import quillstone.model.search.Search;

/** A saved search must alert on just the documents that it would find in an index of them. */
class PercolationTest {
  private static final String MAPPING =
      """
      {'settings': {'analysis': {'analyzer': {'own': {'tokenizer': 'whitespace', 'filter': ['parts', 'lowercase', 'stop']}},
         'filter': {'parts': {'type': 'word_delimiter', 'preserve_original': true, 'catenate_all': true}}}},
       'mappings': {'properties': {'query': {'type': 'percolator'}, 'owner': {'type': 'keyword'},
        'title': {'type': 'text', 'analyzer': 'own'}, 'court': {'type': 'keyword'}, 'n': {'type': 'long'}, 'at': {'type': 'date'},
        'body': {'type': 'text', 'analyzer': 'english', 'fields': {'exact': {'type': 'text'}}}}}}""";
  private static final List<String> WORDS =
      List.of(
          "lease",
          "leases",
          "the",
          "of",
          "rent",
          "rental",
          "harbour",
          "co-op",
          "Élan",
          "tax.",
          "v",
          "dredging");

  private Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aSavedSearchAlertsOnWhatItWouldFind(int seed) throws IOException {
    random = new Random(seed);
    try (var alerts = MappedIndex.of(MAPPING);
        var plain = MappedIndex.of(MAPPING)) {
      var documents = new ArrayList<String>();
      for (int id = 0; id < 25; id++) {
        documents.add(
            "{'title': '%s', 'body': ['%s', '%s'], 'court': '%s', 'n': %d, 'at': '20%d0-01-01'}"
                .formatted(
                    words(3),
                    words(1 + random.nextInt(8)),
                    words(2),
                    words(1),
                    random.nextInt(4),
                    random.nextInt(9)));
        ok(plain.call("PUT /archive/_doc/" + id, documents.getLast()));
      }
      var finds = new TreeMap<Integer, List<Integer>>();
      for (int step = 0; step < 300; step++) {
        int id = random.nextInt(250);
        String query = query(2);
        if (step % 10 == 9) {
          alerts.call(
              random.nextBoolean() ? "DELETE /archive/_doc/" + id : "POST /archive/_takedown/" + id,
              "");
          finds.remove(id);
        } else {
          String source = "{'owner': 'o%d', 'query': %s}".formatted(id % 3, query);
          Reply put = alerts.call("PUT /archive/_doc/" + id, source);
          if (put.status() == 400) {
            assertThat(put.reason() + " in " + query)
                .containsPattern(
                    "looks for \\[((the|of) ?)+], of which \\S+ indexes no word"
                        + "|rule of \\[intervals] of which \\S+ indexes no word in .*'(the|of) (the|of)', 'max_gaps'");
            assertThat(query).containsAnyOf("must_not", " -the'", " -of'");
          }
          if (put.status() == 400
              ? storeAsAnEarlierReleaseDid(alerts, id, source)
              : put.status() != 410) {
            finds.put(id, plain.hits(query));
          }
        }
      }
      for (int first = 0; first < documents.size(); first++) {
        int from = first;
        int to = Math.min(documents.size(), from + (from % 4 == 0 ? 3 : 1));
        alerts.archive.missing = from % 5 == 4 ? ShardSet.range(1, 2) : ShardSet.EMPTY;
        var expected = new TreeMap<Integer, List<Integer>>();
        finds.forEach(
            (id, found) -> {
              List<Integer> slots =
                  found.stream().filter(it -> from <= it && it < to).map(it -> it - from).toList();
              if (!slots.isEmpty()
                  && id % 3 != 0
                  && !alerts.archive.missing.contains(Key.of("" + id, 3).shard())) {
                expected.put(id, slots);
              }
            });
        String search =
            """
            {'size': 40, 'sort': '_id', %s 'query': {'bool': {'must_not': {'term': {'owner': 'o0'}},
              'must': {'percolate': {'field': 'query', 'documents': %s}}}}}""";
        String url = "POST /archive/_search";
        if (!alerts.archive.missing.isEmpty()) {
          assertThat(alerts.call(url, search.formatted("", documents.subList(from, to))).status())
              .isEqualTo(503);
          url += "?allow_partial_search_results=true";
        }
        var shown = new TreeMap<Integer, List<Integer>>();
        for (String after = ""; after != null; ) {
          Reply page = ok(alerts.call(url, search.formatted(after, documents.subList(from, to))));
          assertThat(page.at("/coverage/partial").asBoolean()).isEqualTo(url.contains("?"));
          after = null;
          for (JsonNode hit : page.at("/hits/hits")) {
            shown.put(
                hit.get("_id").asInt(),
                hit.at("/fields/_percolator_document_slot")
                    .valueStream()
                    .map(JsonNode::asInt)
                    .toList());
            after = "'search_after': " + hit.get("sort") + ",";
          }
        }
        assertThat(shown).as("%s", documents.subList(from, to)).isEqualTo(expected);
      }
    }
  }

  private static boolean storeAsAnEarlierReleaseDid(MappedIndex alerts, int id, String source) {
    var put = new Write(Action.PUT, "" + id, 0, source.replace('\'', '"').getBytes(UTF_8));
    return alerts.archive.write(List.of(put), 0).join().getFirst() instanceof Outcome.Written;
  }

  /** Each would have been saved while the index had only the field {@code f0}. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'query_string': {'query': '%s lea*'}}",
        "{'simple_query_string': {'query': '%s lease~1'}}",
        "{'multi_match': {'query': '%s lease', '_name': 'named'}}",
        "{'multi_match': {'query': 'lease', 'fields': 'f*'}}",
        "{'multi_match': {'query': 'a lease', 'type': 'phrase', 'fields': 'f*'}}",
        "{'bool': {'must_not': {'multi_match': {'query': '%s rent', 'fields': 'f*'}}}}"
      })
  void aSavedSearchStillRunsOnceItsIndexHasManyMoreFields(String query) throws IOException {
    String fields =
        IntStream.range(0, 800)
            .mapToObj("'f%d': {'type': 'text'}"::formatted)
            .collect(joining(","));
    String filled = IntStream.range(2, 60).mapToObj("'f%d': 'x'"::formatted).collect(joining(","));
    String words = IntStream.range(0, 100).mapToObj("w%d*"::formatted).collect(joining(" "));
    try (var alerts =
        MappedIndex.of(
            """
            {'mappings': {'properties': {'query': {'type': 'percolator'}, %s, 'fn': {'type': 'long'},
              'fd': {'type': 'text', 'index_options': 'docs'}}}}"""
                .formatted(fields))) {
      storeAsAnEarlierReleaseDid(alerts, 1, "{'query': " + query.replace("%s", words) + "}");

      Reply reply =
          alerts.call(
              "POST /archive/_search?timeout=60s",
              """
              {'query': {'percolate': {'field': 'query', 'documents':
                [{'f1': 'rent', 'fn': 1}, {'f700': 'a lease', 'fd': 'x', %s}]}}}"""
                  .formatted(filled));

      assertThat(ok(reply).at("/hits/hits/0/fields/_percolator_document_slot")).hasToString("[1]");
      assertThat(reply.at("/_shards/failed").asInt()).isZero();
    }
  }

  @Test
  void onlyTheSearchesThatMayMatchAreFetched() throws IOException {
    try (var alerts = MappedIndex.of(MAPPING)) {
      List<String> texts =
          List.of(
              "harbour lease",
              "harbour storm",
              "\\\"lease harbour\\\"",
              "dredg*",
              "storm OR flood",
              "n:4");
      for (int id = 0; id < texts.size(); id++) {
        ok(
            alerts.call(
                "PUT /archive/_doc/" + id,
                "{'query': {'query_string': {'default_operator': 'and', 'fields': ['body*', 'n'], 'lenient': true, 'query': '%s'}}}"
                    .formatted(texts.get(id))));
      }
      var searches = new ArrayList<Search>();
      alerts.archive.onSearch = searches::add;

      assertThat(
              alerts.hits(
                  "{'percolate': {'field': 'query', 'document': {'body': 'harbour lease', 'n': 3}}}"))
          .containsExactly(0);
      assertThat(alerts.archive.search(searches.getFirst(), false, 0).join())
          .isInstanceOfSatisfying(
              Answer.Found.class, found -> assertThat(found.ranked().hits()).hasSize(1));
    }
  }

  @Test
  void theTopHitsOfABucketShowTheirSlotsAndSnippets() throws IOException {
    try (var alerts = MappedIndex.of(MAPPING)) {
      ok(alerts.call("PUT /archive/_doc/1", "{'n': 7, 'query': {'match': {'body': 'harbour'}}}"));

      var hit =
          alerts
              .call(
                  "POST /archive/_search",
                  """
                  {'query': {'percolate': {'field': 'query',
                     'documents': [{'body': 'A lease'}, {'body': 'The harbour'}]}},
                   'aggs': {'readers': {'terms': {'field': 'n'},
                     'aggs': {'top': {'top_hits': {'highlight': {'fields': {'body': {}}}}}}}}}""")
              .at("/aggregations/readers/buckets/0/top/hits/hits/0");

      assertThat(hit.at("/fields/_percolator_document_slot")).hasToString("[1]");
      assertThat(hit.at("/highlight/1_body/0").asText()).isEqualTo("The <em>harbour</em>");
      assertThat(hit.has("_seq_no")).isFalse();
    }
  }

  @Test
  void aSavedSearchMayAskForOneSentence() throws IOException {
    try (var alerts = MappedIndex.of(MAPPING)) {
      ok(
          alerts.call(
              "PUT /archive/_doc/1",
              "{'query': {'search_box': {'connectors': true, 'query': 'lease /s rent'}}}"));
      String percolate = "{'percolate': {'field': 'query', 'document': {'body': '%s'}}}";

      assertThat(alerts.hits(percolate.formatted("The lease has a rent."))).containsExactly(1);
      assertThat(alerts.hits(percolate.formatted("There is a lease. Rent is due."))).isEmpty();
    }
  }

  @Test
  void aHitShowsTheDocumentsSnippetsAndTheClausesThatMatched() throws IOException {
    try (var alerts = MappedIndex.of(MAPPING)) {
      ok(
          alerts.call(
              "PUT /archive/_doc/1",
              """
          {'query': {'bool': {'should': [{'match': {'body': {'query': 'lease', '_name': 'a'}}}, {'terms': {'court': ['tax'], '_name': 'b'}}]}}}"""));
      ok(alerts.call("PUT /archive/_doc/filing", "{'body': 'Two leases'}"));
      String search =
          "{'highlight': {'fields': {'body': {}}}, 'query': {'percolate': {'field': 'query', '_name': 'p', 'index': 'archive', 'id': 'filing'}}}";

      assertThat(
              ok(alerts.call("POST /archive/_search", search))
                  .at("/hits/hits/0")
                  .toString()
                  .replace('"', '\''))
          .contains(
              "'body':['Two <em>leases</em>']",
              "'_percolator_document_slot_0_matched_queries':['a']",
              "'matched_queries':['p']");
      ok(alerts.call("POST /archive/_takedown/filing", ""));
      assertThat(alerts.call("POST /archive/_search", search).status()).isEqualTo(404);
    }
  }

  @ParameterizedTest
  @CsvSource({"rent, 1", "storm, 0"})
  void aSearchThatIsEditedBetweenTheRoundsAlertsAsItIsNow(String word, int alerted)
      throws IOException {
    try (var alerts = MappedIndex.of(MAPPING)) {
      ok(alerts.call("PUT /archive/_doc/1", saved("lease")));
      editAfterTheFirstRound(alerts, word);

      assertThat(
              alerts.hits("{'percolate': {'field': 'query', 'document': {'body': 'lease rent'}}}"))
          .hasSize(alerted);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'text'",
        "{}",
        "{'nested': {}}",
        "{'match': {'bdoy': 'x'}}",
        "{'range': {'at': {'gt': 'soon'}}}",
        "[{'match_all': {}}, {'match_all': {}}]",
        "{'percolate': {'field': 'query', 'document': {}}}"
      })
  void aSearchThatCouldNeverAlertIsNotSaved(String query) throws IOException {
    try (var alerts =
        MappedIndex.of(MAPPING.replace("'mappings': {", "'mappings': {'dynamic': true, "))) {
      assertThat(alerts.call("PUT /archive/_doc/1", "{'query': " + query + "}").status())
          .isEqualTo(400);
    }
  }

  @Test
  void anEditCostsNoAlertInAWholeAnswerThatMightHaveBeenPartial() throws IOException {
    try (var alerts = MappedIndex.of(MAPPING)) {
      ok(alerts.call("PUT /archive/_doc/1", saved("lease")));
      editAfterTheFirstRound(alerts, "rent");

      Reply reply =
          alerts.call(
              "POST /archive/_search?allow_partial_search_results=true",
              "{'query': {'percolate': {'field': 'query', 'document': {'body': 'lease rent'}}}}");
      assertThat(ok(reply).at("/hits/hits")).hasSize(1);
    }
  }

  @Test
  void aSearchThatIsEditedIntoAnotherReadersShowsItsNewSlots() throws IOException {
    try (var alerts = MappedIndex.of(MAPPING)) {
      ok(alerts.call("PUT /archive/_doc/1", saved("lease")));
      ok(alerts.call("PUT /archive/_doc/2", saved("rent")));
      editAfterTheFirstRound(alerts, "rent");

      assertThat(slotsOfTheFirstHit(alerts, List.of("{'body': 'lease'}", "{'body': 'rent'}")))
          .isEqualTo("[1]");
    }
  }

  /** Each round of the search follows one of the writes. No write changes {@code _version}. */
  @ParameterizedTest
  @CsvSource({"lease rent", "lease rent lease", "lease tax lease", "lease harbour lease"})
  void aHitShowsTheSlotsOfItsOwnSearchHoweverThatIsEdited(String edits) throws IOException {
    List<String> words = List.of("lease", "rent", "tax");
    try (var alerts = MappedIndex.of(MAPPING)) {
      ok(alerts.call("PUT /archive/_doc/1?version=7&version_type=external", saved("lease")));
      ok(alerts.call("PUT /archive/_doc/2", saved("rent")));
      editBeforeEachRound(alerts, edits.split(" "));

      Reply reply =
          alerts.call(
              "POST /archive/_search",
              "{'sort': '_id', 'query': {'percolate': {'field': 'query', 'documents':"
                  + " [{'body': 'lease'}, {'body': 'rent'}, {'body': 'tax'}]}}}");

      JsonNode hit = ok(reply).at("/hits/hits/0");
      assertThat(hit.at("/_id").asText()).isEqualTo("1");
      assertThat(hit.at("/fields/_percolator_document_slot"))
          .hasToString("[" + words.indexOf(hit.at("/_source/query/match/body").asText()) + "]");
    }
  }

  /** The search that Bob has for a moment does not match. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSearchThatIsOffThePageCountsOnlyAsItWasWhenItMatched(boolean filters) throws IOException {
    try (var alerts = MappedIndex.of(MAPPING)) {
      String owned = "{\"owner\": \"%s\", \"query\": {\"match\": {\"body\": \"%s\"}}}";
      String anns = owned.formatted("ann", "lease");
      ok(alerts.call("PUT /archive/_doc/1", anns));
      var _ = writeBeforeEachRound(alerts, List.of("", owned.formatted("bob", "harbour"), anns));
      String percolate = "{'percolate': {'field': 'query', 'document': {'body': 'lease rent'}}}";
      String search =
          filters
              ? "{'size': 0, 'query': {'bool': {'filter': [%s, {'term': {'owner': 'bob'}}]}}}"
              : "{'size': 0, 'query': %s, 'aggs': {'owners': {'terms': {'field': 'owner'}}}}";

      Reply answer = ok(alerts.call("POST /archive/_search", search.formatted(percolate)));

      assertThat(answer.at("/hits/total/value").asInt()).isEqualTo(filters ? 0 : 1);
      assertThat(answer.at("/aggregations").findValuesAsText("key"))
          .isEqualTo(filters ? List.of() : List.of("ann"));
    }
  }

  @Test
  void aSearchOfNothingButTheMatchesCountsNoEdits() throws IOException {
    try (var alerts = MappedIndex.of(MAPPING)) {
      ok(alerts.call("PUT /archive/_doc/1", saved("lease")));
      var facets = new AtomicInteger();
      alerts.archive.onSearch = search -> facets.addAndGet(search.facets().size());

      assertThat(slotsOfTheFirstHit(alerts, List.of("{'body': 'lease'}"))).isEqualTo("[0]");
      assertThat(facets).hasValue(0);
    }
  }

  @Test
  void aPartialAnswerShowsNoSearchThatHasCeasedToMatch() throws IOException {
    try (var alerts = MappedIndex.of(MAPPING)) {
      ok(alerts.call("PUT /archive/_doc/1", saved("lease")));
      int other = (Key.of("1", 3).shard() + 1) % 3;
      alerts.archive.missing = ShardSet.range(other, other + 1);
      editAfterTheFirstRound(alerts, "harbour");

      Reply reply =
          alerts.call(
              "POST /archive/_search?allow_partial_search_results=true",
              "{'query': {'percolate': {'field': 'query', 'document': {'body': 'lease'}}}}");
      assertThat(ok(reply).at("/hits/hits")).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({"'', false", "?seq_no_primary_term=true, true", "?scroll=1m, false"})
  void aWriteThatLeavesASearchAsItIsCostsNoSecondTry(String options, boolean showsSeqNo)
      throws IOException {
    try (var alerts = MappedIndex.of(MAPPING)) {
      ok(alerts.call("PUT /archive/_doc/1", saved("lease")));
      String search = "{'query': {'percolate': {'field': 'query', 'document': {'body': 'lease'}}}}";
      AtomicInteger undisturbed = editBeforeEachRound(alerts);
      ok(alerts.call("POST /archive/_search" + options, search));
      AtomicInteger rounds = editBeforeEachRound(alerts, "lease", "lease");

      JsonNode hits = ok(alerts.call("POST /archive/_search" + options, search)).at("/hits/hits");

      assertThat(hits).hasSize(1);
      assertThat(hits.get(0).has("_seq_no")).isEqualTo(showsSeqNo);
      assertThat(rounds).hasValue(undisturbed.get());
    }
  }

  @Test
  void theOtherDocumentsOfARequestPushOutNoWordOfAPrefix() throws IOException {
    try (var alerts = MappedIndex.of(MAPPING)) {
      ok(
          alerts.call(
              "PUT /archive/_doc/1", "{'query': {'match_phrase_prefix': {'body': 'rent d'}}}"));
      var documents = new ArrayList<>(List.of("{'body': 'rent due'}"));
      for (int i = 0; i < 60; i++) {
        documents.add("{'body': 'docket%d'}".formatted(i));
      }

      assertThat(slotsOfTheFirstHit(alerts, documents)).isEqualTo("[0]");
    }
  }

  @Test
  void onlyAStoredDocumentHasAnId() throws IOException {
    try (var alerts = MappedIndex.of(MAPPING)) {
      ok(alerts.call("PUT /archive/_doc/1", "{'query': {'ids': {'values': ['0']}}}"));
      ok(alerts.call("PUT /archive/_doc/2", "{'query': {'ids': {'values': ['filing']}}}"));
      ok(alerts.call("PUT /archive/_doc/filing", "{'body': 'lease'}"));

      assertThat(alerts.hits("{'percolate': {'field': 'query', 'document': {}}}")).isEmpty();
      assertThat(
              alerts.hits("{'percolate': {'field': 'query', 'index': 'archive', 'id': 'filing'}}"))
          .containsExactly(2);
    }
  }

  @Test
  void aStoredDocumentOfAnotherRoutingIsAbsent() throws IOException {
    try (var alerts = MappedIndex.of(MAPPING)) {
      ok(alerts.call("PUT /archive/_doc/1", "{'query': {'match': {'body': 'lease'}}}"));
      ok(alerts.call("PUT /archive/_doc/2?routing=north", "{'body': 'lease'}"));
      ok(alerts.call("PUT /archive/_doc/3", "{'body': 'lease'}"));
      String clause =
          "{'percolate': {'field': 'query', 'index': 'archive', 'id': '%d', 'routing': '%s'}}";

      assertThat(alerts.hits(clause.formatted(2, "north"))).containsExactly(1);
      assertThat(alerts.hits(clause.formatted(2, ""))).containsExactly(1);
      for (int id : List.of(2, 3)) {
        String search = "{'query': " + clause.formatted(id, "south") + "}";
        assertThat(alerts.call("POST /archive/_search", search).status()).isEqualTo(404);
      }
    }
  }

  @Test
  void aSearchWithNoValueInItGainsTheFieldOfItsTemplate() {
    Mapping mapping =
        MappingJson.parse(
            """
            {"mappings": {"dynamic": true,
              "dynamic_templates": [{"saved": {"match": "query", "mapping": {"type": "percolator"}}}]}}"""
                .getBytes(UTF_8));
    var put = new Write(Action.PUT, "1", 0, "{\"query\": {\"match_all\": {}}}".getBytes(UTF_8));

    assertThat(PutValidator.extendedFor(mapping, Map.of(), List.of(put)).field("query"))
        .isNotNull();
  }

  private static String saved(String word) {
    return "{\"query\": {\"match\": {\"body\": \"" + word + "\"}}}";
  }

  private static void editAfterTheFirstRound(MappedIndex alerts, String word) {
    var _ = editBeforeEachRound(alerts, "", word);
  }

  /** Saves search 1 for each word in turn, unless that is empty, and counts the rounds. */
  private static AtomicInteger editBeforeEachRound(MappedIndex alerts, String... words) {
    return writeBeforeEachRound(
        alerts, Stream.of(words).map(word -> word.isEmpty() ? "" : saved(word)).toList());
  }

  private static AtomicInteger writeBeforeEachRound(MappedIndex alerts, List<String> sources) {
    var rounds = new AtomicInteger();
    alerts.archive.onSearch =
        _ -> {
          int round = rounds.getAndIncrement();
          if (round < sources.size() && !sources.get(round).isEmpty()) {
            alerts.archive.afterReads.add(
                new Write(Action.PUT, "1", 0, sources.get(round).getBytes(UTF_8)));
            var _ = alerts.archive.get(List.of("1"), 0);
          }
        };
    return rounds;
  }

  private static String slotsOfTheFirstHit(MappedIndex alerts, List<String> documents)
      throws IOException {
    String search =
        "{'sort': '_id', 'query': {'percolate': {'field': 'query', 'documents': %s}}}"
            .formatted(documents);
    return ok(alerts.call("POST /archive/_search", search))
        .at("/hits/hits/0/fields/_percolator_document_slot")
        .toString();
  }

  private String query(int depth) {
    String field = List.of("title", "body", "body.exact").get(random.nextInt(3));
    return switch (random.nextInt(depth == 0 ? 12 : 17)) {
      case 0 ->
          "{'match': {'%s': {'query': '%s', 'operator': 'and'}}}"
              .formatted(field, words(1 + random.nextInt(4)));
      case 1, 2 ->
          "{'match_phrase': {'%s': {'query': '%s', 'slop': %d}}}"
              .formatted(field, words(2 + random.nextInt(2)), random.nextInt(4) / 3);
      case 3 ->
          "{'multi_match': {'query': '%s', 'type': '%s', 'operator': 'and', 'fields': ['title', 'body*']}}"
              .formatted(
                  words(2),
                  List.of("cross_fields", "phrase", "best_fields", "phrase_prefix", "bool_prefix")
                      .get(random.nextInt(5)));
      case 4 -> "{'terms': {'court': ['%s', '%s']}}".formatted(words(1), words(1));
      case 5 -> "{'term': {'n': %d}}".formatted(random.nextInt(4));
      case 6 ->
          "{'range': {'at': {'gte': '20%d0-01-01', 'lte': 'now+30y'}}}"
              .formatted(random.nextInt(9));
      case 7 ->
          "{'wildcard': {'%s': '%s'}}"
              .formatted(
                  field, List.of("leas*", "re*", "*our", "rent?l", "élan*").get(random.nextInt(5)));
      case 8 -> "{'fuzzy': {'%s': '%sx'}}".formatted(field, words(1));
      case 9 ->
          "{'span_near': {'slop': %d, 'clauses': [{'span_term': {'title': 'lease'}}, {'span_multi': {'match': {'prefix': {'title': '%s'}}}}]}}"
              .formatted(random.nextInt(2), random.nextBoolean() ? "rent" : "h");
      case 10 ->
          "{'intervals': {'%s': {'match': {'query': '%s', 'max_gaps': 1}}}}"
              .formatted(field, words(2));
      case 11 ->
          "{'simple_query_string': {'query': '%s -%s', 'default_operator': 'and'}}"
              .formatted(words(2), words(1));
      case 12 -> "{'dis_max': {'queries': [%s, %s]}}".formatted(query(depth - 1), query(depth - 1));
      case 13 ->
          "{'bool': {'should': [%s, %s, %s], 'minimum_should_match': %d}}"
              .formatted(query(depth - 1), query(depth - 1), query(depth - 1), random.nextInt(3));
      default ->
          "{'bool': {'%s': %s, '%s': %s}}"
              .formatted(
                  random.nextBoolean() ? "must" : "should",
                  query(depth - 1),
                  random.nextBoolean() ? "filter" : "must_not",
                  query(depth - 1));
    };
  }

  private String words(int count) {
    return random.ints(count, 0, WORDS.size()).mapToObj(WORDS::get).collect(joining(" "));
  }

  private static Reply ok(Reply reply) {
    assertThat(reply.status()).as(reply.body()).isBetween(200, 201);
    return reply;
  }
}
