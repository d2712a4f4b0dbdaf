package quillstone.client;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/**
 * While the cluster refuses many calls of one kind, sends about twice as many as it takes, and
 * repeats its last refusal to the others. Even a refusal costs the cluster a third of a search.
 * Owned by the client's thread.
 */
final class Throttle {
  /** It holds calls back while more than this share of the latest 64 or so were refused. */
  private static final double REFUSED_SHARE = 0.25;

  private static final int CALLS_IN_SHARE = 64;

  /** After this long a refusal says nothing of the cluster. */
  private static final long REFUSAL_NANOS = 250_000_000;

  private static final double CALLS_PER_SUCCESS = 2;

  /** So that a client whose calls were all refused still finds out when there is room. */
  private static final double CALLS_PER_HELD = 0.01;

  private static final double MOST_SAVED = 64;

  /** The rest of a deadline is for the caller's own delays. */
  private static final double PATIENCE = 0.92;

  private double refusedShare;
  private long patienceNanos = Long.MAX_VALUE;
  private long learnedNanos;
  private double saved;
  private @Nullable Response refusal;
  private long refusedNanos;

  boolean isOn(long nowNanos) {
    return refusedShare > REFUSED_SHARE && nowNanos - refusedNanos < REFUSAL_NANOS;
  }

  /** The answer to give in place of sending a call, or null to send it. */
  @Nullable Response hold(long nowNanos) {
    if (saved < 1 && isOn(nowNanos)) {
      saved += CALLS_PER_HELD;
      return refusal;
    }
    saved = Math.max(0, saved - 1);
    return null;
  }

  /** How long a search that names no timeout is worth waiting for. Only overload limits that. */
  long patienceNanos(long nowNanos) {
    if (!isOn(nowNanos) || refusal == null) {
      return Long.MAX_VALUE;
    }
    if (patienceNanos == Long.MAX_VALUE || nowNanos - learnedNanos > REFUSAL_NANOS) {
      learnedNanos = nowNanos;
      refusal
          .defaultTimeout()
          .ifPresent(time -> patienceNanos = (long) (PATIENCE * (double) time.toNanos()));
    }
    return patienceNanos;
  }

  /**
   * The cluster's last 429, for a call that has outlasted its patience. That keeps the throttle on,
   * or a stall would release the flood. It is no refusal, though: the call may yet be served.
   */
  Response giveUp(long nowNanos) {
    refusedNanos = nowNanos;
    return requireNonNull(refusal);
  }

  /** Notes how a call that was sent ended. */
  void answered(Response response, long nowNanos) {
    boolean refused = response.status() == Call.TOO_MANY_REQUESTS;
    refusedShare += ((refused ? 1 : 0) - refusedShare) / CALLS_IN_SHARE;
    if (refused) {
      refusal = response;
      refusedNanos = nowNanos;
    } else {
      saved = Math.min(MOST_SAVED, saved + CALLS_PER_SUCCESS);
    }
  }
}
