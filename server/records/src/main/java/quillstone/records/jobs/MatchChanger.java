package quillstone.records.jobs;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import quillstone.api.document.WriteResult;
import quillstone.api.index.Index;
import quillstone.http.ApiException;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.document.Condition;
import quillstone.model.document.Outcome;
import quillstone.model.document.Write;
import quillstone.model.document.WriteTerms;

/**
 * Deletes, takes down or indexes again one batch of the documents that a walk has found. It blocks.
 *
 * <p>Invariant: a write takes effect only on a version that matches. It is read before the search,
 * and must be unchanged after it. Once a takedown has lost to another write, it asks only that the
 * version which the search has found be unchanged, which leaves a busy writer the least time.
 */
final class MatchChanger {
  /**
   * A takedown outranks what is written after its condition was checked. So one that has stood
   * still for this long is not sent, and is checked again.
   */
  private static final long STALE_CHECK_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A takedown that loses to so many writes, with no pause between, gives the document up. */
  static final int MAX_LOOKS = 500;

  private final Matches matches;
  private final JobProgress job;
  private final Action action;
  private final BiFunction<String, byte[], Write> write;
  private final Retries retries;
  private final Map<String, Outcome> inDoubt = new HashMap<>();
  private final Map<String, Integer> looks = new HashMap<>();

  /**
   * @param write makes the write for a document, which has its source only if the action is a put
   */
  MatchChanger(
      Matches matches, JobProgress job, Action action, BiFunction<String, byte[], Write> write) {
    this.matches = matches;
    this.job = job;
    this.action = action;
    this.write = write;
    retries = job.retries();
  }

  void change(List<String> ids) {
    retries.untilDone(ids, this::tryOnce);
  }

  private Map<String, Outcome> tryOnce(List<String> ids) {
    Index index = matches.binding().current();
    var obstacles = new LinkedHashMap<String, Outcome>();
    if (action == Action.PUT) {
      MatchReader.counted(index, job)
          .read(ids, retries, obstacles, read -> act(index, read, obstacles));
    } else {
      Map<String, Change> read =
          Retries.found(
              ids, index.documents().getWithoutSources(ids, retries.leftNanos()), obstacles);
      act(index, read, obstacles);
    }
    if (!obstacles.isEmpty() && obstacles.values().stream().allMatch(MatchChanger::isConflict)) {
      retries.progressed(); // A pause would not stop the writer.
    }
    return obstacles;
  }

  private static boolean isConflict(Outcome outcome) {
    return outcome instanceof Outcome.Refused refused
        && refused.reason() == Outcome.Reason.VERSION_CONFLICT;
  }

  private void act(Index readAt, Map<String, Change> all, Map<String, Outcome> obstacles) {
    Map<String, Condition.Unchanged> found = matches.among(all.values());
    Set<String> matching = found.keySet();
    Index index = matches.after(readAt);
    Map<String, Change> read = withoutUnsettled(index, all, found, obstacles);
    // Indexing a document again changes no source, and is what clears a suspect.
    Map<String, Change> cleared =
        action == Action.PUT ? read : cleared(index, read, matching, obstacles);
    send(index, writesFor(index, cleared, found), obstacles);
  }

  /**
   * Leaves out those that still stand, though the search has found another version. If one has been
   * written since, the write's condition refuses it.
   */
  private Map<String, Change> withoutUnsettled(
      Index index,
      Map<String, Change> read,
      Map<String, Condition.Unchanged> found,
      Map<String, Outcome> obstacles) {
    List<String> doubtful =
        read.values().stream()
            .filter(it -> it.action() == Action.PUT && Matches.differs(it, found))
            .map(it -> it.key().id())
            .filter(id -> !looks.containsKey(id))
            .toList();
    if (doubtful.isEmpty()) {
      return read;
    }
    Retries.found(
            doubtful, index.documents().getWithoutSources(doubtful, retries.leftNanos()), obstacles)
        .forEach(
            (id, now) -> {
              if (now.version().writeId() == requireNonNull(read.get(id)).version().writeId()) {
                obstacles.put(id, MatchReader.UNSETTLED);
              }
            });
    var settled = new LinkedHashMap<>(read);
    settled.keySet().removeAll(obstacles.keySet());
    return settled;
  }

