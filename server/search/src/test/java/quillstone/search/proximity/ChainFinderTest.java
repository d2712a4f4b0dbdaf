package quillstone.search.proximity;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import quillstone.model.search.ProximityRule;
import quillstone.model.search.ProximityRule.AnyOf;
import quillstone.model.search.ProximityRule.Chain;
import quillstone.model.search.ProximityRule.Connector;
import quillstone.model.search.ProximityRule.Near;
import quillstone.model.search.ProximityRule.Order;
import quillstone.model.search.ProximityRule.Passage;
import quillstone.model.search.ProximityRule.Widened;
import quillstone.model.search.ProximityRule.Word;
import quillstone.model.search.Query;
import quillstone.search.account.SearchAccount;

/** A text has a letter for each word, and a word of a rule fits any of its letters. */
class ChainFinderTest {
  private static final Connector FAR = new Connector(false, 400, null);

  @Test
  void aWordServesOneSideOnly() {
    var chain = new Chain(List.of(word("ab"), word("a")), List.of(FAR));

    assertThat(find(chain, "xax")).isEmpty();
    assertThat(find(chain, "abxa")).containsExactly("0-2", "1-4");
  }

  @Test
  void wordsInThePlacesOfAPhrasesStopWordsMakeAnOrdinaryMatch() {
    var phrase = new Near(List.of(word("a"), new Widened(word("b"), 2, 0)), Order.ORDERED, 0);
    var chain = new Chain(List.of(phrase, word("c"), word("d")), List.of(FAR, FAR));

    assertThat(find(chain, "acxbd")).containsExactly("0-5");
    assertThat(find(chain, "acdb")).containsExactly("0-4");
  }

  @Test
  void itFindsTheSmallestOfAllWaysToGiveEachWordAPositionOfItsOwn() {
    var random = new Random(1);
    int matched = 0;
    for (int i = 0; i < 10_000; i++) {
      Chain chain = chain(random, 1);
      String text = letters(random, 1 + random.nextInt(14), 5);
      List<String> expected = smallest(everyMatch(chain, text));

      assertThat(find(chain, text)).as(() -> chain + " in " + text).isEqualTo(expected);
      matched += expected.isEmpty() ? 0 : 1;
    }
    assertThat(matched).isBetween(1_000, 9_000);
  }

  /** There are 20^12 ways to match the first parts. */
  @Test
  void aLongChainThatFailsAtItsEndIsNotTriedInEveryWay() {
    var connectors = new ArrayList<>(Collections.nCopies(12, FAR));
    connectors.add(new Connector(true, 400, null));
    var chain =
        new Chain(
            Stream.of("abcdefghijklyz".split("")).map(ChainFinderTest::word).toList(), connectors);

    assertThat(find(chain, "abcdefghijkl".repeat(20) + "zy")).isEmpty();
  }

  @Test
  void aWordThatIsNamedManyTimesMustBeThereAsOften() {
    var chain = new Chain(Collections.nCopies(33, word("a")), Collections.nCopies(32, FAR));

    assertThat(find(chain, "ax".repeat(32))).isEmpty();
    assertThat(find(chain, "ax".repeat(33))).containsExactly("0-65");
  }

  private static List<String> find(Chain chain, String text) {
    try (var account = SearchAccount.alone()) {
      RuleFinder finder = RuleFinder.of(new Query.Proximity("body", chain, false, 0), account);
      double[] counts = new double[finder.shape().words().size()];
      for (int i = 0; i < counts.length; i++) {
        places(finder.shape().words().get(i), text).forEach(finder.word(i)::add);
        counts[i] = finder.word(i).count;
      }
      Extents found = finder.find(ChainFinderTest::joins, false);
      assertThat(finder.shape().maxFrequency(counts)).isGreaterThanOrEqualTo(found.frequency());
      assertThat(found.frequency()).isBetween(0f, (float) found.count());
      return IntStream.range(0, found.count())
          .mapToObj(i -> found.start(i) + "-" + found.end(i))
          .toList();
    }
  }

