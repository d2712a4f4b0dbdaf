package quillstone.control.client;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import quillstone.control.ControlSettings;
import quillstone.control.log.Position;
import quillstone.control.state.Ancestry;
import quillstone.control.state.CatalogQuorum;
import quillstone.control.state.ClusterState;
import quillstone.control.state.KeptState;
import quillstone.control.wire.KeepMessage;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.cluster.NodeId;
import quillstone.model.runtime.Loop;
import quillstone.model.runtime.Network;

/**
 * Holds back the answer to a change of the catalog until a {@link CatalogQuorum} has it in their
 * {@link CatalogFile}s. Owned by the control loop.
 */
public final class CatalogFence {
  private static final class Pending {
    final KeptState state;
    final CatalogQuorum quorum;
    final CompletableFuture<Void> result;
    final Set<NodeId> kept = new HashSet<>();
    final Map<NodeId, Long> offeredNanos = new HashMap<>();

    Pending(ClusterState of, CompletableFuture<Void> result) {
      this.state = KeptState.of(of);
      this.quorum = CatalogQuorum.of(state.placements(), state.members());
      this.result = result;
    }
  }

  private final Loop loop;
  private final Link link;
  private final LocalCopy copy;
  private final CatalogFile file;
  private final ControlSettings settings;
  private final Network.Port<KeepMessage> port;
  private final Map<Long, Pending> pending = new HashMap<>();

  public CatalogFence(
      Loop loop,
      Network network,
      Link link,
      LocalCopy copy,
      CatalogFile file,
      ControlSettings settings) {
    this.loop = loop;
    this.link = link;
    this.copy = copy;
    this.file = file;
    this.settings = settings;
    port = network.port(KeepMessage.PROTOCOL);
    network.listen(KeepMessage.PROTOCOL, loop, this::receive);
  }

  /** Completes the result once this node's present state is kept. */
  public void begin(CompletableFuture<Void> result, long timeoutNanos) {
    ClusterState state = copy.state();
    if (state.featureVersion() < FeatureVersion.KEPT_CATALOG) {
      result.complete(null);
      return;
    }
    long number = link.nextNumber();
    var fence = new Pending(state, result);
    pending.put(number, fence);
    Loop.Timer timer =
        loop.schedule(
            timeoutNanos,
            () -> {
              pending.remove(number);
              result.completeExceptionally(
                  new TimeoutException("no two replicas of any shard stored the change in time"));
            });
    loop.when(result, _ -> timer.cancel(), _ -> {});
    ask(number, fence, 1);
  }

  /** One copyset is nearly always enough, so each round asks four times as many as the last. */
  private void ask(long number, Pending fence, int copysets) {
    if (fence.result.isDone()) {
      return;
    }
    fence.quorum.sets().stream()
        .limit(copysets)
        .flatMap(List::stream)
        .distinct()
        .filter(node -> !fence.kept.contains(node))
        .forEach(
            node -> port.send(node, new KeepMessage.Keep(number, fence.state.stamp().position())));
    int more = Math.min(4 * copysets, fence.quorum.sets().size());
    loop.schedule(settings.retryNanos(), () -> ask(number, fence, more));
  }

  private void receive(NodeId from, KeepMessage message) {
    switch (message) {
      case KeepMessage.Keep(long number, Position position) -> {
        if (isOfThisEra(position)) {
          file.whenKept(position, () -> port.send(from, new KeepMessage.Kept(number)));
          if (copy.state().position().reaches(position)) {
            file.keep(KeptState.of(copy.state()));
          } else {
            port.send(from, new KeepMessage.Behind(number));
          }
        }
      }
      case KeepMessage.Behind(long number) -> offer(number, from);
      case KeepMessage.Offer offer -> {
        if (isOfThisEra(offer.state().stamp().position())
            && offer.state().stamp().branch() == Ancestry.branchOf(copy.state().ancestry())) {
          file.keep(offer.state());
        }
      }
      case KeepMessage.Kept(long number) -> {
        Pending fence = pending.get(number);
        if (fence != null
            && fence.kept.add(from)
            && fence.quorum.isStoredBy(fence.kept::contains)) {
          pending.remove(number);
          fence.result.complete(null);
        }
      }
    }
  }

  private boolean isOfThisEra(Position position) {
    return copy.listsSelf() && copy.state().position().era() == position.era();
  }

  /** The state may be large, so it is sent again only if it seems lost. */
  private void offer(long number, NodeId node) {
    Pending fence = pending.get(number);
    if (fence == null || fence.kept.contains(node)) {
      return;
    }
    Long lastNanos = fence.offeredNanos.get(node);
    if (lastNanos == null || loop.nanos() - lastNanos >= settings.longestRetryNanos()) {
      fence.offeredNanos.put(node, loop.nanos());
      port.send(node, new KeepMessage.Offer(fence.state));
    }
  }
}
