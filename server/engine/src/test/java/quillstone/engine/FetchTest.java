package quillstone.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.engine.TestIndex.ROOMY;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.model.document.Change;
import quillstone.model.schema.SourceFilter;
import quillstone.model.search.Fetch;
import quillstone.model.search.Hit;
import quillstone.model.search.Query;
import quillstone.model.search.Search;

class FetchTest {
  private static final Query SEAL = new Query.Term("body", "seal");

  @TempDir Path folder;
  private final Changes changes = new Changes(1);
  private TestIndex index;

  @BeforeEach
  void open() throws IOException {
    index = new TestIndex(folder, changes.collection, ROOMY);
  }

  @AfterEach
  void close() throws IOException {
    index.close();
  }

  @Test
  void everyFilterGivesWhatItWouldOfTheWholeSource() {
    Change filing =
        changes.putJson(
            "d",
            """
            { "title" : "a, \\"b\\" , " , "body":"%1$s", "n": 1.50 ,"o": {"p": [1, {"q": "%1$s"}]},
              "o.r": null, "t\\u0069tle2": 1, "titles": 2, "kind": ["é"]
            }"""
                .formatted("seal ".repeat(200)));
    index.apply(List.of(filing));
    index.checkpoint();
    List<List<String>> paths =
        List.of(
                "", "title", "title n", "title2", "body", "o", "o.r", "o.p.q", "*", "t*", "*y",
                "body o", "k*d")
            .stream()
            .map(text -> text.isEmpty() ? List.<String>of() : List.of(text.split(" ", -1)))
            .toList();

    for (List<String> includes : paths) {
      for (List<String> excludes : paths) {
        assertThat(
                new String(
                    hit(SEAL, new Fetch(true, includes, excludes, List.of())).source(), UTF_8))
            .as("%s without %s", includes, excludes)
            .isEqualTo(
                new String(new SourceFilter(includes, excludes).apply(filing.body()), UTF_8));
      }
    }
  }

  @Test
  void aNamedHitGetsItsTextWhereverItStands() {
    List<Change> filings =
        List.of("a", "b", "c").stream()
            .map(id -> changes.putJson(id, "{\"body\":\"seal\"}"))
            .toList();
    index.apply(filings);

    var found = index.search(Search.top(SEAL, 3, Fetch.SOURCE.alsoOf(List.of("b")).ofFirst(0)));

    assertThat(found.hits()).extracting(Hit::awaitsText).containsExactly(true, false, true);
    assertThat(found.hits().get(1).source()).isEqualTo(filings.get(1).body());
  }

  @Test
  void aSourceWithNoLongMemberComesBackByteForByte() {
    Change filing = changes.putJson("d", " { \"body\" : \"seal\" ,\n \"n\": 1 } ");
    index.apply(List.of(filing));

    assertThat(hit(SEAL, Fetch.SOURCE).source()).isEqualTo(filing.body());
  }

  @Test
  void aFiveMegabyteFilingIsOrdinary() throws IOException {
    var text = new StringBuilder();
    for (int word = 0; text.length() < 5 << 20; word++) {
      text.append("word").append(word % 90_000).append(' ');
    }
    Change filing = changes.put("d", text + "under seal");
    index.apply(List.of(filing));
    index.checkpoint();
    index.restart();

    assertThat(hit(phrase(0, "under", "seal"), Fetch.SOURCE).source()).isEqualTo(filing.body());
  }

  @Test
  void snippetsAreWholeSentencesInTheOrderOfTheText() {
    String filler = "Nothing of note is said in this sentence, which goes on for quite a while. ";
    index.apply(
        List.of(changes.put("d", "The seal is kept. " + filler.repeat(5) + "Break the Seal now.")));

    assertThat(snippets(SEAL, 40, 5, false))
        .containsExactly("The <em>seal</em> is kept.", "Break the <em>Seal</em> now.");
    assertThat(snippets(SEAL, 40, 1, false)).hasSize(1);
  }

  @Test
  void aFragmentSizeOfZeroGivesTheSentenceOfEachMatch() {
    String wordy = "A seal" + " goes on".repeat(200) + ".";
    index.apply(List.of(changes.put("d", "One. The seal is kept. Two. " + wordy + " Three.")));

    assertThat(snippets(SEAL, 0, 5, false))
        .containsExactly("The <em>seal</em> is kept.", wordy.replace("seal", "<em>seal</em>"));
  }

