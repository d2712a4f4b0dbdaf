package quillstone.records.jobs;

import java.util.List;
import java.util.concurrent.TimeUnit;
import quillstone.http.ApiException;
import quillstone.model.document.Levelling;

/**
 * Keeps a walk from resting on writes that may yet be lost. A search or a listing asks one replica,
 * where a write that was never acknowledged can hide a document that the other two still have. It
 * blocks.
 */
record SettledWalk(IndexBinding index, JobProgress job) {
  /** A try waits in vain for what a replica held that has since stopped, so the first is short. */
  private static final long FIRST_TRY_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Settles the writes that came before the walk. */
  void once(Runnable walk) {
    var _ = settle();
    walk.run();
  }

  /**
   * For a walk that removes what it finds, and so can be repeated. It ends once all that it may
   * have seen is settled, and walks again if a replica has gone meanwhile. It removes first, since
   * full disks may settle nothing.
   */
  void untilSettled(Runnable walk) {
    List<Levelling.Source> before =
        index.current().documents().level(FIRST_TRY_NANOS).join().sources();
    while (true) {
      walk.run();
      if (job.isOver()) {
        return;
      }
      List<Levelling.Source> after = settle();
      if (after.containsAll(before)) {
        return;
      }
      before = after;
    }
  }

  private List<Levelling.Source> settle() {
    var retries = new Retries();
    for (long nanos = FIRST_TRY_NANOS; ; nanos = Math.min(2 * nanos, retries.leftNanos())) {
      Levelling result = index.current().documents().level(nanos).join();
      if (result.complete()) {
        return result.sources();
      }
      retries.pause(
          new ApiException(
              503,
              "unavailable_shards_exception",
              "no majority of the replicas of [%s] has confirmed each other's writes, so the job may miss documents"
                  .formatted(index.first().name())));
    }
  }
}
