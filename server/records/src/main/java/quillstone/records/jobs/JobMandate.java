package quillstone.records.jobs;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import quillstone.api.document.Timeouts;
import quillstone.http.ApiException;
import quillstone.model.document.Requester;

/**
 * Whether whoever began a job may still be taken to want it. Each of the job's writes asks, once it
 * has its stamp. Thread-safe.
 *
 * <p>A job outlives its client's connection only from its first write on, and only while its node
 * runs. During a long pause the client may have sent it elsewhere, and gone on to later writes.
 */
final class JobMandate implements Requester {
  static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final Requester client;
  private final BooleanSupplier revoked;
  private final LongSupplier clock;
  private long tickNanos;
  private long longestPauseNanos;
  private volatile boolean begun;

  /**
   * @param client {@link Requester#INSIDE} if it has its answer already
   */
  JobMandate(Requester client, BooleanSupplier revoked, LongSupplier clock) {
    this.client = client;
    this.revoked = revoked;
    this.clock = clock;
    tickNanos = clock.getAsLong();
  }

  /** Notes that the node runs. It gives the longest time for which it has not. */
  synchronized long tick() {
    long nowNanos = clock.getAsLong();
    longestPauseNanos = Math.max(longestPauseNanos, nowNanos - tickNanos);
    tickNanos = nowNanos;
    return longestPauseNanos;
  }

  /** Throws why the job is to end, if it is. It blocks. */
  void require() {
    Optional<ApiException> objection = objection().join();
    if (objection.isPresent()) {
      throw objection.get();
    }
  }

  @Override
  public CompletableFuture<Boolean> stillWaits(long stalledNanos) {
    return objection()
        .thenApply(
            objection -> {
              if (objection.isEmpty()) {
                begun = true;
              }
              return objection.isEmpty();
            });
  }

  @Override
  public void onHangUp(Runnable listener) {}

  private CompletableFuture<Optional<ApiException>> objection() {
    long pauseNanos = tick();
    if (revoked.getAsBoolean()) {
      return objecting(403, "security_exception", "the key that began the job has been revoked");
    }
    if (pauseNanos >= Retries.PATIENCE_NANOS) {
      return objecting(
          503,
          "timeout_exception",
          "the job's node stood still for %d s: send the request again if it is still wanted"
              .formatted(TimeUnit.NANOSECONDS.toSeconds(pauseNanos)));
    }
    boolean needsClient = !begun || pauseNanos >= Timeouts.BEFORE_ANY_GIVES_UP.toNanos();
    return (needsClient ? client : Requester.INSIDE)
        .stillWaits(0)
        .thenApply(waits -> waits ? Optional.empty() : Optional.of(Timeouts.abandoned()));
  }

  private static CompletableFuture<Optional<ApiException>> objecting(
      int status, String type, String reason) {
    return completedFuture(Optional.of(new ApiException(status, type, reason)));
  }
}
