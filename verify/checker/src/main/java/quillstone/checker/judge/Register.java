package quillstone.checker.judge;

import static java.util.stream.Collectors.joining;
import static quillstone.checker.judge.Attempt.NEVER;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quillstone.checker.history.Promise;
import quillstone.checker.history.Write;
import quillstone.checker.history.Write.Kind;

/**
 * The writes of one key, and the rules for which of them a read may show.
 *
 * <p>Puts are distinct, so linearizability needs no search: a history breaks it exactly when two
 * writes must each precede the other. Deletes look alike, so a 404 is pinned on one only when no
 * other can explain it.
 */
final class Register {
  static final int UNKNOWN_SHARD = -1;

  /** Writes that no read can show any more are kept a while, as evidence. */
  private static final int KEPT = 6;

  private final int key;
  private final Violations violations;
  private final List<Attempt> attempts = new ArrayList<>();
  private long takenDownAt = NEVER;
  private boolean takedownSent;
  private long settledExternal;
  private long possibleExternal;

  /** Learnt from the first hit. */
  int shard = UNKNOWN_SHARD;

  Register(int key, Violations violations) {
    this.key = key;
    this.violations = violations;
    var absentAtFirst = new Attempt(new Write(0, Kind.DELETE, key, 0), 0);
    absentAtFirst.outcome = Outcome.ACKNOWLEDGED;
    absentAtFirst.settledAt = 0;
    attempts.add(absentAtFirst);
  }

  /** Notes a write. No request that is still open began before {@code horizon}. */
  Attempt sent(Write write, long now, long horizon) {
    for (int i = attempts.size() - KEPT; i >= 0; i--) {
      Attempt old = attempts.get(i);
      if (old.outcome != Outcome.PENDING && !old.visibleFrom(horizon)) {
        attempts.remove(i);
      }
    }
    var attempt = new Attempt(write, now);
    takedownSent |= attempt.is(Kind.TAKEDOWN);
    if (takenDownAt != NEVER && !attempt.is(Kind.TAKEDOWN)) {
      forbid(attempt, Promise.TAKEDOWN_FOR_EVER);
    } else if (write.external() > 0 && write.external() <= settledExternal) {
      forbid(attempt, Promise.EXTERNAL_VERSIONS);
    }
    attempts.add(attempt);
    return attempt;
  }

  boolean isTakenDownBefore(long time) {
    return takenDownAt < time;
  }

  private static void forbid(Attempt attempt, Promise promise) {
    attempt.forbiddenBy = promise;
    attempt.supersede(0, promise);
  }

  void answered(Attempt attempt, int status, long now) {
    attempt.outcome = Outcome.of(attempt.write, status);
    attempt.status = status;
    attempt.answeredAt = now;
    if (attempt.outcome == Outcome.REFUSED) {
      refused(attempt, now);
      return;
    }
    possibleExternal = Math.max(possibleExternal, attempt.write.external());
    if (attempt.outcome == Outcome.ACKNOWLEDGED) {
      acknowledged(attempt, now);
    }
  }

  private void acknowledged(Attempt attempt, long now) {
    long external = attempt.write.external();
    for (Attempt earlier : attempts) {
      if (earlier.earlierInBulkThan(attempt)
          && earlier.outcome == Outcome.ACKNOWLEDGED
          && !attempt.is(Kind.TAKEDOWN)
          && (earlier.is(Kind.TAKEDOWN)
              || (external > 0 && external <= earlier.write.external()))) {
        forbid(attempt, Promise.BULK_ORDER);
      }
    }
    // The manual lets a delete of a taken-down id be acknowledged, whatever its version.
    if (attempt.forbiddenBy == null) {
      settle(attempt, now);
    } else if (attempt.is(Kind.PUT) || !takedownSent) {
      violated(attempt.forbiddenBy, "write " + attempt.write.number() + " was acknowledged");
    }
  }

  private void refused(Attempt attempt, long now) {
    long external = attempt.write.external();
    if (attempt.shownAt != NEVER) {
      violated(
          Promise.REFUSED_NEVER_WRITTEN,
          "write %d was shown at %d".formatted(attempt.write.number(), attempt.shownAt));
    }
    if (attempt.status == 410) {
      if (explain(now, a -> a.is(Kind.TAKEDOWN), now) == 0) {
        violated(Promise.REFUSAL_HAS_A_CAUSE, "410 without a takedown");
      } else {
        takeDown(now);
      }
    } else if (attempt.status == 409) {
      Predicate<Attempt> rival =
          a -> a.outcome == Outcome.PENDING && a.write.external() >= external;
      if (external == 0 || (possibleExternal < external && attempts.stream().noneMatch(rival))) {
        violated(Promise.REFUSAL_HAS_A_CAUSE, "409 for version " + external);
      } else {
        settleExternal(external, now);
      }
    }
  }

