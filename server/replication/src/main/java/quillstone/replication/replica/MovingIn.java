package quillstone.replication.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.control.shards.Group;
import quillstone.control.shards.Seat;
import quillstone.control.shards.ShardCommand;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.runtime.Loop;
import quillstone.replication.message.Scope;
import quillstone.replication.replica.PullSteps.Purpose;

/**
 * The duty of a move's target: to copy the shards at a limited rate while the three members go on
 * serving, and then to take its seat. That leaves its {@link Recovery} only moments to make up.
 */
final class MovingIn implements Duty {
  private static final long PAUSE_NANOS = MILLISECONDS.toNanos(500);

  private final ReplicaContext local;
  private final Scope scope;
  private final Copying copying;
  private Group group;
  private Loop.Timer timer;
  private int turn;
  private boolean closed;

  MovingIn(ReplicaContext local, Scope scope, Group group) {
    this.local = local;
    this.scope = scope;
    this.group = group;
    this.copying = new Copying(local, scope, Purpose.MOVE, SourcePatience.FIRST_NANOS);
    this.timer = local.loop.schedule(0, this::copy);
  }

  @Override
  public void update(Group latest) {
    group = latest;
  }

  @Override
  public boolean finishCopy(ShardSet deleted, Runnable onEnd) {
    closed = true;
    return copying.outlastView(deleted, onEnd);
  }

  @Override
  public void close() {
    closed = true;
    copying.stop();
    timer.cancel();
  }

  @Override
  public @Nullable String waitsFor() {
    NodeId source = copying.source();
    return source == null ? "moving here, once a member serves" : "moving here from " + source;
  }

  /** The members to copy from. One that a move replaces is often dead. */
  static List<NodeId> servingAndStaying(Group group) {
    Group.Move move = group.move();
    return group.seats().stream()
        .filter(Seat::serving)
        .map(Seat::node)
        .filter(node -> move == null || !node.equals(move.from()))
        .toList();
  }

  private void copy() {
    List<NodeId> sources = servingAndStaying(group);
    if (sources.isEmpty()) {
      copyLater();
      return;
    }
    copying.from(
        sources.get((scope.shards().next(0) + turn) % sources.size()),
        copied -> {
          if (copied.equals(scope.shards())) {
            // The log may still say that a lost copy had all that an earlier seat acknowledged.
            local.intake.recordKnowledge(this::takeSeat);
          } else {
            turn++;
            copy();
          }
        });
  }

  private void takeSeat() {
    local.submit(
        new ShardCommand.TakeSeat(local.self, local.boot, scope.view(), scope.shards()),
        _ -> copyLater());
  }

  private void copyLater() {
    if (!closed) {
      timer = local.loop.schedule(PAUSE_NANOS, this::copy);
    }
  }
}