  @Test
  void aMatchIsFoundHoweverLateInTheFieldItIs() {
    String filler = "Routine docket entry. ".repeat(50_000);
    index.apply(List.of(changes.put("d", "Filed. " + filler + "Under seal.")));

    assertThat(snippets(SEAL, 0, 5, false)).containsExactly("Under <em>seal</em>.");
    assertThat(snippets(phrase(0, "under", "seal"), 0, 5, false)).hasSize(1);
    assertThat(snippets(new Query.Term("body", "filed"), 100, 0, false).getFirst())
        .endsWith("Under seal.");
  }

  @Test
  void aRareWordIsShownThoughACommonOneFillsTheFilingAndBothAreMarked() {
    String filler = "The court heard the court. ".repeat(5000);
    index.apply(List.of(changes.put("d", filler + "The court kept the seal. " + filler)));
    var either =
        new Query.Bool(
            List.of(), List.of(new Query.Term("body", "court"), SEAL), List.of(), List.of(), 0);

    assertThat(snippets(either, 0, 1, false))
        .containsExactly("The <em>court</em> kept the <em>seal</em>.");
  }

  @Test
  void aCitationEndsNoSentence() {
    index.apply(List.of(changes.put("d", "One. See Roe v. Wade, 410 U.S. 113, under seal. Two.")));

    assertThat(snippets(SEAL, 0, 5, false))
        .containsExactly("See Roe v. Wade, 410 U.S. 113, under <em>seal</em>.");
  }

  @Test
  void aPhraseWithSlopIsMarkedOnlyWhereItsWordsAreNear() {
    index.apply(List.of(changes.put("d", "under a b c d seal e f g under the seal")));

    assertThat(snippets(phrase(1, "under", "seal"), 100, 0, false))
        .containsExactly("under a b c d seal e f g <em>under</em> the <em>seal</em>");
  }

  @Test
  void aLongSentenceIsCutAtWords() {
    index.apply(List.of(changes.put("d", "word ".repeat(500) + "seal" + " word".repeat(500))));

    assertThat(snippets(SEAL, 30, 5, false).getFirst())
        .matches("(word )+<em>seal</em>( word)+")
        .hasSizeLessThan(50);
  }

  @Test
  void onlyWhatTheQueryMatchedIsMarked() {
    index.apply(List.of(changes.put("d", "seal filed under seal by a court under oath")));
    var query =
        new Query.Bool(
            List.of(phrase(0, "under", "seal")),
            List.of(new Query.Wildcard("body", "fil*"), new Query.Term("title", "court")),
            List.of(),
            List.of(phrase(0, "oath", "court")),
            0);

    assertThat(snippets(query, 100, 0, false))
        .containsExactly("seal <em>filed</em> <em>under</em> <em>seal</em> by a court under oath");
  }

  @Test
  void theTextIsEscapedWhenHtmlIsAskedForAndTheTagsAreNot() {
    index.apply(List.of(changes.put("d", "<script>'a' & \\\"b\\\"</script> seal")));

    assertThat(snippets(SEAL, 100, 0, true))
        .containsExactly(
            "&lt;script&gt;&#x27;a&#x27; &amp; &quot;b&quot;&lt;&#x2F;script&gt; <em>seal</em>");
  }

  @Test
  void noSnippetSpansTwoValuesOrComesFromAnOlderVersion() {
    index.apply(List.of(changes.put("d", "the secret seal")));
    index.checkpoint();
    index.apply(
        List.of(changes.putJson("d", "{\"body\": [\"one seal\", \"none\", \"seal two\"]}")));

    assertThat(snippets(SEAL, 100, 5, false))
        .containsExactly("one <em>seal</em>", "<em>seal</em> two");
    assertThat(hit(new Query.MatchAll(), highlighting("body", 100, 5, false)).highlights())
        .isEmpty();
  }

  @Test
  void aRangeOfTermsMarksThoseWithinIt() {
    index.apply(List.of(changes.put("d", "Seal the record")));

    assertThat(snippets(new Query.TermRange("body", "record", false, "t", true), 100, 0, false))
        .containsExactly("<em>Seal</em> the record");
  }

  @Test
  void aKeywordIsMarkedWhole() {
    index.apply(List.of(changes.putJson("d", "{\"source\": \"US Code\"}")));

    assertThat(
            hit(new Query.Term("source", "US Code"), highlighting("source", 100, 5, false))
                .highlights())
        .isEqualTo(Map.of("source", List.of("<em>US Code</em>")));
  }

