package quillstone.api;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Under a random analyzer, a document is found by its own text in every query that should. */
class OwnTextTest {
  private static final List<String> WORDS =
      List.of(
          "Müller", "KÖLN", "cologne", "Straße", "ﬁfth", "Supreme", "Courts", "running", "Жалоба",
          "SCOTUS", "Œuvre");

  private static final List<String> OTHER_TEXT =
      List.of(
          "of",
          "the",
          "supreme court",
          "supreme bench",
          "21-cv-88",
          "Wi-Fi",
          "McCain",
          "§",
          "O’Neil");

  private static final String SYNONYMS =
      "'lenient':true,'synonyms':['scotus, supreme court, supreme bench, court of courts','köln, cologne']";

  private static final List<String> OF_CHARS =
      List.of("'folded'", "{'type':'mapping','mappings':'ü=>ue,f=>ph'}");

  private static final List<String> OF_LETTERS =
      List.of(
          "'lowercase'",
          "'uppercase'",
          "'asciifolding'",
          "'folded'",
          "'icu_folding'",
          "'icu_normalizer'",
          "'cjk_width'");

  private static final String BOTH_FORMS = "{'type':'asciifolding','preserve_original':true}";

  private static final List<String> OF_WORDS =
      List.of(
          "'stop'",
          "{'type':'stop','stopwords':'of,the'}",
          "'porter_stem'",
          "'kstem'",
          "'reverse'",
          "'apostrophe'",
          "'word_delimiter_graph'");

  private static final List<String> STACKING =
      List.of(
          BOTH_FORMS,
          "'keyword_repeat','porter_stem'",
          "{'type':'edge_ngram','min_gram':2,'max_gram':3}",
          "{'type':'synonym'," + SYNONYMS + "}");

  private static final List<String> FOR_TEXT =
      List.of(
          "{'match':{'f':{'query':'@','operator':'and'}}}",
          "{'match':{'f':{'query':'@','minimum_should_match':'100%','fuzziness':1}}}",
          "{'match':{'f':{'query':'@','operator':'and','auto_generate_synonyms_phrase_query':false}}}",
          "{'match_phrase':{'f':'@'}}",
          "{'match_phrase_prefix':{'f':{'query':'@','max_expansions':5}}}",
          "{'match_bool_prefix':{'f':{'query':'@','operator':'and'}}}",
          "{'intervals':{'f':{'match':{'query':'@'}}}}",
          "{'query_string':{'query':'\\'@\\''}}",
          "{'simple_query_string':{'query':'\\'@\\''}}",
          "{'search_box':{'query':'\\'@\\''}}");

  /** Each is for a word {@code @}, whose start is {@code #}. */
  private static final List<String> FOR_TYPED_WORD =
      List.of(
          "{'query_string':{'query':'f:#*'}}",
          "{'query_string':{'query':'f:#?*'}}",
          "{'query_string':{'query':'f:/#\\\\D+/'}}",
          "{'query_string':{'query':'f:@~1'}}",
          "{'query_string':{'query':'f:[@ TO @]'}}",
          "{'simple_query_string':{'query':'#*'}}",
          "{'search_box':{'query':'#*'}}",
          "{'search_box':{'query':'f:#?*'}}",
          "{'match_bool_prefix':{'f':'#'}}");

  private static final List<String> FOR_EXACT_WORD =
      List.of(
          "{'term':{'f':'@'}}",
          "{'terms':{'f':['@']}}",
          "{'prefix':{'f':'#'}}",
          "{'wildcard':{'f':'#?*'}}",
          "{'regexp':{'f':'(#)+.+'}}",
          "{'fuzzy':{'f':'@'}}",
          "{'range':{'f':{'gte':'@','lte':'@'}}}");

