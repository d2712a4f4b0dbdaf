package quillstone.replication.replica;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import quillstone.control.shards.Group;
import quillstone.control.shards.Seat;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.replication.message.Scope;
import quillstone.replication.storage.Watermark.Allowance;

/**
 * Decides how much of the room for erasure a recovery may take. Without that room the text of
 * takedowns stays on the disk, and nothing gives it back. So a recovery gets any only if that would
 * let it finish, and all of it only if the shards have long lacked a majority.
 */
final class ErasureRoomClaim {
  /** Time for a peer, or the whole cluster, to restart. */
  private static final long NEEDED_AFTER_NANOS = SECONDS.toNanos(30);

  /** A recovery that does not fit rests for so many times as long as it took to find that out. */
  private static final int REST_PER_COUNT = 10;

  private record Refusal(Allowance wanted, long restUntilNanos) {}

  private final ReplicaContext local;
  private final Scope scope;

  /** By source, since another may have less that is missing here. */
  private final Map<NodeId, Refusal> refusals = new HashMap<>();

  private Allowance granted = Allowance.NONE;
  private OptionalLong shortSinceNanos = OptionalLong.empty();

  ErasureRoomClaim(ReplicaContext local, Scope scope) {
    this.local = local;
    this.scope = scope;
  }

  Allowance allowance() {
    return granted == Allowance.ALL && answeringPeers() >= Group.MAJORITY
        ? Allowance.LITTLE
        : granted;
  }

  /** Judges anew, since the recovery waits for room. */
  void review(PullSteps talk, Runnable then) {
    release();
    // The seat of a node that has died still says that it serves.
    servingPeers().forEach(peer -> local.sourceProbes.suspect(peer, local.carried.present(scope)));
    long began = local.loop.nanos();
    Allowance wanted = isNeeded(began) ? Allowance.ALL : Allowance.LITTLE;
    long roomBytes = local.watermark.roomBytes(wanted);
    if (local.overdrawing != null
        || roomBytes <= Math.max(0, local.watermark.roomBytes(Allowance.NONE))
        || isResting(talk.peer, wanted, began)) {
      then.run();
      return;
    }
    Shortfall.fits(
        talk,
        scope.shards(),
        roomBytes,
        fits -> {
          long now = local.loop.nanos();
          if (fits) {
            refusals.remove(talk.peer);
          } else {
            refusals.put(talk.peer, new Refusal(wanted, now + REST_PER_COUNT * (now - began)));
          }
          if (fits && local.overdrawing == null) {
            local.overdrawing = this;
            granted = wanted;
          }
          then.run();
        });
  }

  /** Whether it has been given any of that room. */
  boolean isGranted() {
    return granted != Allowance.NONE;
  }

  /** What was granted was for one peer's documents, and holds up the node's other recoveries. */
  void release() {
    if (isGranted()) {
      granted = Allowance.NONE;
      local.overdrawing = null;
    }
  }

  private boolean isResting(NodeId source, Allowance wanted, long nowNanos) {
    Refusal last = refusals.get(source);
    return last != null && last.wanted() == wanted && nowNanos - last.restUntilNanos() < 0;
  }

  private boolean isNeeded(long nowNanos) {
    if (answeringPeers() >= Group.MAJORITY) {
      shortSinceNanos = OptionalLong.empty();
      return false;
    }
    shortSinceNanos = OptionalLong.of(shortSinceNanos.orElse(nowNanos));
    return nowNanos - shortSinceNanos.getAsLong() >= NEEDED_AFTER_NANOS;
  }

  private long answeringPeers() {
    return servingPeers().stream().filter(peer -> !local.silentSources().contains(peer)).count();
  }

  private List<NodeId> servingPeers() {
    ShardSet shards = scope.shards();
    return local.seating().groups().stream()
        .filter(group -> group.shards().intersects(shards))
        .flatMap(group -> group.seats().stream())
        .filter(Seat::serving)
        .map(Seat::node)
        .filter(node -> !node.equals(local.self))
        .toList();
  }
}
