package quillstone.scatter;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.List;
import quillstone.scatter.dispatch.Gather;
import quillstone.scatter.message.Holdup;

/**
 * What has lately held up a relay's jobs. Its replies carry these, since a coordinator's answer
 * leaves before the relay's job ends. Owned by the relay's loop.
 */
final class RecentHoldups {
  /** From a job's first look until its coordinator's cutoff, at the usual timeout. */
  private static final long KEPT_NANOS = MILLISECONDS.toNanos(60);

  /** The same shards are not looked at again within this time. */
  private static final long FRESH_NANOS = MILLISECONDS.toNanos(15);

  /** In overload every job is late, and a sample of them says as much as all. */
  private static final long GAP_NANOS = MILLISECONDS.toNanos(1);

  private static final int MOST = 8;

  private record Noted(Holdup holdup, long atNanos) {}

  /** The latest first. */
  private final ArrayDeque<Noted> noted = new ArrayDeque<>();

  private List<Holdup> listed = List.of();

  void note(Gather late, long nowNanos) {
    for (Noted each : noted) {
      long ageNanos = nowNanos - each.atNanos;
      if (ageNanos < GAP_NANOS
          || (ageNanos < FRESH_NANOS && each.holdup.shards().intersects(late.missing()))) {
        return;
      }
    }
    Holdup holdup = late.holdup();
    if (holdup != null) {
      noted.removeIf(each -> holdup.shards().containsAll(each.holdup.shards()));
      noted.addFirst(new Noted(holdup, nowNanos));
      if (noted.size() > MOST) {
        noted.removeLast();
      }
      relist();
    }
  }

  /** The latest first. */
  List<Holdup> list(long nowNanos) {
    if (!noted.isEmpty() && nowNanos - noted.getLast().atNanos > KEPT_NANOS) {
      noted.removeIf(each -> nowNanos - each.atNanos > KEPT_NANOS);
      relist();
    }
    return listed;
  }

  private void relist() {
    listed = noted.stream().map(Noted::holdup).toList();
  }
}
