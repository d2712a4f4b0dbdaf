package quillstone.microbench.members;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashSet;
import java.util.Set;
import quillstone.control.ControlClient;
import quillstone.control.shards.Group;
import quillstone.control.shards.Seat;
import quillstone.control.shards.ShardCommand;
import quillstone.control.shards.ShardOutcome;
import quillstone.control.state.ClusterState;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.LogPosition;
import quillstone.model.runtime.Loop;

/**
 * Says to the controllers what a data node would: it boots, recovers in each new view, and reports
 * a log that keeps growing. It has no data and no peers.
 */
final class EmptyReplica {
  private static final long ATTEMPT_NANOS = SECONDS.toNanos(5);
  private static final long PAUSE_NANOS = MILLISECONDS.toNanos(100);
  private static final long REPORT_NANOS = SECONDS.toNanos(2);

  private final NodeId self;
  private final Loop loop;
  private final ControlClient client;
  private final Set<ShardSet> announcing = new HashSet<>();
  private LogPosition logEnd = LogPosition.START;

  private EmptyReplica(Fleet.Started member) {
    self = member.id();
    loop = member.loop();
    client = member.client();
  }

  static void start(Fleet.Started member) {
    var _ = member.client().joined().thenRunAsync(new EmptyReplica(member)::boot, member.loop());
  }

  private void boot() {
    loop.when(
        client
            .read(ATTEMPT_NANOS)
            .thenCompose(state -> client.submit(bootAfter(state), ATTEMPT_NANOS)),
        receipt -> {
          if (receipt.outcome() instanceof ShardOutcome.Booted booted) {
            logEnd = new LogPosition(booted.boot(), 0);
            client.watch(loop, _ -> recover());
            report();
          } else {
            loop.schedule(PAUSE_NANOS, this::boot);
          }
        },
        _ -> loop.schedule(PAUSE_NANOS, this::boot));
  }

  /** Its disk is never old. */
  private ShardCommand bootAfter(ClusterState state) {
    long revision = state.groups().revision();
    var end = new LogPosition(revision, Long.MAX_VALUE);
    ShardSet held =
        ShardSet.unionOf(
            state.groups().list(), group -> group.concerns(self) ? group.shards() : ShardSet.EMPTY);
    return new ShardCommand.Boot(self, revision, end, held);
  }

  /** A replica recovers once one of its peers answers, which is once that has booted. */
  private void recover() {
    for (Group group : client.state().groups().list()) {
      Seat seat = group.seatOf(self);
      if (seat != null
          && !seat.serving()
          && group.seats().stream().filter(each -> each.boot() > 0).count() >= Group.MAJORITY
          && announcing.add(group.shards())) {
        var command = new ShardCommand.Recovered(self, group.view(), group.shards(), logEnd);
        Runnable again =
            () -> {
              announcing.remove(group.shards());
              recover();
            };
        loop.when(client.submit(command, ATTEMPT_NANOS), _ -> again.run(), _ -> again.run());
      }
    }
  }

  private void report() {
    logEnd = new LogPosition(logEnd.boot(), logEnd.offset() + 1);
    client.reportLogEnd(logEnd);
    loop.schedule(REPORT_NANOS, this::report);
  }
}
