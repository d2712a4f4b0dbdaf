package quillstone.api.query;

import java.util.Collection;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quillstone.model.search.Query;

/**
 * What {@link MoreLikeThis} and {@link Percolate} must learn from the shards. Parsing cannot wait
 * for them, so a source notes what it is asked, and the query is parsed again once it knows.
 */
public interface LikenessSource {
  /** For a query that is only checked. */
  LikenessSource NOTHING = new LikenessSource() {};

  /** How many documents the searched index has, and how many of them hold each term. */
  record Counts(long documents, Map<Query.Term, Long> holders) {}

  /**
   * Null if it is absent, hidden from the caller, or not yet read.
   *
   * @param index null for the one being searched
   */
  default @Nullable LikedDocument document(@Nullable String index, String id) {
    return null;
  }

  /** Null until the documents have been read, and then these terms counted. */
  default @Nullable Counts counts(Collection<Query.Term> terms) {
    return null;
  }

  /** Finds the saved searches that match, or is null until those are known. */
  default @Nullable Query matchesOf(Percolate clause) {
    return null;
  }

  /** Hears what a clause has come to. */
  default void chose(Query clause) {}
}
