package quillstone.store.upkeep;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Tells when superseded text is old enough to go. Its age outlasts a restart as a time of day, but
 * while the node runs, a clock that is set back delays nothing. Guarded by the {@link Merger}.
 */
final class DeadTextClock {
  private final long ageMillis;

  /** By the time of day at which some text died. */
  private final Map<Long, Long> deadlineNanos = new HashMap<>();

  private long latestExpiredMillis;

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
  }

  /** As of the last update. */
  long expiredBeforeMillis() {
    return latestExpiredMillis + 1;
  }
}
