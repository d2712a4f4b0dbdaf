package quillstone.records.jobs;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import quillstone.api.document.WriteResult;
import quillstone.api.index.Index;
import quillstone.api.index.Indices;
import quillstone.http.ApiException;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.document.Condition;
import quillstone.model.document.Documents;
import quillstone.model.document.Outcome;
import quillstone.model.document.Write;
import quillstone.model.schema.CopyOrigin;

/**
 * Deletes, takes down or indexes again the documents that a walk has found. It blocks.
 *
 * @param write makes the write for a document, which has its source only if the action is a put
 */
record MatchChanger(
    Indices indices,
    Matches matches,
    JobProgress job,
    Action action,
    BiFunction<String, byte[], Write> write) {
  void change(List<String> ids) {
    var retries = new Retries();
    var inDoubt = new HashSet<String>();
    retries.untilDone(
        ids,
        left -> {
          Index index = indices.known().latestOf(matches.index().entry());
          requireNoSwap(index);
          var obstacles = new LinkedHashMap<String, Outcome>();
          // A takedown is for good, so no later edit can save a document from it.
          List<Write> writes =
              action == Action.TAKEDOWN
                  ? left.stream().map(id -> write.apply(id, new byte[0])).toList()
                  : whileMatching(index, left, inDoubt, obstacles, retries.leftNanos());
          List<Outcome> outcomes =
              writes.isEmpty()
                  ? List.of()
                  : index.documents().write(writes, retries.terms()).join();
          for (int i = 0; i < writes.size(); i++) {
            String id = writes.get(i).id();
            Outcome outcome = outcomes.get(i);
            if (outcome instanceof Outcome.Written) {
              countDone();
            } else if (!Retries.isPassing(outcome)) {
              job.fail(index.name(), id, WriteResult.errorOf(outcome));
            } else {
              obstacles.put(id, outcome);
              if (outcome instanceof Outcome.Unknown) {
                inDoubt.add(id);
              }
            }
          }
          return obstacles;
        });
  }

  /**
   * Invariant: a write takes effect only on a version that matches. It is read before the search,
   * and must be unchanged after it.
   */
  private List<Write> whileMatching(
      Index index,
      List<String> ids,
      Set<String> inDoubt,
      Map<String, Outcome> obstacles,
      long nanos) {
    Documents documents = index.documents();
    Map<String, Change> read =
        Retries.found(
            ids,
            action == Action.PUT
                ? documents.get(ids, nanos)
                : documents.getWithoutSources(ids, nanos),
            obstacles);
    Set<String> matching = matches.among(ids);
    var writes = new ArrayList<Write>();
    read.forEach(
        (id, held) -> {
          if (held.action() == Action.PUT && matching.contains(id)) {
            try {
              writes.add(
                  index
                      .puts()
                      .get()
                      .check(write.apply(id, held.body()))
                      .onCondition(Condition.Unchanged.since(held.version())));
            } catch (ApiException unfit) {
              job.fail(index.name(), id, unfit);
            }
          } else if (held.action() == Action.DELETE
              && action == Action.DELETE
              && inDoubt.contains(id)) {
            countDone();
          } else {
            job.count(JobProgress.Count.NOOPS);
          }
        });
    return writes;
  }

  /** Only a takedown would still reach the copy. */
  private void requireNoSwap(Index index) {
    CopyOrigin origin = index.entry().origin();
    if (action != Action.TAKEDOWN
        && origin != null
        && origin.stage() == CopyOrigin.Stage.SWAPPED
        && origin.revision() > matches.index().entry().revision()) {
      throw new ApiException(
          409,
          "index_changed_exception",
          "an alias has moved between [%s] and its copy: send the request again"
              .formatted(index.name()));
    }
  }

  private void countDone() {
    job.count(
        switch (action) {
          case PUT -> JobProgress.Count.UPDATED;
          case DELETE -> JobProgress.Count.DELETED;
          case TAKEDOWN -> JobProgress.Count.TAKEN_DOWN;
        });
  }
}
