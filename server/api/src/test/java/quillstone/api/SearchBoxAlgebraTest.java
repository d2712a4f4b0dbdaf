package quillstone.api;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quillstone.model.document.Change;
import quillstone.testkit.search.RealText;

/** The operators of a search box act on whole operands, whatever signs and analyzers there are. */
class SearchBoxAlgebraTest {
  private static final List<String> PASSAGES =
      List.of(
          "The claim under 42 U.S.C. § 1983 fails, as does that under §§ 1985(3) and 1986.",
          "A 401(k) or 403(b) plan may pay $ 500 to the widow; see ¶ 12 and 29 C.F.R. §2510.3-2(d).",
          "Dismissed under Rule 12(b)(6), clauses (b)(1) and (a)-(j), in No. 21-cv-88.",
          "See O’Connor & Sons v. AT&T, 98 F.Supp. 797, aff'd, 74 S.Ct. 686 — a 501(c)(3) body.",
          "[T]he carrier (re)insured I-95 work for € 40,000, and/or COVID19 losses at # 7.",
          "Title 46 App.:1247 covers Müller's café in 東京都 since 9/11.");

  /** A word with any signs before it. It has no operator, and no parenthesis without a partner. */
  private static final Pattern OPERAND =
      Pattern.compile(
          "(?U)(?<!\\S)(?:[§¶$€#&—]++ )?+(?!AND\\b|OR\\b|NOT\\b|[-+/]|w/|\\S*\\w:\\S)(?=\\S*\\w)"
              + "(?:[\\w§$&.,;:/'’\\[\\]-]|\\(\\w++\\))++(?!\\S)");

  private static final String ANALYSIS =
      """
      'filter': {'same': {'type': 'synonym_graph', 'synonyms': ['claim, cause of action']}},
      'analyzer': {
        'parts': {'tokenizer': 'whitespace', 'filter': ['word_delimiter_graph', 'lowercase']},
        'starts': {'tokenizer': 'standard', 'filter': [{'type': 'edge_ngram', 'max_gram': 4}]},
        'grams': {'tokenizer': 'ngram'},
        'icu': {'tokenizer': 'icu_tokenizer', 'filter': ['icu_folding']},
        'same': {'tokenizer': 'standard', 'filter': ['lowercase', 'same']}}""";

  private static final List<String> OPTIONS =
      List.of(
          "",
          ", 'index_options': 'docs'",
          ", 'copy_to': 'g'",
          ", 'fields': {'exact': {'type': 'text'}, 'whole': {'type': 'keyword'}}",
          ", 'search_quote_analyzer': 'standard', 'search_analyzer': 'same'");

  private static final List<String> ANALYZERS =
      List.of(
          ("legal standard folded simple keyword whitespace stop pattern english german french"
                  + " russian arabic cjk parts starts grams icu")
              .split(" ", -1));

  private static final List<String> OPERANDS = operandsOf(PASSAGES.stream());
  private static List<String> realOperands = OPERANDS;

  private MappedIndex index;
  private boolean connectors;

  @BeforeAll
  static void readRealText() throws IOException {
    if (RealText.isPresent()) {
      var json = new ObjectMapper();
      var cited = new ArrayList<String>();
      for (Change document : RealText.documents(1)) {
        String body = json.readTree(document.body()).path("body").asText();
        int sign = body.indexOf('§');
        if (sign >= 0) {
          cited.add(body.substring(sign, Math.min(body.length(), sign + 80)));
        }
      }
      realOperands = operandsOf(cited.stream());
    }
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", ANALYZERS.size() * OPTIONS.size()));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void anOperatorGovernsItsWholeOperand(int seed) throws IOException {
    var random = new Random(seed);
    List<String> operands = new ArrayList<>();
    for (int i = 0; i < 8; i++) {
      operands.add(pick(random, i < 6 ? OPERANDS : realOperands));
    }
    try (var opened = MappedIndex.of(definition(seed))) {
      index = opened;
      // No operand is such a number, which would find its document as an id.
      for (int id = 987_000; id < 987_016; id++) {
        String source =
            "{\"f\":%s,\"g\":%s}".formatted(text(random, operands), text(random, operands));
        assertThat(index.call("PUT /archive/_doc/" + id, source).status()).isEqualTo(201);
      }
      for (String a : operands) {
        connectors = random.nextBoolean();
        check(a, pick(random, operands), pick(random, operands));
      }
    }
  }

  private void check(String a, String b, String c) throws IOException {
    List<Integer> ofA = found(a);
    List<Integer> ofB = found(b);
    List<Integer> either = Stream.concat(ofA.stream(), ofB.stream()).distinct().sorted().toList();
    assertFinds(a + " OR " + b, either);
    assertFinds("(" + b + "|" + a + ")^2", either);

    assertFinds(a + " -" + b, without(ofA, ofB));
    assertFinds("NOT " + b + " " + a, without(ofA, ofB));
    String not = connectors ? " % " : " NOT ";
    assertFinds(a + not + b + " OR " + c, without(without(ofA, ofB), found(c)));

    List<Integer> inField =
        index.hits("{\"match\":{\"f\":{\"operator\":\"and\",\"query\":%s}}}".formatted(json(a)));
    assertFinds("f:" + a, found("f:(" + a + ")"));
    assertFinds("other:" + a, found("f:" + a));
    if (!a.contains(" ")) {
      assertFinds("f:" + a, inField);
    }
    assertFinds("empty:" + a, List.of());
    assertFinds("empty:" + a + " OR " + b, ofB);
  }

  private void assertFinds(String typed, List<Integer> ids) throws IOException {
    assertThat(found(typed)).as("%s, connectors %b", typed, connectors).isEqualTo(ids);
  }

  private List<Integer> found(String typed) throws IOException {
    return index.hits(
        "{\"search_box\":{\"query\":%s,\"connectors\":%b}}".formatted(json(typed), connectors));
  }

  private static String definition(int seed) throws IOException {
    String analyzer = ANALYZERS.get(seed % ANALYZERS.size());
    boolean isLegal = analyzer.equals("legal");
    String options = OPTIONS.get(seed / ANALYZERS.size() % OPTIONS.size());
    String field =
        isLegal
            ? "{'type': 'text'%s}".formatted(options.replace("'same'", "'default_search'"))
            : "{'type': 'text', 'analyzer': '%s'%s}".formatted(analyzer, options);
    return """
        {'settings': {'analysis': {%1$s}}, 'mappings': {'properties': {
          'f': %2$s, 'empty': %2$s, 'g': {'type': 'text'}, 'other': {'type': 'alias', 'path': 'f'}}}}"""
        .formatted(isLegal ? MappedIndex.legalAnalysis() : ANALYSIS, field);
  }

  /** Without the long plain words, so that most have a sign or are stop words. */
  private static List<String> operandsOf(Stream<String> passages) {
    return passages
        .flatMap(passage -> OPERAND.matcher(passage).results().map(MatchResult::group))
        .filter(word -> word.length() < 30 && (word.length() < 5 || !word.matches("\\p{L}+")))
        .toList();
  }

  private static String text(Random random, List<String> operands) {
    return json(
        Stream.generate(() -> pick(random, operands))
            .limit(random.nextInt(1, 4))
            .collect(joining(" ")));
  }

  private static List<Integer> without(List<Integer> ids, List<Integer> excluded) {
    return ids.stream().filter(id -> !excluded.contains(id)).toList();
  }

  /** The client would take an apostrophe for a quote. */
  private static String json(String text) {
    return TextNode.valueOf(text).toString().replace("'", "\\u0027");
  }

  private static String pick(Random random, List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
