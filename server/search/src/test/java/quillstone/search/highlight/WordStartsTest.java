package quillstone.search.highlight;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.search.highlight.MatchFinderTest.termsOf;
import static quillstone.search.highlight.MatchFinderTest.textOf;

import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quillstone.analysis.WordAnalyzer.Term;
import quillstone.model.schema.Mapping;
import quillstone.model.search.ProximityRule;
import quillstone.model.search.Query;
import quillstone.search.account.SearchAccount;
import quillstone.search.account.SearchHeap;
import quillstone.search.proximity.RuleFinder;

class WordStartsTest {
  private static final List<String> OF_WHOLE_TEXTS =
      List.of(
          "'tokenizer':{'type':'ngram','min_gram':2,'max_gram':4}",
          "'tokenizer':{'type':'standard'},'filter':{'type':'unique'}",
          "'tokenizer':{'type':'standard'},'filter':{'type':'synonym_graph','synonyms':'seal, of the'}",
          "'tokenizer':{'type':'standard'},'filter':{'type':'synonym','synonyms':'seal => under an order'}",
          "'tokenizer':{'type':'standard'},'char_filter':{'type':'html_strip'}");

  static Stream<Mapping.Field> fields() {
    Mapping.Field plain = Mapping.Field.of("body", Mapping.Type.TEXT);
    return Stream.concat(
        MatchFinderTest.skimmedFields(),
        OF_WHOLE_TEXTS.stream().map(parts -> plain.withAnalyzer(MatchFinderTest.custom(parts))));
  }

  @ParameterizedTest
  @MethodSource("fields")
  void eachWordIsWhereAnalyzingAllOfTheTextPutsIt(Mapping.Field field) throws IOException {
    var random = new SplittableRandom(1);
    int checked = 0;
    for (int i = 0; i < 1_000; i++) {
      String text = MatchFinderTest.text(random, 1 + random.nextInt(120));
      text = i % 2 == 0 ? text.replaceAll("[^\\x00-\\u036F\\u2000-\\u20CF]", "") : text;
      List<Term> all = termsOf(field, text);
      if (all.isEmpty()) {
        continue;
      }
      // Neighbours may be terms of one word.
      int one = random.nextInt(all.size());
      List<String> sought =
          Stream.of(one, one + random.nextInt(3), random.nextInt(all.size()))
              .map(place -> all.get(place % all.size()).text())
              .distinct()
              .toList();
      var expected = new TreeMap<Integer, Integer>();
      all.stream()
          .filter(term -> sought.contains(term.text()))
          .forEach(term -> expected.merge(term.position(), term.start(), Math::min));

      WordStarts words = startsOf(field, sought, all, text, SearchAccount.alone());

      for (var word : expected.entrySet()) {
        words.findUpTo(word.getKey());
        assertThat(List.of(words.firstFrom(word.getKey()), words.lastUpTo(word.getKey())))
            .as("%s at %d in %s", sought, word.getKey(), text)
            .containsOnly(word.getValue());
        checked++;
      }
    }
    assertThat(checked).isGreaterThan(2_000);
  }

  @ParameterizedTest
  @MethodSource("fields")
  void aLongTextIsAnalyzedNoFurtherThanIsAsked(Mapping.Field field) throws IOException {
    String text = "ferry harbour ".repeat(20_000);
    List<Term> all = termsOf(field, text);
    // An account polls once for some 65,000 chars.
    var polls = new AtomicInteger();
    var account = new SearchAccount(SearchHeap.ofProcess(), () -> polls.incrementAndGet() < 0);
    List<String> sought = all.stream().limit(20).map(Term::text).distinct().toList();
    WordStarts words = startsOf(field, sought, all, text, account);
    polls.set(0);

    words.findUpTo(all.getFirst().position());

    assertThat(words.firstFrom(0)).isZero();
    assertThat(polls.get()).isLessThanOrEqualTo(text.length() / 65_000 + 1);
    account.close();
  }

  private static WordStarts startsOf(
      Mapping.Field field, List<String> terms, List<Term> all, String text, SearchAccount account) {
    List<Query> queries = terms.stream().<Query>map(term -> new Query.Term("body", term)).toList();
    var rule =
        new ProximityRule.AnyOf(
            queries.stream().<ProximityRule>map(ProximityRule.Word::new).toList());
    RuleFinder finder = RuleFinder.of(new Query.Proximity("body", rule, false, 0), account);
    for (Term term : all) {
      if (terms.contains(term.text())) {
        finder.word(terms.indexOf(term.text())).add(term.position());
      }
    }
    var sought = new SoughtTerms(field, new Query.DisMax(queries, 0), false, account);
    var words = new WordStarts(sought.skimmingIndexedWords(), finder, textOf(text), account);
    words.reset();
    return words;
  }
}
