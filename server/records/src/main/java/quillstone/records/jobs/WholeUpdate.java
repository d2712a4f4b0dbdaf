package quillstone.records.jobs;

import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import quillstone.api.index.EveryReplica;
import quillstone.api.index.Index;
import quillstone.api.index.Indices;
import quillstone.api.index.LateFieldSettlement;
import quillstone.http.ApiException;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.document.Outcome;
import quillstone.model.schema.LateFields;
import quillstone.model.search.Query;

/**
 * An {@code _update_by_query} of one index, which ends its {@link LateFields} if it leaves no
 * document as it was indexed before them. Thread-safe, and it blocks.
 */
final class WholeUpdate {
  private final Matches matches;
  private final JobProgress job;
  private final AtomicBoolean mayEnd;

  /** Whether every replica was heard before the walk. It is done. */
  private final CompletableFuture<Void> heard;

  /** Before the walk. */
  WholeUpdate(Matches matches, JobProgress job) {
    this.matches = matches;
    this.job = job;
    mayEnd =
        new AtomicBoolean(
            matches.query() instanceof Query.MatchAll
                && !LateFields.of(matches.index().spec().mapping()).equals(LateFields.NONE));
    heard = mayEnd.get() ? hearAll(matches.binding().current()) : CompletableFuture.allOf();
    var _ = heard.exceptionally(_ -> null).join();
  }

  private static CompletableFuture<Void> hearAll(Index index) {
    return EveryReplica.hear(
        index.entry(),
        index.documents(),
        EveryReplica.PATIENCE_NANOS,
        "lacks the new fields, so the other documents are updated but the fields stay late");
  }

  /** A write that beat the job's in a conflict may have stored the old version again. */
  void check(List<String> batch) {
    if (!mayEnd.get() || !job.hasConflicts()) {
      return;
    }
    int added = matches.index().spec().mapping().added().size();
    Retries retries = job.retries();
    retries.untilDone(
        batch,
        ids -> {
          var obstacles = new HashMap<String, Outcome>();
          Index index = matches.binding().current();
          var read = index.documents().getWithoutSources(ids, retries.leftNanos());
          for (Change held : Retries.found(ids, read, obstacles).values()) {
            if (held.action() == Action.PUT && held.version().fields() < added) {
              mayEnd.set(false);
            }
          }
          return obstacles;
        });
  }

  /** Once the walk has met every document. It throws if an absent replica keeps a field late. */
  void end(Indices indices) {
    if (heard.isCompletedExceptionally()) {
      if (!LateFields.of(matches.index().spec().mapping()).names().isEmpty()) {
        throw ApiException.of(heard.exceptionNow());
      }
    } else if (mayEnd.get()) {
      LateFieldSettlement.settle(indices, matches.index().entry(), job.retries().leftNanos())
          .join();
    }
  }
}