  @Test
  void noCutFallsWithinAPhrase() {
    var holmes = new Query.Phrase("body", List.of("mr", "justice", "holmes"), List.of(0, 1, 2), 0);
    String marked = "<em>Mr</em>. <em>Justice</em> <em>Holmes</em>";
    for (int words = 0; words < 30; words++) {
      String text =
          "Decided. " + "Word ".repeat(words) + "Mr. Justice Holmes and Mr. Justice Holmes sat.";
      index.apply(List.of(changes.put("d", text)));
      for (int chars : List.of(0, 5, 30, 100)) {
        List<String> snippets = snippets(holmes, chars, 5, false);

        assertThat(snippets).allMatch(snippet -> !snippet.replace(marked, "").contains("<em>"));
        assertThat(String.join("|", snippets).split(marked, -1)).hasSize(3);
      }
    }
  }

  @Test
  void aPhraseWithSlopIsShownWholeIfItFits() {
    index.apply(List.of(changes.put("d", "One. It went under. The seal held. Two.")));

    assertThat(snippets(phrase(1, "under", "seal"), 30, 5, false))
        .containsExactly("It went <em>under</em>. The <em>seal</em> held.");
  }

  @Test
  void aPhraseThatFillsTheFilingIsStillShownWholeBesideARareWord() {
    String filler = "A court order. ".repeat(500);
    index.apply(List.of(changes.put("d", filler + "The seal of the court. Order it so.")));
    var either =
        new Query.Bool(
            List.of(), List.of(phrase(0, "court", "order"), SEAL), List.of(), List.of(), 0);

    assertThat(snippets(either, 0, 1, false))
        .containsExactly("The <em>seal</em> of the <em>court</em>. <em>Order</em>");
  }

  @Test
  void aNulIsTextAndEndsNoValue() {
    index.apply(
        List.of(changes.put("d", "Page one.\\u0000Kept under\\u0000seal.\\u0000Page three.")));

    assertThat(snippets(phrase(0, "under", "seal"), 100, 0, false))
        .containsExactly("Page one.\0Kept <em>under</em>\0<em>seal</em>.\0Page three.");
  }

  @Test
  void aWordThatTheAnalyzerCutsFromALongOneIsMarked() {
    index.apply(List.of(changes.put("d", "x".repeat(255) + "seal")));

    assertThat(snippets(SEAL, 100, 0, false)).containsExactly("x".repeat(255) + "<em>seal</em>");
  }

  @Test
  void aFieldWithNoMatchShowsItsStartUpToTheEndOfAWord() {
    index.apply(List.of(changes.putJson("d", "{\"body\":[\"\", \"A <b>motion granted\", \"x\"]}")));
    IntFunction<Map<String, List<String>>> start =
        chars ->
            marked(
                new Query.MatchAll(),
                new Fetch.Highlight(
                    "body", 100, 5, "[", "]", true, chars, null, false, List.of(), false),
                new Fetch.Highlight(
                    "title", 100, 5, "[", "]", true, chars, null, false, List.of(), false));

    assertThat(start.apply(7)).isEqualTo(Map.of("body", List.of("A &lt;b&gt;motion")));
    assertThat(start.apply(99)).isEqualTo(Map.of("body", List.of("A &lt;b&gt;motion granted")));
  }

  @Test
  void aFieldMayMarkAnotherQueryAndTheWordsOfOtherFields() {
    index.apply(List.of(changes.putJson("d", "{\"body\":\"seal the writ\"}")));
    Query both =
        new Query.DisMax(
            List.of(SEAL, new Query.Term("title", "writ"), new Query.Term("title", "seal")), 0);
    BiFunction<Boolean, List<String>, List<String>> snippets =
        (anyField, matched) ->
            marked(
                    SEAL,
                    new Fetch.Highlight(
                        "body", 100, 5, "[", "]", false, 0, both, anyField, matched, false))
                .get("body");

    assertThat(snippets.apply(false, List.of())).containsExactly("[seal] the writ");
    assertThat(snippets.apply(true, List.of())).containsExactly("[seal] the [writ]");
    assertThat(snippets.apply(false, List.of("body", "title")))
        .containsExactly("[seal] the [writ]");
  }

  private Map<String, List<String>> marked(Query query, Fetch.Highlight... fields) {
    return hit(query, new Fetch(false, List.of(), List.of(), List.of(fields))).highlights();
  }

  private static Query phrase(int slop, String first, String second) {
    return new Query.Phrase("body", List.of(first, second), List.of(0, 1), slop);
  }

  private List<String> snippets(Query query, int chars, int count, boolean html) {
    return hit(query, highlighting("body", chars, count, html)).highlights().get("body");
  }

  private static Fetch highlighting(String field, int chars, int count, boolean html) {
    var highlight = new Fetch.Highlight(field, chars, count, "<em>", "</em>", html);
    return new Fetch(false, List.of(), List.of(), List.of(highlight));
  }

  private Hit hit(Query query, Fetch fetch) {
    return index.search(Search.top(query, 1, fetch)).hits().getFirst();
  }
}
