package quillstone.model.search;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.model.schema.Glob;
import quillstone.model.schema.Mapping;
import quillstone.model.wire.Tag;

/**
 * A query whose text has been analyzed. Each case matches and scores as the Lucene query of the
 * same name does under BM25. {@link Term} and {@link Phrase} are the only ones that need
 * statistics; the other leaves score 1.
 */
public sealed interface Query {
  /** A term of a text or keyword field. */
  @Tag(1)
  record Term(String field, String text) implements Query {}

  /** Two or more terms at these relative positions. */
  @Tag(2)
  record Phrase(String field, List<String> terms, List<Integer> positions, int slop)
      implements Query {}

  /** With no must or filter clause, at least one should clause has to match. */
  @Tag(3)
  record Bool(
      List<Query> must,
      List<Query> should,
      List<Query> filter,
      List<Query> mustNot,
      int minimumShouldMatch)
      implements Query {}

  /** The best clause's score, plus the others' times the tie breaker. */
  @Tag(4)
  record DisMax(List<Query> clauses, float tieBreaker) implements Query {}

  @Tag(5)
  record Boost(Query query, float boost) implements Query {}

  @Tag(6)
  record ConstantScore(Query query) implements Query {}

  /** Any of these terms of a text or keyword field. */
  @Tag(7)
  record Terms(String field, List<String> texts) implements Query {}

  /** A date or number from min to max, both included, in the form that the mapping indexes. */
  @Tag(8)
  record Range(String field, long min, long max) implements Query {}

  /** A term of a text or keyword field between two bounds, by UTF-8 bytes. Null is no bound. */
  @Tag(9)
  record TermRange(
      String field,
      @Nullable String from,
      boolean fromIncluded,
      @Nullable String to,
      boolean toIncluded)
      implements Query {}

  /** A term that fits the pattern: * is any text, ? is one character, and \ escapes. */
  @Tag(10)
  record Wildcard(String field, String pattern) implements Query {}

  @Tag(11)
  record Ids(List<String> ids) implements Query {}

  @Tag(12)
  record Exists(String field) implements Query {}

  @Tag(13)
  record MatchAll() implements Query {}

  @Tag(14)
  record MatchNone() implements Query {}

  /** No shard is given one. */
  @Tag(15)
  record Draft(QueryDraft draft) implements Query {}

  /** A date or number in any of these ranges, which ascend and do not overlap. */
  @Tag(16)
  record Ranges(String field, List<Long> mins, List<Long> maxes) implements Query {}

  /**
   * Words of a text field that stand as a rule says.
   *
   * @param spans whether it matches and scores as Lucene's spans do, and not as its intervals
   * @param idf the weight in BM25 of spans, which a {@link QueryDraft.OpenProximity} works out
   */
  @Tag(17)
  record Proximity(String field, ProximityRule rule, boolean spans, float idf) implements Query {}

  /** A term that one of Lucene's regular expressions matches, with its flags of both kinds. */
  @Tag(18)
  record Regexp(String field, String pattern, int syntaxFlags, int matchFlags) implements Query {}

  /** Any term that is near a word, however many there are. The pattern's limit plays no part. */
  @Tag(19)
  record Fuzzy(WordPattern pattern) implements Query {}

  /**
   * A value in a field that the query's mapping lacked, and whose name fits one of these patterns.
   *
   * @param known how many fields had been added to that mapping
   */
  @Tag(20)
  record LaterFields(int known, List<String> patterns) implements Query {
    /** Those that a shard's mapping has. */
    public List<Query> in(Mapping mapping) {
      return mapping.added().stream()
          .skip(known)
          .filter(name -> patterns.stream().anyMatch(pattern -> Glob.matches(pattern, name)))
          .<Query>map(Exists::new)
          .toList();
    }
  }
}