  private SplittableRandom random;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 15));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aTextIsFoundWhole(long seed) throws IOException {
    random = new SplittableRandom(seed);
    var filters = new ArrayList<>(some(OF_LETTERS, 2));
    filters.addAll(some(OF_WORDS, 2));
    filters.addAll(some(STACKING, 1));
    String parts = parts(some(OF_CHARS, 1));
    var ofQueries = new ArrayList<>(filters);
    if (filters.stream().noneMatch(STACKING::contains)) {
      ofQueries.add("{'type':'synonym_graph'," + SYNONYMS + "}");
    }
    List<String> texts =
        Stream.generate(
                () ->
                    Stream.of(
                            some(OTHER_TEXT, 1),
                            List.of(any(WORDS)),
                            some(OTHER_TEXT, 1),
                            some(WORDS, 1))
                        .flatMap(List::stream)
                        .collect(joining(" ")))
            .limit(8)
            .toList();
    checkText(parts, filters, ofQueries, texts, FOR_TEXT);
    ofQueries.replaceAll(filter -> filter.replace("synonym_graph", "synonym"));
    checkText(parts, filters, ofQueries, texts, FOR_TEXT);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void anUnstemmedWordIsFoundByItsPieces(long seed) throws IOException {
    random = new SplittableRandom(seed);
    var filters = new ArrayList<>(some(OF_LETTERS, 3));
    filters.addAll(some(List.of(BOTH_FORMS), 1));
    checkText(parts(some(OF_CHARS, 2)), filters, filters, WORDS, FOR_TYPED_WORD);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aFoldedWordIsFoundAsWritten(long seed) throws IOException {
    random = new SplittableRandom(seed);
    var filters = new ArrayList<>(some(OF_LETTERS, 2));
    filters.add(random.nextInt(filters.size() + 1), "'folded'");
    checkText(parts(some(List.of("'folded'"), 1)), filters, filters, WORDS, FOR_EXACT_WORD);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aKeywordIsFoundAsWritten(long seed) throws IOException {
    random = new SplittableRandom(seed);
    check(
        "'normalizer':{'own':{'char_filter':%s,'filter':%s}}"
            .formatted(some(OF_CHARS, 2), some(OF_LETTERS, 3)),
        "'type':'keyword','normalizer':'own'",
        WORDS,
        Stream.concat(FOR_EXACT_WORD.stream(), FOR_TYPED_WORD.stream()).toList());
  }

  @ParameterizedTest
  @CsvSource({"synonym, true", "synonym, false", "synonym_graph, false"})
  void aSynonymAfterAStopWordKeepsItsText(String type, boolean alsoIndexed) throws IOException {
    List<String> plain = List.of("'lowercase'", "'stop'");
    List<String> all = List.of("'lowercase'", "'stop'", "{'type':'" + type + "'," + SYNONYMS + "}");
    checkText(
        "'tokenizer':'standard'",
        alsoIndexed ? all : plain,
        all,
        List.of(
            "mayor of Cologne",
            "ruling of the supreme court today",
            "ruling of SCOTUS",
            "the supreme of court",
            "Köln and the Cologne of old"),
        FOR_TEXT);
  }

  @Test
  void theOlderFilterFindsAWordThatHasALongerSynonym() throws IOException {
    checkText(
        "'tokenizer':'standard'",
        List.of("'lowercase'"),
        List.of("'lowercase'", "{'type':'synonym'," + SYNONYMS + "}"),
        List.of("SCOTUS"),
        FOR_TEXT);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          synonym       | 'lowercase'                |
          synonym       | 'lowercase'                | ,'porter_stem'
          synonym       | 'lowercase'                | ,'stop'
          synonym_graph | 'lowercase'                | ,'stop'
          synonym       | 'lowercase','keyword_repeat','porter_stem','remove_duplicates' |
          synonym       | 'lowercase',{'type':'synonym','synonyms':['new, fresh']} |
          synonym       | 'lowercase',{'type':'synonym','synonyms':['new, all fresh']} |
          synonym       | 'lowercase',{'type':'synonym','synonyms':['new => all fresh']} |
          """)
  void eachOfSomeEqualsFindsAllOfThem(String type, String before, @Nullable String after)
      throws IOException {
    List<String> equals =
        List.of("scotus", "top court", "the nine", "court of last resort", "bench it", "us sc");
    String synonyms = "{'type':'%s','synonyms':['%s']}".formatted(type, String.join(", ", equals));
    String analysis =
        ("'analyzer':{'default':{'tokenizer':'standard','filter':[%1$s%3$s]},"
                + "'default_search':{'tokenizer':'standard','filter':[%1$s,%2$s%3$s]}}")
            .formatted(before, synonyms, requireNonNullElse(after, ""));
    for (String around : List.of("@", "old @ ruled", "@ ruled new law")) {
      String[] texts =
          Stream.concat(equals.stream(), Stream.of("top resort"))
              .map(each -> around.replace("@", each))
              .toArray(String[]::new);
      try (var index = new MappedIndex(analysis, "'type':'text'", texts)) {
        for (String text : List.of(texts).subList(0, equals.size())) {
          for (String form : List.of(FOR_TEXT.getFirst(), "{'match_phrase':{'f':'@'}}")) {
            String query = form.replace("@", text);
            assertThat(index.hits(query)).as(query).containsExactlyInAnyOrder(0, 1, 2, 3, 4, 5);
          }
        }
      }
    }
  }

  @Test
  void theOlderFilterAsksForNoPhrase() throws IOException {
    String analysis =
        "'analyzer':{'default':{'type':'standard'},'default_search':{'tokenizer':'standard','filter':"
            + "[{'type':'synonym','synonyms':['heart attack, myocardial infarction']}]}}";
    try (var index =
        new MappedIndex(
            analysis, "'type':'text'", "attack of the heart", "myocardial infarction", "heart")) {
      for (String all :
          List.of(
              "{'match':{'f':{'query':'heart attack','operator':'and'}}}",
              "{'match':{'f':{'query':'heart attack','minimum_should_match':2}}}",
              "{'multi_match':{'query':'heart attack','type':'cross_fields','operator':'and'}}",
              "{'query_string':{'query':'heart attack','default_operator':'and'}}",
              "{'intervals':{'f':{'match':{'query':'heart attack'}}}}",
              "{'search_box':{'query':'heart attack'}}")) {
        assertThat(index.hits(all)).as(all).containsExactlyInAnyOrder(0, 1);
      }
      assertThat(index.hits("{'match':{'f':'heart attack'}}")).containsExactlyInAnyOrder(0, 1, 2);
    }
  }

  @Test
  void wordsThatHaveOneForASynonymStayAPhrase() throws IOException {
    String analysis =
        "'analyzer':{'default':{'type':'standard'},'default_search':{'tokenizer':'standard','filter':"
            + "[{'type':'synonym','synonyms':['scotus, supreme court']}]}}";
    try (var index =
        new MappedIndex(analysis, "'type':'text'", "supreme court", "scotus", "supreme ruled")) {
      assertThat(index.hits("{'match':{'f':'supreme court'}}")).containsExactlyInAnyOrder(0, 1);
    }
  }

  @Test
  void aShorterSynonymLeavesAClauseForEachWordOfTheText() throws IOException {
    String analysis =
        "'analyzer':{'default':{'type':'standard'},'default_search':{'tokenizer':'standard','filter':"
            + "[{'type':'synonym','synonyms':['new york city, big apple']}]}}";
    try (var index =
        new MappedIndex(analysis, "'type':'text'", "city of new york", "big apple", "york")) {
      String match = "{'match':{'f':{'query':'new york city','minimum_should_match':%d}}}";
      assertThat(index.hits(match.formatted(3))).containsExactlyInAnyOrder(0, 1);
      assertThat(index.hits(match.formatted(1))).containsExactlyInAnyOrder(0, 1, 2);
      assertThat(index.hits("{'intervals':{'f':{'match':{'query':'new york city'}}}}")).contains(0);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"synonym", "synonym_graph"})
  void aSynonymThatStartsWithAStopWordKeepsItsText(String type) throws IOException {
    String synonyms = "{'type':'" + type + "','synonyms':['the supreme court, high old bench']}";
    checkText(
        "'tokenizer':'standard'",
        List.of("'stop'"),
        List.of(synonyms, "'stop'"),
        List.of("the supreme court", "when the supreme court ruled", "high old bench"),
        FOR_TEXT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"scotus => supreme court", "scotus, supreme court"})
  void aTextIsFoundIfItWasIndexedWithSomeOfTheSynonyms(String indexed) throws IOException {
    String filter = "'lowercase',{'type':'synonym','synonyms':['%s']}";
    checkText(
        "'tokenizer':'standard'",
        List.of(filter.formatted(indexed)),
        List.of(filter.formatted(indexed + "','doj, justice department")),
        List.of("SCOTUS ruled today", "DOJ", "when DOJ asked SCOTUS again", "supreme court ruled"),
        FOR_TEXT);
  }

  @Test
  void aWordIsFoundWhoseSynonymIsIndexedForAnother() throws IOException {
    String filter = "'lowercase',{'type':'synonym','synonyms':['ussc => supreme court'%s]}";
    checkText(
        "'tokenizer':'standard'",
        List.of(filter.formatted("")),
        List.of(filter.formatted(",'scotus, supreme court'")),
        List.of("SCOTUS"),
        FOR_TEXT);
  }

  /** The index has some of the rules of its queries, and several rules give the same words. */
  @ParameterizedTest
  @MethodSource("seeds")
  void aTextIsFoundWhicheverOfTheRulesItWasIndexedWith(long seed) throws IOException {
    random = new SplittableRandom(seed);
    List<String> inputs = List.of("ussc", "scotus", "doj", "high bench");
    var indexed = new ArrayList<>(List.of("'unused => word'"));
    var all = new ArrayList<>(indexed);
    for (String input : inputs) {
      String output = any(List.of("supreme court", "top court here", "nine"));
      boolean replaces = random.nextBoolean();
      String rule = "'%s => %s'".formatted(input, replaces ? output : input + ", " + output);
      all.add(rule);
      if (replaces || random.nextBoolean()) {
        indexed.add(rule);
      }
    }
    String filter = "{'type':'synonym','synonyms':%s}";
    checkText(
        "'tokenizer':'standard'",
        List.of(filter.formatted(indexed)),
        List.of(filter.formatted(all)),
        inputs.stream().flatMap(it -> Stream.of(it, "when " + it + " ruled on it")).toList(),
        FOR_TEXT);
  }

  private static void checkText(
      String parts,
      List<String> filters,
      List<String> ofQueries,
      List<String> texts,
      List<String> queries)
      throws IOException {
    check(
        "'analyzer':{'default':{%s,'filter':%s},'default_search':{%s,'filter':%s}}"
            .formatted(parts, filters, parts, ofQueries),
        "'type':'text'",
        texts,
        queries);
  }

  private static void check(String analysis, String field, List<String> texts, List<String> queries)
      throws IOException {
    try (var index = new MappedIndex(analysis, field, texts.toArray(String[]::new))) {
      for (int id = 0; id < texts.size(); id++) {
        String text = texts.get(id);
        for (String form : queries) {
          String query = form.replace("@", text).replace("#", text.substring(0, 3));
          assertThat(index.hits(query)).as("%s under %s", query, analysis).contains(id);
        }
      }
    }
  }

  private String parts(List<String> charFilters) {
    return "'char_filter':%s,'tokenizer':'%s'"
        .formatted(charFilters, any(List.of("standard", "whitespace", "letter")));
  }

  private List<String> some(List<String> choices, int most) {
    return Stream.generate(() -> any(choices)).limit(random.nextInt(most + 1)).toList();
  }

  private String any(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
