package quillstone.records.erasure;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;

/**
 * When a node's whole passes are due, and how late they are. A takedown waits half of its time at
 * most for a pass, which leaves the pass the other half. The replica's loop changes it, and any
 * thread may ask how late it is.
 */
final class PassSchedule {
  /** A shorter pass may only have met a stall, which says nothing of the next. */
  private static final long TELLING_NANOS = MINUTES.toNanos(1);

  /** Between two passes, and for one. */
  final long periodNanos;

  /** How long a pass may yield to searches. */
  final long spareNanos;

  private final Duration within;
  private final NodeId self;
  private final long startNanos;
  private volatile Supplier<List<Member>> members = List::of;
  private boolean hasHadTurn;
  private long nextNanos;

  /** When the latest whole pass to end had begun. */
  private volatile long coveredNanos;

  private volatile long tookNanos;

  PassSchedule(Duration within, NodeId self, long nowNanos) {
    this.within = within;
    this.self = self;
    periodNanos = within.toNanos() / 2;
    spareNanos = periodNanos / 4;
    startNanos = nowNanos;
    coveredNanos = nowNanos;
  }

  void takeTurnsAmong(Supplier<List<Member>> all) {
    members = all;
  }

  /** Negative once one is due. */
  long nanosToNext(long nowNanos) {
    return (hasHadTurn ? nextNanos : startNanos + firstWaitNanos()) - nowNanos;
  }

  /** An early one leaves the next where it was, or the racks would lose their turns. */
  void noteBegun(long nowNanos) {
    if (nanosToNext(nowNanos) <= 0) {
      hasHadTurn = true;
      nextNanos = nowNanos + periodNanos;
    }
  }

  void noteEnded(long beganNanos, long nowNanos) {
    coveredNanos = beganNanos;
    tookNanos = nowNanos - beganNanos;
  }

  /** By the latest whole pass to end. */
  long tookNanos() {
    return tookNanos;
  }

  /** See {@link Eraser#haste}. */
  double haste(long nowNanos) {
    long lateNanos = nowNanos - (coveredNanos + periodNanos + spareNanos);
    return Math.clamp((double) lateNanos / spareNanos, 0, 1);
  }

  boolean isOverdue(long nowNanos) {
    return nowNanos - coveredNanos > within.toNanos();
  }

  /** Says so if the passes are too slow, or nearly. */
  Optional<String> lateness(long nowNanos) {
    if (isOverdue(nowNanos)) {
      return Optional.of(
          "erasure is overdue, since its passes take too long for --erase-within-seconds "
              + within.toSeconds());
    }
    long took = tookNanos;
    // From half of its time on, a pass has come before searches.
    return took < Math.max(TELLING_NANOS, periodNanos / 3 * 2)
        ? Optional.empty()
        : Optional.of(
            ("erasure will soon be overdue, since its last pass took %d s of the %d that it may:"
                    + " add nodes, or raise --erase-within-seconds")
                .formatted(NANOSECONDS.toSeconds(took), NANOSECONDS.toSeconds(periodNanos)));
  }

  /**
   * A pass slows its node, and searches can go round only some of a shard's replicas. Those are in
   * different racks, so among nodes that start together each rack has its own part of the period.
   */
  private long firstWaitNanos() {
    List<Member> holders = members.get().stream().filter(each -> each.has(Role.DATA)).toList();
    List<String> racks = holders.stream().map(Member::rack).distinct().sorted().toList();
    return holders.stream()
        .filter(each -> each.id().equals(self))
        .findFirst()
        .map(own -> periodNanos / racks.size() * (racks.indexOf(own.rack()) + 1))
        .orElse(periodNanos);
  }
}
