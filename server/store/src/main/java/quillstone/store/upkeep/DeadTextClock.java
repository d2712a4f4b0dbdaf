package quillstone.store.upkeep;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Tells when superseded text is old enough to go. Its age outlasts a restart as a time of day, but
 * while the node runs, a clock that is set back delays nothing. Guarded by the {@link Merger}.
 */
final class DeadTextClock {
  private static final int STEPS_PER_AGE = 20;

  private final long ageMillis;

  /** By the time of day at which some text died. */
  private final Map<Long, Long> deadlineNanos = new HashMap<>();

  private long latestExpiredMillis;
  private volatile OptionalLong firstDeadlineNanos = OptionalLong.empty();
  private volatile boolean passedOver;

  DeadTextClock(Duration age) {
    ageMillis = age.toMillis();
  }

  /** Takes the times since which the store's segments have had dead text. */
  void update(Set<Long> deadSinceMillis, long nowMillis, long nowNanos) {
    deadlineNanos.keySet().retainAll(deadSinceMillis);
    latestExpiredMillis = nowMillis - ageMillis - 1;
    for (long since : deadSinceMillis) {
      long leftNanos = TimeUnit.MILLISECONDS.toNanos(since + ageMillis - nowMillis);
      if (nowNanos - deadlineNanos.computeIfAbsent(since, _ -> nowNanos + leftNanos) > 0) {
        latestExpiredMillis = Math.max(latestExpiredMillis, since);
      }
    }
    firstDeadlineNanos = deadlineNanos.values().stream().mapToLong(Long::longValue).min();
  }

  /** Notes a choice of segments to merge, by their times as in {@link #update}. */
  void noteChoice(Set<Long> offered, Set<Long> chosen) {
    passedOver = hasExpired(offered) && !hasExpired(chosen);
  }

  /**
   * How far rewriting must come before the node's other work, from 0 to 1. Text that is due after
   * 20 hours has none for 21, and the most from 22. There is none while expired text is passed
   * over, as for want of room, which no haste would cure. Any thread may call it.
   */
  double haste(long nowNanos) {
    double stepNanos = Math.max(1, TimeUnit.MILLISECONDS.toNanos(ageMillis) / STEPS_PER_AGE);
    long lateNanos = nowNanos - firstDeadlineNanos.orElse(nowNanos);
    return passedOver ? 0 : Math.clamp(lateNanos / stepNanos - 1, 0, 1);
  }

  private boolean hasExpired(Set<Long> deadSinceMillis) {
    return deadSinceMillis.stream().anyMatch(since -> since < expiredBeforeMillis());
  }

  /** As of the last update. */
  long expiredBeforeMillis() {
    return latestExpiredMillis + 1;
  }
}
