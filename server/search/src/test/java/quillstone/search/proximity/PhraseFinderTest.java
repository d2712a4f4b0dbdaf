package quillstone.search.proximity;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import quillstone.model.search.ProximityRule;
import quillstone.model.search.ProximityRule.AnyOf;
import quillstone.model.search.ProximityRule.Near;
import quillstone.model.search.ProximityRule.Order;
import quillstone.model.search.ProximityRule.Widened;
import quillstone.model.search.ProximityRule.Word;
import quillstone.model.search.Query;
import quillstone.search.account.SearchAccount;

/** Each letter is a word, and a dot in a phrase is the place of a stop word. */
class PhraseFinderTest {
  @Test
  void itMatchesWhereAnyOfItsReadingsDoes() {
    int matches = 0;
    for (int seed = 0; seed < 5_000; seed++) {
      var random = new Random(seed);
      List<String> readings = List.of("");
      var parts = new ArrayList<ProximityRule>();
      for (int i = random.nextInt(2, 5); i > 0; i--) {
        List<String> choices =
            Stream.generate(() -> letters(random, 2)).limit(random.nextInt(1, 3)).toList();
        int gap = parts.isEmpty() ? 0 : random.nextInt(5) / 4;
        parts.add(new Widened(anyOf(choices), gap, 0));
        readings =
            readings.stream()
                .flatMap(start -> choices.stream().map(each -> start + ".".repeat(gap) + each))
                .toList();
      }
      int slop = random.nextInt(5);
      String text = letters(random, 14);
      boolean expected =
          readings.stream().anyMatch(each -> fits(each, text, slop, new ArrayList<>(), 99, -99));

      assertThat(count(parts, slop, text) > 0).as("seed %d", seed).isEqualTo(expected);
      matches += expected ? 1 : 0;
    }
    assertThat(matches).isBetween(1_000, 4_000);
  }

  @Test
  void choicesDoNotMultiplyAndMatchesDoNotOverlap() {
    List<ProximityRule> parts = Stream.generate(() -> anyOf(List.of("a", "ab"))).limit(60).toList();

    assertThat(count(parts, 2, "aba".repeat(60))).isEqualTo(2);
    assertThat(count(parts, 1_000_000, "ab".repeat(59))).isZero();
  }

  /** Tries every position for each word. A word's drift is how far it is behind its place. */
  private static boolean fits(
      String reading, String text, int slop, List<Integer> taken, int least, int most) {
    int place = taken.size();
    if (most - least > slop || place == reading.length()) {
      return most - least <= slop;
    }
    if (reading.charAt(place) == '.') {
      return fits(reading, text, slop, with(taken, -1), least, most);
    }
    return IntStream.range(0, text.length())
        .filter(at -> text.charAt(at) == reading.charAt(place) && !taken.contains(at))
        .anyMatch(
            at ->
                fits(
                    reading,
                    text,
                    slop,
                    with(taken, at),
                    Math.min(least, at - place),
                    Math.max(most, at - place)));
  }

  private static List<Integer> with(List<Integer> list, int more) {
    return Stream.concat(list.stream(), Stream.of(more)).toList();
  }

  private static int count(List<ProximityRule> parts, int slop, String text) {
    try (var account = SearchAccount.alone()) {
      var rule = new Near(parts, Order.SLOPPY, slop);
      RuleFinder finder = RuleFinder.of(new Query.Proximity("f", rule, false, 0), account);
      for (int at = 0; at < text.length(); at++) {
        int number = finder.shape().words().indexOf(term(text.charAt(at)));
        if (number >= 0) {
          finder.word(number).add(at);
        }
      }
      return finder.find((_, _, _) -> true, false).count();
    }
  }

  private static ProximityRule anyOf(List<String> choices) {
    return new AnyOf(choices.stream().map(PhraseFinderTest::row).toList());
  }

  private static ProximityRule row(String letters) {
    return new Near(
        letters.chars().<ProximityRule>mapToObj(each -> new Word(term((char) each))).toList(),
        Order.ORDERED,
        0);
  }

  private static Query term(char letter) {
    return new Query.Term("f", String.valueOf(letter));
  }

  private static String letters(Random random, int most) {
    var letters = new StringBuilder();
    random.ints(random.nextInt(most) + 1, 'a', 'e').forEach(letters::appendCodePoint);
    return letters.toString();
  }
}