  private void settle(Attempt settled, long now) {
    settled.settledAt = Math.min(settled.settledAt, now);
    if (settled.is(Kind.TAKEDOWN)) {
      takeDown(settled.settledAt);
    }
    settleExternal(settled.write.external(), settled.settledAt);
    for (Attempt other : attempts) {
      if (other != settled && other.precedes(settled)) {
        Promise under =
            other.outcome == Outcome.TIMED_OUT ? Promise.TIMED_OUT_NEVER_OVERRIDES : null;
        other.supersede(
            settled.settledAt, other.earlierInBulkThan(settled) ? Promise.BULK_ORDER : under);
      }
    }
  }

  private void takeDown(long time) {
    takenDownAt = Math.min(takenDownAt, time);
    for (Attempt other : attempts) {
      if (!other.is(Kind.TAKEDOWN)) {
        other.supersede(time, Promise.TAKEDOWN_FOR_EVER);
      }
    }
  }

  private void settleExternal(long external, long time) {
    settledExternal = Math.max(settledExternal, external);
    for (Attempt other : attempts) {
      if (other.write.external() > 0 && other.write.external() < external) {
        other.supersede(time, Promise.EXTERNAL_VERSIONS);
      }
    }
  }

  /** Judges a GET that returned the document of a put. */
  void got(long put, long version, long start, long now) {
    Attempt shown = shown(put, start, now, Promise.LINEARIZABLE_GET);
    if (shown != null) {
      checkVersion(shown, version);
      wasCurrent(shown, start, now);
    }
  }

  /** Judges a GET that returned 404. */
  void gotNothing(long start, long now) {
    List<Attempt> causes =
        attempts.stream().filter(a -> !a.is(Kind.PUT) && a.visibleFrom(start)).toList();
    if (causes.isEmpty()) {
      violated(Promise.LINEARIZABLE_GET, "an acknowledged put is lost");
    } else if (causes.size() == 1) {
      causes.getFirst().shownAt = Math.min(causes.getFirst().shownAt, now);
      wasCurrent(causes.getFirst(), start, now);
    } else {
      for (Attempt other : attempts) {
        if (other.is(Kind.PUT) && other.settledAt < start) {
          other.supersede(now, null);
        }
      }
    }
  }

  /** A GET has shown {@code current}, so it follows all that was settled when that GET began. */
  private void wasCurrent(Attempt current, long start, long now) {
    settle(current, now);
    for (Attempt other : attempts) {
      if (other != current && other.settledAt < start) {
        other.supersede(current.settledAt, null);
      }
    }
  }

  /**
   * Judges a read that began at {@code start} and showed a put.
   *
   * @param freshness the promise to name if the put is merely out of date
   * @return the put, or null if the read should not have shown it
   */
  @Nullable Attempt shown(long put, long start, long now, Promise freshness) {
    Promise broken = freshness;
    for (Attempt attempt : attempts) {
      if (attempt.write.number() == put && attempt.is(Kind.PUT)) {
        if (attempt.visibleFrom(start)) {
          attempt.shownAt = Math.min(attempt.shownAt, now);
          return attempt;
        } else if (attempt.outcome == Outcome.REFUSED) {
          broken = Promise.REFUSED_NEVER_WRITTEN;
        } else if (attempt.supersededUnder != null) {
          broken = attempt.supersededUnder;
        }
      }
    }
    violated(
        isTakenDownBefore(start) ? Promise.TAKEDOWN_FOR_EVER : broken, "put " + put + " was shown");
    return null;
  }

  void checkVersion(Attempt put, long version) {
    if (put.write.external() > 0 && put.write.external() != version) {
      violated(
          Promise.EXTERNAL_VERSIONS,
          "put %d came with version %d".formatted(put.write.number(), version));
    }
  }

  /**
   * Counts the writes that a read from {@code start} may show and that would explain its answer. If
   * there is only one, that one must not be refused later.
   */
  int explain(long start, Predicate<Attempt> explains, long now) {
    Attempt last = null;
    int count = 0;
    for (Attempt attempt : attempts) {
      if (attempt.visibleFrom(start) && explains.test(attempt)) {
        last = attempt;
        count++;
      }
    }
    if (last != null && count == 1) {
      last.shownAt = Math.min(last.shownAt, now);
    }
    return count;
  }

  /** Whether a read from {@code start} may show a write that passes the test. */
  boolean mayShow(long start, Predicate<Attempt> test) {
    for (Attempt attempt : attempts) {
      if (attempt.visibleFrom(start) && test.test(attempt)) {
        return true;
      }
    }
    return false;
  }

  void violated(Promise promise, String what) {
    violations.add(
        promise,
        () ->
            "key %d of shard %d: %s".formatted(key, shard, what)
                + attempts.stream().map(a -> "\n    " + a).collect(joining()));
  }
}
