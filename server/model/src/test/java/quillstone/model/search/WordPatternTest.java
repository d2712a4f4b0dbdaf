package quillstone.model.search;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.lucene.search.FuzzyQuery;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.Test;

class WordPatternTest {
  private static final List<String> LETTERS = List.of("a", "b", "é", "𝒳");

  private final Random random = new Random(1);

  @Test
  void aTermFitsExactlyIfLucenesAutomatonTakesIt() {
    for (int i = 0; i < 400; i++) {
      String text = word();
      int edits = random.nextInt(3);
      var pattern = new WordPattern("f", text, edits, random.nextInt(3), random.nextBoolean(), 50);
      var lucene =
          FuzzyQuery.getFuzzyAutomaton(text, edits, pattern.fixedChars(), pattern.transposes());
      for (int j = 0; edits > 0 && j < 200; j++) {
        var term = new BytesRef(word());
        assertThat(!Float.isNaN(pattern.variant(term.utf8ToString()).closeness()))
            .as("%s and %s", pattern, term.utf8ToString())
            .isEqualTo(lucene.runAutomaton.run(term.bytes, 0, term.length));
      }
    }
  }

  @Test
  void theClosestComeFirstAndThenTheLowest() {
    var terms =
        Stream.of("courts", "count", "cuort", "court", "cart", "curt", "writ")
            .map(text -> new Query.Term("f", text))
            .toList();

    assertThat(new WordPattern("f", "court", 2, 0, true, 5).choose(terms))
        .map(variant -> variant.text() + " " + variant.closeness())
        .containsExactly("court 1.0", "count 0.8", "courts 0.8", "cuort 0.8", "curt 0.75");
  }

  private String word() {
    return random
        .ints(1 + random.nextInt(6), 0, LETTERS.size())
        .mapToObj(LETTERS::get)
        .collect(joining());
  }
}
