package quillstone.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.apache.lucene.util.automaton.Operations;
import org.junit.jupiter.api.Test;
import quillstone.model.search.LuceneLeaves;
import quillstone.model.search.Query;
import quillstone.model.search.WordPattern;

class FuzzyRegexpTest {
  private static final int[] LETTERS = "ad.(\\é𝒶".codePoints().toArray();

  @Test
  void itMatchesJustTheTermsThatFitTheWord() {
    var random = new Random(1);
    int fitting = 0;
    for (int i = 0; i < 150; i++) {
      String text = word(random);
      var word =
          new WordPattern("f", text, random.nextInt(3), random.nextInt(3), random.nextBoolean(), 1);
      var automaton = LuceneLeaves.automaton((Query.Regexp) FuzzyRegexp.of(word).orElseThrow());
      for (int j = 0; j < 2000; j++) {
        String term = word(random);
        assertThat(Operations.run(automaton, term)).as(word + term).isEqualTo(word.fits(term));
        fitting += word.fits(term) ? 1 : 0;
      }
    }
    assertThat(fitting).isGreaterThan(1000);
  }

  @Test
  void theLongestWordIsNotTooComplexForANode() {
    var word = new WordPattern("f", "vandenbergmolotovsky", 2, 0, true, 1);
    var automaton = LuceneLeaves.automaton((Query.Regexp) FuzzyRegexp.of(word).orElseThrow());

    assertThat(Operations.run(automaton, "vandebergmolotosvky")).isTrue();
  }

  private static String word(Random random) {
    int[] letters = random.ints(1 + random.nextInt(5), 0, 7).map(i -> LETTERS[i]).toArray();
    return new String(letters, 0, letters.length);
  }
}
