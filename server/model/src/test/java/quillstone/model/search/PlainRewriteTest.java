package quillstone.model.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PlainRewriteTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void aPlainQueryGetsLucenesOwnForm() {
    int plain = 0;
    for (int i = 0; i < 200_000; i++) {
      Query query = nested(random.nextInt(1, 5));
      Query rewritten = PlainRewrite.of(query);
      if (rewritten != null) {
        plain++;
        assertThat(sorted(rewritten))
            .as("%s", query)
            .isEqualTo(sorted(LuceneRewrite.byLucene(query)));
      }
    }
    assertThat(plain).as("both kinds of query were drawn").isBetween(50_000, 150_000);
  }

  private Query nested(int depth) {
    Supplier<Query> clause = () -> nested(random.nextInt(depth));
    int minimum = Math.max(0, random.nextInt(-4, 4));
    return switch (depth == 0 ? -1 : random.nextInt(16)) {
      case -1 -> leaf();
      case 0 -> new Query.ConstantScore(clause.get());
      case 1, 2 -> new Query.Boost(clause.get(), oneOf(0, 0.3f, 1, 2, 7.7f));
      case 3, 4, 5 -> new Query.DisMax(some(0, 4, clause), oneOf(0, 0.3f, 1));
      case 6, 7, 8 -> new Query.Bool(List.of(), some(1, 3, clause), List.of(), List.of(), minimum);
      case 9, 10 ->
          new Query.Bool(some(1, 2, clause), List.of(), some(-1, 1, clause), List.of(), 0);
      default ->
          new Query.Bool(
              some(-1, 2, clause),
              some(-1, 3, clause),
              some(-3, 2, clause),
              some(-3, 2, clause),
              minimum);
    };
  }

  private Query leaf() {
    return switch (random.nextInt(100)) {
      case 0 -> new Query.MatchAll();
      case 1 -> new Query.MatchNone();
      case 2, 3 -> new Query.Range("published", 0, random.nextInt(3));
      default -> new Query.Term("body", "w" + random.nextInt(150));
    };
  }

  private float oneOf(float... values) {
    return values[random.nextInt(values.length)];
  }

  /** A minimum below zero makes an empty list more likely. */
  private List<Query> some(int min, int max, Supplier<Query> clause) {
    return Stream.generate(clause).limit(Math.max(0, random.nextInt(min, max + 1))).toList();
  }

  /** Lucene puts clauses in the order of their hashes, which differs between processes. */
  private static String sorted(Query query) {
    return switch (query) {
      case Query.Bool bool ->
          Stream.of(bool.must(), bool.should(), bool.filter(), bool.mustNot())
                  .map(clauses -> clauses.stream().map(PlainRewriteTest::sorted).sorted().toList())
                  .toList()
              + "~"
              + bool.minimumShouldMatch();
      case Query.DisMax(List<Query> clauses, float tieBreaker) ->
          clauses.stream().map(PlainRewriteTest::sorted).sorted().toList() + "|" + tieBreaker;
      case Query.Boost(Query inner, float boost) -> sorted(inner) + "^" + boost;
      case Query.ConstantScore(Query inner) -> "constant(" + sorted(inner) + ")";
      default -> query.toString();
    };
  }
}
