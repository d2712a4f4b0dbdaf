package quillstone.model.search;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.model.document.Key;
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
   * The documents that have one of a query's new fields, and match it or else do not. Each shard
   * reads the query again, by its own mapping. They score as in that reading.
   */
  @Tag(20)
  record LaterFields(NewFields fields, QueryText text, boolean matching) implements Query {
    /** The plain clause for a shard's mapping. */
    public Query in(Mapping mapping) {
      List<Query> values = fields.in(mapping).stream().<Query>map(Exists::new).toList();
      if (values.isEmpty()) {
        return new MatchNone();
      }
      List<Query> any = List.of(new Bool(List.of(), values, List.of(), List.of(), 0));
      List<Query> read = List.of(text.readBy(mapping));
      return matching
          ? new Bool(read, List.of(), any, List.of(), 0)
          : new Bool(List.of(), List.of(), any, read, 0);
    }
  }

  /**
   * The ids whose {@linkplain Key#hashOf hash} leaves one of so many remainders, from the first.
   */
  @Tag(21)
  record HashedIds(int first, int remainders, int divisor) implements Query {
    public boolean has(byte[] id) {
      return Math.floorMod((long) Key.hashOf(id) - first, divisor) < remainders;
    }
  }

  /**
   * The terms that have come to fit a pattern since its terms were listed. Each shard puts plain
   * clauses in its place, by {@link TermLists}. As a word of a {@link Proximity} it stands for the
   * listed terms too.
   *
   * @param phrase the one that each term ends, or null if each stands alone
   * @param next the closest term that the pattern's limit kept out of the list, if any
   * @param idf what each term or phrase weighs, before its closeness counts
   * @param among as in {@link Task.Expand}. Only a search's first such clause carries it
   */
  @Tag(22)
  record LaterTerms(
      WordPattern pattern,
      @Nullable Phrase phrase,
      List<String> listed,
      @Nullable String next,
      float idf,
      @Nullable Query among)
      implements Query {}
}
