package quillstone.replication.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import quillstone.control.shards.Group;
import quillstone.control.shards.Seat;
import quillstone.control.shards.ShardCommand;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.runtime.Loop;
import quillstone.replication.log.Cursors;
import quillstone.replication.message.Exchanges.Exchange;
import quillstone.replication.message.Reply;
import quillstone.replication.message.Request;
import quillstone.replication.message.Scope;
import quillstone.replication.replica.PullSteps.Purpose;

/**
 * The duty of a member that does not serve yet: to copy from its peers, one at a time, until its
 * {@link RecoveryProof} is enough, and then to tell the controllers.
 */
final class Recovery implements Duty {
  private static final long ROUND_PAUSE_NANOS = MILLISECONDS.toNanos(250);

  private final ReplicaContext local;
  private final Scope scope;
  private final RecoveryProof recoveryProof;
  private final Copying copying;
  private final Exchange hello;
  private final TreeSet<NodeId> answering = new TreeSet<>();
  private final TreeSet<NodeId> triedThisRound = new TreeSet<>();
  private Group group;
  private Loop.@Nullable Timer nextRound;
  private boolean finishing;
  private boolean closed;

  Recovery(ReplicaContext local, Scope scope, Group group) {
    this.local = local;
    this.scope = scope;
    this.group = group;
    this.recoveryProof = new RecoveryProof(local.self, scope.shards(), group);
    long patienceNanos =
        recoveryProof.isNewcomerIn(group)
            ? SourcePatience.FIRST_OF_A_NEWCOMER_NANOS
            : SourcePatience.FIRST_NANOS;
    this.copying = new Copying(local, scope, Purpose.RECOVER, patienceNanos);
    this.hello =
        local.exchanges.open(
            sources(),
            scope,
            Request.Hello::new,
            (peer, reply) -> {
              long lastBreak = ((Reply.Done) reply).lastBreak();
              local
                  .intake
                  .promises()
                  .noteBreak(scope.shards(), lastBreak == 0 ? scope.view() : lastBreak);
              answering.add(peer);
              proceed();
            });
  }

  @Override
  public void update(Group latest) {
    group = latest;
    proceed();
  }

  @Override
  public boolean finishCopy(ShardSet deleted, Runnable onEnd) {
    closed = true;
    return copying.outlastView(deleted, onEnd);
  }

  @Override
  public void close() {
    closed = true;
    hello.close();
    copying.stop();
    if (nextRound != null) {
      nextRound.cancel();
    }
  }

  @Override
  public String waitsFor() {
    if (finishing) {
      return "recovered, and waiting to record it";
    }
    if (isDiscarding()) {
      return "waiting to drop the copy from an earlier disk";
    }
    List<NodeId> silent =
        sources().stream().filter(node -> !recoveryProof.hasCopied(node)).toList();
    NodeId source = copying.source();
    if (source != null && silent.contains(source)) {
      return "copying from " + source;
    }
    return silent.isEmpty()
        ? "no replica can show that it has every acknowledged write; only an override can go on"
        : "waiting to check its copy against one of " + silent;
  }

  private List<NodeId> sources() {
    var sources = new ArrayList<>(group.members());
    if (group.leaving() != null) {
      sources.add(group.leaving().former());
    }
    sources.remove(local.self);
    return sources;
  }

  private void proceed() {
    if (closed || finishing || isDiscarding() || copying.source() != null) {
      return;
    }
    if (finishBy(recoveryProof)) {
      return;
    }
    Optional<NodeId> source =
        answering.stream()
            .filter(node -> !triedThisRound.contains(node))
            .min(Comparator.comparingInt(this::drawbacks));
    if (source.isPresent()) {
      copyFrom(source.get());
    } else if (nextRound == null && !answering.isEmpty()) {
      nextRound = local.loop.schedule(ROUND_PAUSE_NANOS, this::startRound);
    }
  }

  /**
   * Every acknowledged write is on two disks. So once all the others have been copied, this one has
   * whatever it may have lost, and cursors that were in doubt hold again.
   */
  private Cursors credibleCursors(RecoveryProof given) {
    return sources().stream().allMatch(given::hasCopied)
        ? local.vouched().merged(local.holdings.knowledge().inDoubt())
        : local.vouched();
  }

  private void startRound() {
    nextRound = null;
    triedThisRound.clear();
    proceed();
  }

  private int drawbacks(NodeId source) {
    Seat seat = group.seatOf(source);
    if (seat == null || seat.status() == Seat.Status.INCOMPLETE) {
      return 3;
    }
    return (seat.serving() ? 0 : 1) + (seat.mark() == null ? 0 : 1);
  }

  private void copyFrom(NodeId source) {
    triedThisRound.add(source);
    // A mark that the source has cleared since says nothing of the state that was copied.
    Group before = group;
    copying.from(
        source,
        sources().stream().filter(node -> !node.equals(source)).toList(),
        copied -> {
          if (copied.equals(scope.shards())) {
            recoveryProof.copied(source, before.seatOf(source));
          } else if (!copied.isEmpty()) {
            RecoveryProof part = recoveryProof.about(copied);
            part.copied(source, before.seatOf(source));
            var _ = finishBy(part);
          }
          proceed();
        });
  }

  /** Finishes for the shards that have recovered, and says whether any has. */
  private boolean finishBy(RecoveryProof given) {
    Cursors cursors = credibleCursors(given);
    ShardSet ready =
        given
            .recovered(group, cursors)
            .union(given.recoveredAmong(local.lostCopies.regained(), group, cursors));
    ShardSet superseded = ready.intersect(local.supersededCopies.shards());
    if (!superseded.isEmpty()) {
      local.supersededCopies.discard(superseded);
    } else if (!ready.isEmpty()) {
      finishing = true;
      local.holdings.markRecovered(ready);
      local.intake.recordKnowledge(() -> announce(ready));
    }
    return !ready.isEmpty();
  }

  /**
   * The drop ends this duty, and the next starts from nothing. If an override calls it off, this
   * one must go on.
   */
  private boolean isDiscarding() {
    return local.supersededCopies.isDiscardingAnyOf(scope.shards());
  }

  /** The outcome changes the group, which ends this duty. */
  private void announce(ShardSet ready) {
    if (!closed) {
      local.submit(
          new ShardCommand.Recovered(local.self, scope.view(), ready, local.intake.end()),
          _ -> announce(ready));
    }
  }
}
