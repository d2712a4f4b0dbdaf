package quillstone.records.jobs;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import quillstone.api.document.Timeouts;
import quillstone.http.Request;
import quillstone.model.document.Requester;

/**
 * The client of the steps before a job. A network can hide its hang-up, so it counts as gone once
 * its request has been held up for too long. The node's own work on the request holds nothing up:
 * only the wait before it counts, and any pause of the node. Thread-safe.
 */
public final class JobStart implements Requester {
  /** A tick that is this late shows a pause. */
  private static final long PAUSE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final Requester client;
  private final LongSupplier clock;
  private long leftNanos;
  private long tickNanos;
  private Runnable onEnd = () -> {};

  /**
   * @param leftNanos for how much longer the request may be held up
   */
  JobStart(Requester client, long leftNanos, LongSupplier clock) {
    this.client = client;
    this.leftNanos = leftNanos;
    this.clock = clock;
    tickNanos = clock.getAsLong();
  }

  /** The work begins now. Call {@link #end} after it. */
  public static JobStart of(Request request) {
    long leftNanos = Timeouts.longestSilence(request).toNanos() - request.sender().silentNanos();
    var start = new JobStart(request.sender(), leftNanos, request.clock()::nanos);
    Future<?> ticks =
        request
            .loop()
            .scheduleWithFixedDelay(start::tick, 0, JobMandate.TICK_NANOS, TimeUnit.NANOSECONDS);
    start.onEnd = () -> ticks.cancel(false);
    return start;
  }

  public void end() {
    onEnd.run();
  }

  /**
   * It fails with a 429 in place of giving false, which would pass for the controllers' silence.
   */
  @Override
  public CompletableFuture<Boolean> stillWaits(long stalledNanos) {
    return client
        .stillWaits(stalledNanos)
        .thenApply(
            waits -> {
              if (!waits || tick() <= 0) {
                throw Timeouts.abandoned();
              }
              return true;
            });
  }

  @Override
  public void onHangUp(Runnable listener) {
    client.onHangUp(listener);
  }

  /** Notes that the node runs, and gives the time that is left. */
  synchronized long tick() {
    long nowNanos = clock.getAsLong();
    if (nowNanos - tickNanos >= PAUSE_NANOS) {
      leftNanos -= nowNanos - tickNanos;
    }
    tickNanos = nowNanos;
    return leftNanos;
  }
}
