package quillstone.replication.replica;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import quillstone.control.shards.Group;
import quillstone.control.shards.Seat;
import quillstone.control.shards.ShardCommand;
import quillstone.model.cluster.ShardSet;
import quillstone.replication.Retry;
import quillstone.replication.log.CopyClaims;

/** Creates the shards that this node should hold and drops the others, one step at a time. */
final class ShardReconciler {
  private final ReplicaContext local;
  private final Runnable onChange;
  private ShardSet lastHeld;

  /** The revision that was known when a shard was last found corrupt. */
  private long revisionAtLoss;

  /**
   * The losses that the log does not have yet. The controllers hear of none before it does. Once
   * they have, only the log can tell a later start that the seat had relied on the copy.
   */
  private int unloggedLosses;

  private boolean busy;

  ShardReconciler(ReplicaContext local, Runnable onChange) {
    this.local = local;
    this.onChange = onChange;
    this.lastHeld = local.holdings.held();
  }

  void reconcile() {
    ShardSet held = local.holdings.held();
    CopyClaims ofLost = local.holdings.takeLost();
    if (!held.containsAll(lastHeld)) {
      revisionAtLoss = local.placement.groups().revision();
      // A mark may name a removal that overtook the end. A lost copy still takes what the log has,
      // and is held again only after a later frame has finished.
      local.lostCopies.note(
          lastHeld.minus(held).intersect(NodeSeats.reliedOn(local.placement.groups(), local.self)),
          ofLost.vouchedAt(local.self, local.intake.durable()));
      unloggedLosses++;
      local.intake.recordKnowledge(this::lossLogged);
    }
    lastHeld = held;
    NodeSeats seating = local.seating();
    local.lostCopies.forgetAllBut(seating.answerable().minus(local.serving()));
    if (busy || seating.superseded()) {
      return;
    }
    ShardSet surplus = surplus();
    if (!surplus.isEmpty()) {
      local.holdings.release(surplus);
      lastHeld = local.holdings.held();
      change(surplus, () -> drop(surplus), () -> local.supersededCopies.forget(surplus));
      return;
    }
    ShardSet missing = seating.handingOver().minus(held);
    for (Group group : seating.groups()) {
      ShardSet absent = group.shards().minus(held);
      if (absent.isEmpty() || mayStartEmpty(group)) {
        missing = missing.union(absent);
      } else if (unloggedLosses == 0) {
        busy = true;
        local.submit(new ShardCommand.Lost(local.self, group.view(), absent), _ -> done());
        return;
      }
    }
    ShardSet created = missing.minus(local.imports.replacing());
    if (!created.isEmpty()) {
      change(created, () -> tryToCreate(created), () -> hold(created));
    }
  }

  /**
   * Peers copy from a member in the belief that it holds what its seat acknowledged. So an empty
   * shard may appear only in a view, begun since the loss, in which the seat says otherwise. A node
   * without a seat is nobody's witness, and meets marks only by its cursors.
   */
  private boolean mayStartEmpty(Group group) {
    Seat seat = group.seatOf(local.self);
    return seat == null || (seat.blank() && group.view() > revisionAtLoss);
  }

  private ShardSet stored() {
    return local.store.shards().union(local.store.incomplete());
  }

  private ShardSet surplus() {
    // An import puts its files in place even if the shard was found corrupt meanwhile.
    ShardSet present = local.holdings.held().union(stored());
    ShardSet wanted = local.seating().wanted().minus(local.supersededCopies.discarded());
    return present.minus(wanted).minus(local.imports.replacing());
  }

  private CompletableFuture<Boolean> drop(ShardSet shards) {
    return local
        .store
        .drop(shards.intersect(stored()))
        .thenComposeAsync(_ -> local.supersededCopies.clearLogOf(shards), local.loop)
        .thenApply(_ -> true);
  }

  /** It gives way to a drop, since a repair may fail until that has made room or has ended it. */
  private CompletableFuture<Boolean> tryToCreate(ShardSet shards) {
    return surplus().isEmpty()
        ? create(shards).thenApply(_ -> true)
        : CompletableFuture.completedFuture(false);
  }

  private CompletableFuture<Void> create(ShardSet shards) {
    return local.fence.moveTo(local.intake.end()).thenCompose(_ -> local.store.create(shards));
  }

  private void hold(ShardSet shards) {
    lastHeld = lastHeld.union(shards);
    local.holdings.add(shards);
    local.lostCopies.restoreCursors(shards);
  }

  /**
   * The log forgets the shards first, or after a crash old cursors would vouch for new files.
   *
   * @param step gives whether it made the change
   */
  private void change(ShardSet shards, Supplier<CompletableFuture<Boolean>> step, Runnable then) {
    busy = true;
    local.intake.recordRebuilt(
        shards,
        () ->
            Retry.untilAnswered(
                local.loop,
                "creating or dropping shards " + shards,
                step,
                made -> {
                  if (made) {
                    then.run();
                  }
                  done();
                }));
  }

  private void lossLogged() {
    unloggedLosses--;
    onChange.run();
  }

  private void done() {
    busy = false;
    onChange.run();
  }
}
