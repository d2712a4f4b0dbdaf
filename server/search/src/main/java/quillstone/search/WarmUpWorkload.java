package quillstone.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import quillstone.model.search.Query;
import quillstone.model.search.Search;
import quillstone.model.search.SortKey;

/** Random documents of the default mapping, and searches of every kind in about their usual mix. */
record WarmUpWorkload(SplittableRandom random) {
  private static final int VOCABULARY = 20_000;
  private static final int SEARCHES_PER_PARAGRAPH = 30;
  private static final int PARAGRAPH_WORDS = 80;

  /** The last kind of clause. */
  private static final int ANY_WORD = 11;

  byte[] source() {
    return """
    {"title":"%s","body":"%s. %s.","source":"%s","published":"%d-01-01"}\
    """
        .formatted(text(8), text(50), text(50), word(), random.nextInt(1970, 2020))
        .getBytes(UTF_8);
  }

  Search search() {
    List<SortKey> sort =
        switch (random.nextInt(16)) {
          case 0 -> ResultPages.NEWEST_FIRST;
          case 1 -> List.of(new SortKey(SortKey.SCORE, true), new SortKey(SortKey.ID, false));
          default -> List.of();
        };
    return switch (random.nextInt(16)) {
      case 0, 1 -> ResultPages.firstRound(query(), sort);
      case 2 -> new Search(query(), 5, sort, null, 100, List.of(), ResultPages.SNIPPETS);
      default ->
          new Search(query(), ResultPages.HITS, sort, null, 0, List.of(), ResultPages.TITLES);
    };
  }

  private Query query() {
    long from = random.nextLong(1L << 40);
    List<Query> filters =
        switch (random.nextInt(8)) {
          case 0 -> List.of(new Query.Term("source", word()));
          case 1, 2 ->
              List.of(new Query.Range("published", from, from + (1L << random.nextInt(34, 41))));
          case 3 -> List.of(new Query.Ids(some(24, () -> "d" + word())));
          default -> List.of();
        };
    if (random.nextInt(SEARCHES_PER_PARAGRAPH) == 0) {
      return inBothFields(some(PARAGRAPH_WORDS, this::word), ANY_WORD);
    }
    return random.nextInt(4) == 0
        ? new Query.Bool(
            some(2, this::clause), some(2, this::clause), filters, List.of(clause()), 0)
        : new Query.Bool(List.of(clause()), List.of(), filters, List.of(), 0);
  }

  private Query clause() {
    return inBothFields(some(3, this::word), random.nextInt(ANY_WORD + 1));
  }

  private static Query inBothFields(List<String> words, int kind) {
    return new Query.DisMax(
        List.of(new Query.Boost(inField("title", words, kind), 2), inField("body", words, kind)),
        0);
  }

  private static Query inField(String field, List<String> words, int kind) {
    List<Query> terms = words.stream().<Query>map(word -> new Query.Term(field, word)).toList();
    List<Integer> positions = IntStream.range(0, words.size()).boxed().toList();
    if (kind == 0) {
      return new Query.Wildcard(field, words.getFirst() + "00*");
    }
    if (terms.size() == 1) {
      return terms.getFirst();
    }
    return switch (kind) {
      case 1 -> new Query.Phrase(field, words, positions, 3);
      case 2, 3, 4 -> new Query.Phrase(field, words, positions, 0);
      case 5, 6, 7 -> new Query.Bool(terms, List.of(), List.of(), List.of(), 0);
      default -> new Query.Bool(List.of(), terms, List.of(), List.of(), 0);
    };
  }

  private String text(int mostWords) {
    return String.join(" ", some(mostWords, this::word));
  }

  /** A word is its own rank in a Zipf distribution. */
  private String word() {
    return Integer.toString((int) Math.pow(VOCABULARY, random.nextDouble()));
  }

  private <T> List<T> some(int most, Supplier<T> item) {
    return Stream.generate(item).limit(1 + random.nextInt(most)).toList();
  }
}
