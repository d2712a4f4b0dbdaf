package quillstone.records.jobs;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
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

  /** Whether the client waited at the first write, or at the first after the last pause. */
  private @Nullable CompletableFuture<Boolean> awaited;

  /**
   * @param client {@link Requester#INSIDE} if it has its answer already
   */
  JobMandate(Requester client, BooleanSupplier revoked, LongSupplier clock) {
    this.client = client;
    this.revoked = revoked;
    this.clock = clock;
    tickNanos = clock.getAsLong();
  }

  /** Notes that the node runs. */
  synchronized void tick() {
    long nowNanos = clock.getAsLong();
    longestPauseNanos = Math.max(longestPauseNanos, nowNanos - tickNanos);
    if (nowNanos - tickNanos >= Timeouts.BEFORE_ANY_GIVES_UP.toNanos()) {
      awaited = null;
    }
    tickNanos = nowNanos;
  }

  /** Throws why the job is to end, if it is. */
  void require() {
    ApiException objection = objection();
    if (objection != null) {
      throw objection;
    }
  }

  @Override
  public synchronized CompletableFuture<Boolean> stillWaits(long stalledNanos) {
    if (objection() != null) {
      return completedFuture(false);
    }
    if (awaited == null) {
      awaited = client.stillWaits(0);
    }
    return awaited;
  }

  @Override
  public void onHangUp(Runnable listener) {}

  private synchronized @Nullable ApiException objection() {
    tick();
    if (revoked.getAsBoolean()) {
      return new ApiException(
          403, "security_exception", "the key that began the job has been revoked");
    }
    if (longestPauseNanos >= Retries.PATIENCE_NANOS) {
      return new ApiException(
          503,
          "timeout_exception",
          "the job's node stood still for %d s: send the request again if it is still wanted"
              .formatted(TimeUnit.NANOSECONDS.toSeconds(longestPauseNanos)));
    }
    return awaited == null || awaited.getNow(true) ? null : Timeouts.abandoned();
  }
}
