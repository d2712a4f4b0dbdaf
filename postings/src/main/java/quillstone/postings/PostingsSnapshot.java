package quillstone.postings;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.ShardSet;
import quillstone.model.search.Query;
import quillstone.model.search.Task;
import quillstone.postings.rank.Match;
import quillstone.postings.rank.Ranker;
import quillstone.postings.rank.Scope;
import quillstone.postings.row.FieldNumbers;
import quillstone.postings.segment.PackedSegment;
import quillstone.postings.segment.Segment;
import quillstone.postings.segment.Word;

/**
 * The live documents at one moment. Thread-safe, and need not be closed.
 *
 * <p>Until the next change it follows merges, which move documents but change none. After that it
 * is good for at least {@link PostingsSettings#grace}, and later it may decline.
 */
public final class PostingsSnapshot {
  /**
   * Where the documents are.
   *
   * @param complete the shards whose documents are all there
   * @param onlyComplete whether every live document is of one of those
   */
  record Layout(Segment[] segments, FixedBitSet[] dead, ShardSet complete, boolean onlyComplete) {}

  private final FieldNumbers fields;
  private final Runnable onSearch;
  private volatile Layout layout;

  PostingsSnapshot(FieldNumbers fields, Layout layout, Runnable onSearch) {
    this.onSearch = onSearch;
    this.fields = fields;
    this.layout = layout;
  }

  /** The shards that it can search. A shard that is loading, or did not fit, is not among them. */
  public ShardSet shards() {
    return layout.complete;
  }

  /**
   * Exactly the best matches by score that reach the task's floor, with ties broken by id. It heeds
   * only the search's query and limit. Null if it declines or is abandoned.
   */
  public @Nullable List<Match> rank(Task.Rank task, ShardSet shards, BooleanSupplier abandoned) {
    return search(shards, scope -> Ranker.rank(fields, scope, task, abandoned));
  }

  /** How many live documents of these shards hold each term. Null if it declines. */
  public long @Nullable [] documentFrequencies(List<Query.Term> terms, ShardSet shards) {
    List<Word> words =
        terms.stream().map(term -> Word.of(fields.of(term.field()), term.text())).toList();
    return search(shards, scope -> scope.count(words));
  }

  void follow(Layout merged) {
    layout = merged;
  }

  private <T> @Nullable T search(ShardSet shards, Function<Scope, @Nullable T> work) {
    onSearch.run();
    Layout at = layout;
    boolean all = shards.equals(at.complete);
    if (!all && (shards.isEmpty() || !at.complete.containsAll(shards))) {
      return null;
    }
    try {
      Scope scope = Scope.all(at.segments, at.dead);
      return work.apply(all && at.onlyComplete ? scope : scope.only(shards));
    } catch (IllegalStateException e) {
      // Counting references would cost every search two contended writes for each segment, to
      // serve the rare one that outlasts its grace. That one finds its memory closed instead.
      for (Segment segment : at.segments) {
        if (segment instanceof PackedSegment packed && !packed.isOpen()) {
          return null;
        }
      }
      throw e;
    }
  }
}