  private static boolean joins(Passage passage, int first, int last) {
    int words = passage == Passage.SENTENCE ? 5 : 10;
    return first / words == last / words;
  }

  private static IntStream places(Query word, String text) {
    return IntStream.range(0, text.length())
        .filter(i -> ((Query.Term) word).text().indexOf(text.charAt(i)) >= 0);
  }

  /** A match has a bit for each position that it takes. */
  private static Set<Integer> everyMatch(ProximityRule rule, String text) {
    List<Set<Integer>> parts =
        ProximityRule.partsOf(rule).stream().map(part -> everyMatch(part, text)).toList();
    var all = new HashSet<Integer>();
    switch (rule) {
      case Word(Query terms) -> places(terms, text).forEach(place -> all.add(1 << place));
      case AnyOf _ -> parts.forEach(all::addAll);
      default -> {
        List<Connector> connectors =
            rule instanceof Chain chain
                ? chain.connectors()
                : List.of(new Connector(true, 1, null));
        parts.getFirst().forEach(first -> extend(parts, connectors, 1, first, first, all));
        Passage passage = connectors.getFirst().passage();
        all.removeIf(match -> passage != null && !joins(passage, first(match), last(match)));
      }
    }
    return all;
  }

  private static void extend(
      List<Set<Integer>> parts,
      List<Connector> connectors,
      int part,
      int left,
      int taken,
      Set<Integer> all) {
    if (part == parts.size()) {
      all.add(taken);
      return;
    }
    Connector by = connectors.get(part - 1);
    for (int right : parts.get(part)) {
      if ((taken & right) == 0
          && (!by.ordered() || last(left) < first(right))
          && first(right) - last(left) <= by.distance()
          && first(left) - last(right) <= by.distance()) {
        extend(parts, connectors, part + 1, right, taken | right, all);
      }
    }
  }

  private static List<String> smallest(Set<Integer> matches) {
    List<Integer> runs =
        matches.stream()
            .map(match -> (2 << last(match)) - (1 << first(match)))
            .distinct()
            .sorted()
            .toList();
    return runs.stream()
        .filter(run -> runs.stream().filter(other -> (other & ~run) == 0).count() == 1)
        .map(run -> first(run) + "-" + (last(run) + 1))
        .toList();
  }

  private static int first(int match) {
    return Integer.numberOfTrailingZeros(match);
  }

  private static int last(int match) {
    return first(Integer.highestOneBit(match));
  }

  private static Chain chain(Random random, int depth) {
    Passage passage =
        random.nextBoolean() ? null : random.nextBoolean() ? Passage.SENTENCE : Passage.PARAGRAPH;
    int size = 2 + random.nextInt(2 + depth);
    return new Chain(
        Stream.generate(() -> part(random, depth)).limit(size).toList(),
        Stream.generate(() -> new Connector(random.nextInt(4) == 0, 1 + random.nextInt(8), passage))
            .limit(size - 1)
            .toList());
  }

  private static ProximityRule part(Random random, int depth) {
    return switch (random.nextInt(8)) {
      case 0 -> new AnyOf(List.of(part(random, depth), part(random, depth)));
      case 1 ->
          new Near(
              List.of(word(letters(random, 2, 4)), word(letters(random, 2, 4))), Order.ORDERED, 0);
      case 2, 3 -> depth > 0 ? chain(random, depth - 1) : word(letters(random, 2, 4));
      default -> word(letters(random, 1 + random.nextInt(2), 4));
    };
  }

  private static String letters(Random random, int count, int kinds) {
    return random
        .ints(count, 'a', 'a' + kinds)
        .mapToObj(Character::toString)
        .collect(Collectors.joining());
  }

  private static ProximityRule word(String letters) {
    return new Word(new Query.Term("body", letters));
  }
}
