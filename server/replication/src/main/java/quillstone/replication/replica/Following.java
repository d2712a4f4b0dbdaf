package quillstone.replication.replica;

import static java.util.Objects.requireNonNull;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quillstone.control.shards.Group;
import quillstone.control.shards.Seat;
import quillstone.control.shards.ShardCommand.ClearMark;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.LogPosition;
import quillstone.model.freshness.Mark;
import quillstone.replication.log.Cursors;
import quillstone.replication.message.Scope;

/**
 * A serving replica's duty: to follow its serving peers, and any former member that an override
 * left out, and to have its marks cleared.
 */
final class Following implements Duty {
  /** Being behind for less than this is no news. */
  private static final long NOTEWORTHY_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A question is repeated every second, and a busy peer may take a few to answer. */
  private static final long SILENCE_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final ReplicaContext local;
  private final Scope scope;
  private final Proofs proofs;
  private final TreeMap<NodeId, Follower> followers = new TreeMap<>();
  private final PromiseBriefing briefing;
  private final DecisionWatch decisions;
  private Group group;
  private ShardSet behind = ShardSet.EMPTY;
  private long behindSinceNanos;
  private boolean clearing;
  private boolean closed;

  Following(ReplicaContext local, Scope scope, Group group, Proofs proofs) {
    this.local = local;
    this.scope = scope;
    this.group = group;
    this.proofs = proofs;
    this.briefing = new PromiseBriefing(local, scope);
    this.decisions = new DecisionWatch(local, scope);
    pruneCursors();
  }

  @Override
  public void update(Group latest) {
    group = latest;
    for (Seat seat : group.seats()) {
      if (seat.serving() && !seat.node().equals(local.self)) {
        follow(seat.node());
        briefing.ask(seat.node(), requireNonNull(followers.get(seat.node()))::urge);
      }
    }
    group.leftOut().stream().filter(node -> !isMember(node)).forEach(this::follow);
    for (NodeId peer : List.copyOf(followers.keySet())) {
      if (!isMember(peer) && !group.leftOut().contains(peer)) {
        requireNonNull(followers.remove(peer)).close();
      }
    }
    followers.forEach((peer, each) -> each.setPeerIsLeftOut(group.leftOut().contains(peer)));
    measureLag();
    if (!behind.isEmpty()) {
      urge();
    }
    clearMark();
  }

  void urge() {
    followers.values().forEach(Follower::urge);
  }

  void wake() {
    followers.values().forEach(Follower::wake);
  }

  @Override
  public void close() {
    closed = true;
    briefing.close();
    followers.values().forEach(Follower::close);
  }

  @Override
  public @Nullable String waitsFor() {
    Mark mark = mark();
    return mark == null || longBehind().isEmpty()
        ? null
        : "missing writes that " + mark.first() + " and " + mark.second() + " have";
  }

  /** The shards whose mark this node has not reached. */
  ShardSet behind() {
    return behind;
  }

  /** The same, unless it may be a brief mark, such as any busy replica gets now and then. */
  ShardSet longBehind() {
    return lagNanos() < NOTEWORTHY_NANOS ? ShardSet.EMPTY : behind;
  }

  /** The peers that do not answer. Even an idle follower asks its peer every few seconds. */
  List<NodeId> silentPeers() {
    return followers.entrySet().stream()
        .filter(follower -> follower.getValue().unansweredNanos() >= SILENCE_NANOS)
        .map(Map.Entry::getKey)
        .filter(this::isMember)
        .toList();
  }

  /** How long it has been behind without a break. */
  long lagNanos() {
    return behind.isEmpty() ? 0 : local.loop.nanos() - behindSinceNanos;
  }

  private void follow(NodeId node) {
    followers.computeIfAbsent(
        node,
        peer -> new Follower(local, scope, peer, proofs, () -> pullBegins(peer), this::progressed));
  }

  private Consumer<Pull.Result> pullBegins(NodeId peer) {
    Consumer<ShardSet> briefed = briefing.pullBegins(peer);
    Consumer<ShardSet> cleared = decisions.pullBegins(peer);
    return result -> {
      briefed.accept(result.withServingPeer());
      cleared.accept(result.uncontested());
    };
  }

  private boolean isMember(NodeId node) {
    return group.seatOf(node) != null;
  }

  private void progressed() {
    measureLag();
    proofs.reconsider();
    clearMark();
  }

  private @Nullable Mark mark() {
    return requireNonNull(group.seatOf(local.self)).mark();
  }

  private void measureLag() {
    if (behind.isEmpty()) {
      behindSinceNanos = local.loop.nanos();
    }
    Mark mark = mark();
    behind =
        mark == null ? ShardSet.EMPTY : local.vouched().shortOf(mark).intersect(scope.shards());
  }

  private void clearMark() {
    Mark mark = mark();
    if (mark != null && !clearing && !closed) {
      clearing =
          clearBy(mark.first(), mark.inFirst(), mark)
              || clearBy(mark.second(), mark.inSecond(), mark);
    }
  }

  private boolean clearBy(NodeId holder, LogPosition needed, Mark mark) {
    Cursors cursors = local.vouched();
    ShardSet met = cursors.reaching(holder, needed).intersect(scope.shards());
    if (!met.intersects(mark.shards())) {
      return false;
    }
    LogPosition reached = cursors.earliest(holder, met).position();
    local.submit(
        new ClearMark(local.self, scope.view(), met, holder, reached),
        _ ->
            // A replica that is marked again and again must not keep the controllers busy too.
            local.loop.schedule(
                local.settings.graceNanos(),
                () -> {
                  clearing = false;
                  clearMark();
                }));
    return true;
  }

  /** Keeps cursors only on the nodes that a mark names, or could yet name. */
  private void pruneCursors() {
    var named = new HashSet<>(group.involved());
    for (Seat seat : group.seats()) {
      if (seat.mark() != null) {
        named.addAll(List.of(seat.mark().first(), seat.mark().second()));
      }
    }
    local.holdings.prune(scope.shards(), node -> !named.contains(node));
  }
}
