package quillstone.replication.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quillstone.control.shards.Group;
import quillstone.control.shards.Seat;
import quillstone.model.cluster.NodeId;
import quillstone.model.runtime.Loop;

/**
 * Chooses the replicas that a load <i>outruns</i>: it sends them nothing, marks them at once, and
 * leaves them to copy from their peers at their own pace. To a replica that is no different from
 * lost messages, so nothing here bears on safety. But a marked one cannot be searched, and copying
 * costs its peers time too. So only one that has long been far slower than both of them is outrun,
 * and none beside searches. Each copyset is judged by itself, so two starved nodes hold a load up
 * only in the shards that they share. See journal/outrunning-a-replica.md. Owned by the
 * coordinator's loop.
 */
final class Laggards {
  /** A replica is late if it takes this many times as long as the other two, and this much more. */
  private static final int LATE_TIMES = 3;

  private static final long LATE_NANOS = MILLISECONDS.toNanos(30);

  /** A batch that is on time makes up for so many late ones. */
  private static final int LATE_PER_PROMPT = 2;

  /** Longer than a flush or a collection holds a replica up. */
  private static final long FIRST_TRIAL_NANOS = SECONDS.toNanos(3);

  /** After it has been outrun, it gets this long to show that it keeps up. */
  private static final long RETRIAL_NANOS = MILLISECONDS.toNanos(500);

  // It is outrun for twice as long each time that it fails.
  private static final long SHORTEST_NANOS = SECONDS.toNanos(2);
  private static final long LONGEST_NANOS = SECONDS.toNanos(16);

  /** Late batches that are further apart are not of one load. */
  private static final long GAP_NANOS = SECONDS.toNanos(2);

  /** A node, as one of these three. */
  private record Member(NodeId node, List<NodeId> copyset) {}

  /** One member's record, which is dropped when it has kept up. */
  private static final class Lateness {
    long trialEndsNanos;
    long lastLateNanos;
    long outrunUntilNanos;
    long outrunForNanos;
    int lateBatches;

    Lateness(long nowNanos) {
      trialEndsNanos = nowNanos + FIRST_TRIAL_NANOS;
      outrunUntilNanos = nowNanos;
    }
  }

  private final Loop loop;
  private final LoadPacer pacer;
  private final Map<Member, Lateness> records = new HashMap<>();

  Laggards(Loop loop, LoadPacer pacer) {
    this.loop = loop;
    this.pacer = pacer;
  }

  /** The member that a load should now go on without, if the other two can be searched. */
  @Nullable NodeId outrunIn(Group group) {
    for (Seat seat : group.seats()) {
      if (isOutrun(new Member(seat.node(), group.members()))
          && !pacer.isBesideSearches(loop.nanos())
          && group.seats().stream().allMatch(other -> other.equals(seat) || isWell(other))) {
        return seat.node();
      }
    }
    return null;
  }

  /** Notes how long a node has taken over a batch, which a majority stored in the other time. */
  void note(NodeId node, Group group, long tookNanos, long majorityNanos) {
    long nowNanos = loop.nanos();
    var member = new Member(node, group.members());
    if (isOutrun(member)) {
      return;
    }
    Lateness record = records.get(member);
    if (tookNanos < LATE_TIMES * majorityNanos + LATE_NANOS) {
      if (record != null && (record.lateBatches -= LATE_PER_PROMPT) < 0) {
        records.remove(member);
      }
      return;
    }
    if (record == null || nowNanos - record.lastLateNanos > GAP_NANOS) {
      // Copysets come and go as replicas move.
      records.values().removeIf(each -> nowNanos - each.lastLateNanos > GAP_NANOS);
      record = new Lateness(nowNanos);
      records.put(member, record);
    }
    record.lateBatches++;
    record.lastLateNanos = nowNanos;
    if (nowNanos - record.trialEndsNanos >= 0 && !hasOutrunPeer(member)) {
      record.outrunForNanos = Math.clamp(2 * record.outrunForNanos, SHORTEST_NANOS, LONGEST_NANOS);
      record.outrunUntilNanos = nowNanos + record.outrunForNanos;
      record.lastLateNanos = record.outrunUntilNanos;
      record.trialEndsNanos = record.outrunUntilNanos + RETRIAL_NANOS;
      record.lateBatches = 2 * LATE_PER_PROMPT;
    }
  }

  private static boolean isWell(Seat seat) {
    return seat.serving() && seat.mark() == null;
  }

  private boolean isOutrun(Member member) {
    Lateness record = records.get(member);
    return record != null && record.outrunUntilNanos - loop.nanos() > 0;
  }

  /** A majority needs one of the two. */
  private boolean hasOutrunPeer(Member member) {
    return member.copyset.stream().anyMatch(peer -> isOutrun(new Member(peer, member.copyset)));
  }
}
