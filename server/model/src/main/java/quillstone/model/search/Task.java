package quillstone.model.search;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.model.document.Key;
import quillstone.model.wire.Added;
import quillstone.model.wire.Tag;

/** Work that is scattered over shards. */
public sealed interface Task {
  /**
   * Finds the best hits, and answers with {@link Finding.Ranked}.
   *
   * @param floor when sorting by score, the hits after it are not wanted. It changes no count and
   *     no facet.
   */
  @Tag(1)
  record Rank(Search search, Statistics statistics, ScoreFloor floor) implements Task {
    public Rank(Search search, Statistics statistics, float lowestScore) {
      this(search, statistics, ScoreFloor.of(lowestScore));
    }
  }

  /** Counts these terms and their fields, and answers with {@link Finding.Measured}. */
  @Tag(2)
  record Measure(List<Query.Term> terms) implements Task {}

  // Tags 3 and 4 were the census of feature version 7. A node declines a task that it cannot read.

  /**
   * Counts the words of one of the {@link WordSlices}, and answers with {@link Finding.Tallied}.
   *
   * @param from the first word, in UTF-8
   * @param words about how many to count
   */
  @Tag(7)
  @SuppressWarnings("ArrayRecordComponent") // No two are compared.
  record Tally(int slice, byte[] from, int words) implements Task {}

  /**
   * Fetches the text of those of these documents that are live. It answers with {@link
   * Finding.Ranked}, whose hits are in any order, and have stamps but no scores.
   *
   * @param query whose words the snippets mark
   */
  @Tag(5)
  record Read(List<Key> keys, Fetch fetch, Query query) implements Task {}

  /**
   * Finds and counts these patterns' terms, and answers with {@link Finding.Measured}.
   *
   * @param among matches the documents to look at, or is null for all
   * @param named unless it is null, those of these terms that such documents hold are counted too,
   *     and the fields' totals are only theirs
   */
  @Tag(6)
  record Expand(
      List<WordPattern> patterns,
      @Added(1) @Nullable Query among,
      @Added(2) @Nullable List<Query.Term> named)
      implements Task {
    public Expand(List<WordPattern> patterns, @Nullable Query among) {
      this(patterns, among, null);
    }

    public Expand counting(List<Query.Term> terms) {
      return new Expand(patterns, among, terms);
    }

    /** How many terms and patterns it looks up. */
    public int size() {
      return patterns.size() + (named == null ? 0 : named.size());
    }
  }
}