  /** Leaves out the matches that a field which was added after them might have excluded. */
  private Map<String, Change> cleared(
      Index index, Map<String, Change> read, Set<String> matching, Map<String, Outcome> obstacles) {
    LateExclusions late = matches.lateExclusions();
    List<String> suspects =
        read.keySet().stream()
            .filter(id -> matching.contains(id) && late.suspects(requireNonNull(read.get(id))))
            .toList();
    if (suspects.isEmpty()) {
      return read;
    }
    var cleared = new LinkedHashMap<>(read);
    suspects.forEach(cleared::remove);
    MatchReader.counted(index, job)
        .read(
            suspects,
            retries,
            obstacles,
            whole ->
                whole.forEach(
                    (id, match) -> {
                      ApiException refusal = late.refusalOf(match);
                      if (refusal == null) {
                        // If this is another version, the write's condition refuses it.
                        cleared.put(id, requireNonNull(read.get(id)));
                      } else {
                        job.passOver(index.name(), id, refusal);
                      }
                    }));
    return cleared;
  }

  private List<Write> writesFor(
      Index index, Map<String, Change> read, Map<String, Condition.Unchanged> found) {
    LateExclusions late = matches.lateExclusions();
    var writes = new ArrayList<Write>();
    read.forEach(
        (id, held) -> {
          Outcome doubt = inDoubt.get(id);
          // A takedown that is here already may have yet to reach the rest of the lineage.
          if ((held.action() == Action.PUT && found.containsKey(id))
              || (held.action() == Action.TAKEDOWN && action == Action.TAKEDOWN)) {
            try {
              Write routed = write.apply(id, held.body()).withRoutingOf(held);
              Write checked = index.puts().get().check(routed);
              // What is later than a version that is no suspect is none either.
              boolean contested =
                  looks.containsKey(id) && held.action() == Action.PUT && !late.suspects(held);
              writes.add(
                  checked.onCondition(
                      contested
                          ? requireNonNull(found.get(id))
                          : Condition.Unchanged.since(held.version())));
            } catch (ApiException unfit) {
              job.fail(index.name(), id, unfit);
            }
          } else if (doubt != null && action == Action.TAKEDOWN) {
            job.fail(index.name(), id, WriteResult.errorOf(doubt));
          } else if (doubt != null && action == Action.DELETE && held.action() == Action.DELETE) {
            countDone();
          } else {
            job.count(JobProgress.Count.NOOPS);
          }
        });
    return writes;
  }

  private void send(Index index, List<Write> writes, Map<String, Outcome> obstacles) {
    List<Outcome> outcomes =
        writes.isEmpty() ? List.of() : index.documents().write(writes, terms()).join();
    for (int i = 0; i < writes.size(); i++) {
      String id = writes.get(i).id();
      Outcome outcome = outcomes.get(i);
      if (outcome instanceof Outcome.Written) {
        countDone();
      } else if (action != Action.TAKEDOWN
          && outcome instanceof Outcome.Refused refused
          && refused.reason() == Outcome.Reason.TAKEN_DOWN) {
        job.count(JobProgress.Count.NOOPS);
      } else if (Retries.isPassing(outcome)) {
        obstacles.put(id, outcome);
        if (outcome instanceof Outcome.Unknown) {
          inDoubt.put(id, outcome);
        }
      } else if (action == Action.TAKEDOWN) {
        // An edit saves a document from a takedown only if it no longer matches.
        if (looks.merge(id, 1, Integer::sum) < MAX_LOOKS) {
          obstacles.put(id, outcome);
        } else {
          job.passOver(index.name(), id, keepsChanging(id));
        }
      } else {
        job.fail(
            index.name(), id, WriteResult.toldThrough(index, id, WriteResult.errorOf(outcome)));
      }
    }
  }

  private static ApiException keepsChanging(String id) {
    return new ApiException(
        409,
        "version_conflict_engine_exception",
        "[%s] was written again each time that it had been seen to match, and is not taken down: take it down by its id, or stop its writer and send this again"
            .formatted(id));
  }

  private WriteTerms terms() {
    WriteTerms terms = retries.terms();
    return action == Action.TAKEDOWN
        ? terms.onBehalfOf(terms.requester().unless(stalled -> stalled >= STALE_CHECK_NANOS))
        : terms;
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
