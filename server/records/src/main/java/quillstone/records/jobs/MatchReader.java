package quillstone.records.jobs;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import quillstone.api.index.Index;
import quillstone.http.ApiException;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.document.Condition;
import quillstone.model.document.Outcome;

/** Reads one batch of a walk for a copy, and leaves out the documents that no longer match. */
public final class MatchReader implements DocumentSource {
  /**
   * A document that is written again during each of so many looks is judged by the source that was
   * read. Otherwise whoever keeps writing it could keep a copy from it.
   */
  private static final int MAX_LOOKS = 16;

  /** About what a document takes apart from its source, with its write. */
  private static final long OVERHEAD_BYTES = 400;

  private static final Outcome REWRITTEN =
      new Outcome.Refused(Outcome.Reason.OVERLOADED, "a document keeps changing");

  /** For an id that the search has found by another version than a majority has. */
  static final Outcome UNSETTLED =
      new Outcome.Refused(Outcome.Reason.NO_MAJORITY, "the replicas differ on a document");

  private final Matches matches;
  private final JobProgress job;
  private final Map<String, Integer> looks = new HashMap<>();

  public MatchReader(Matches matches, JobProgress job) {
    this.matches = matches;
    this.job = job;
  }

  /** Reads sources within the jobs' share of memory. It reads none once the job has stopped. */
  static DocumentSource counted(Index index, JobProgress job) {
    return (ids, retries, obstacles, use) -> {
      try (PageRoom.Lease lease = retries.excusing(job.means().sources()::enter)) {
        if (!job.isOver()) {
          retries.charge(lease.lostNanos());
          Map<String, Change> read =
              Retries.found(ids, index.documents().get(ids, retries.leftNanos()), obstacles);
          lease.hold(read.values().stream().mapToLong(MatchReader::bytesOf).sum());
          use.accept(read);
          if (!obstacles.keySet().containsAll(ids)) {
            lease.progressed();
          }
        }
      }
    };
  }

  static long bytesOf(Change change) {
    return OVERHEAD_BYTES + change.key().id().length() + change.body().length;
  }

  @Override
  public void read(
      List<String> ids,
      Retries retries,
      Map<String, Outcome> obstacles,
      Consumer<Map<String, Change>> use) {
    Index index = matches.binding().current();
    counted(index, job)
        .read(
            ids, retries, obstacles, read -> use.accept(matching(index, read, retries, obstacles)));
  }

  /** A version matches if the search has found it, and it is still there afterwards. */
  private Map<String, Change> matching(
      Index index, Map<String, Change> read, Retries retries, Map<String, Outcome> obstacles) {
    Map<String, Condition.Unchanged> found =
        matches.among(read.values().stream().filter(it -> it.action() == Action.PUT).toList());
    List<String> ids = List.copyOf(found.keySet());
    for (int i = ids.size(); i < read.size(); i++) {
      job.count(JobProgress.Count.NOOPS);
    }
    Map<String, Change> after =
        Retries.found(
            ids,
            matches.after(index).documents().getWithoutSources(ids, retries.leftNanos()),
            obstacles);
    LateExclusions late = matches.lateExclusions();
    var matching = new LinkedHashMap<String, Change>();
    read.forEach(
        (id, before) -> {
          Change now = after.get(id);
          if (now == null) {
            return;
          }
          boolean rewritten = now.version().writeId() != before.version().writeId();
          if (rewritten
              ? looks.merge(id, 1, Integer::sum) < MAX_LOOKS
              : Matches.differs(before, found)) {
            obstacles.put(id, rewritten ? REWRITTEN : UNSETTLED);
            return;
          }
          if (rewritten && !matches.includes(before)) {
            job.count(JobProgress.Count.NOOPS);
            return;
          }
          ApiException refusal = late.refusalOf(before);
          if (refusal == null) {
            matching.put(id, before);
          } else {
            job.fail(index.name(), id, refusal);
          }
        });
    return matching;
  }
}
