package quillstone.replication.coordinator;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quillstone.control.Controllers;
import quillstone.model.cluster.NodeId;
import quillstone.model.runtime.Loop;
import quillstone.replication.Placement;
import quillstone.replication.message.Exchanges;
import quillstone.replication.message.Protocols;
import quillstone.replication.message.Reply;
import quillstone.replication.message.Scope;

/**
 * Finds the replicas that this coordinator's writes do not reach. One that has left a request
 * unanswered is sent a probe until it answers or has no seat, so that health need not wait for a
 * client's next write to learn that the link is still down, or up again.
 */
final class LinkProbes {
  /** Keeps a busy replica, which is often a little late, from being probed all the time. */
  private static final long PAUSE_NANOS = SECONDS.toNanos(1);

  private static final long SILENCE_NANOS = SECONDS.toNanos(4);

  private final Loop loop;
  private final Exchanges exchanges;
  private final Placement placement;
  private final Controllers controllers;
  private final Map<NodeId, Probe> probes = new HashMap<>();
  private int openCount;

  LinkProbes(Loop loop, Exchanges exchanges, Placement placement, Controllers controllers) {
    this.controllers = controllers;
    this.loop = loop;
    this.exchanges = exchanges;
    this.placement = placement;
  }

  /** Notes that the node has not answered a request of this scope in good time. */
  void suspect(NodeId node, Scope scope) {
    probes.computeIfAbsent(node, _ -> new Probe(node, scope));
  }

  /** How many of the open exchanges are probes. */
  int openCount() {
    return openCount;
  }

  private void publish() {
    controllers.reportUnreached(
        probes.values().stream().filter(p -> p.silent).map(p -> p.node).sorted().toList());
  }

  private final class Probe implements Exchanges.Listener {
    private final NodeId node;
    private final Scope missed;
    private Exchanges.@Nullable Exchange exchange;
    private Loop.Timer timer;
    private boolean silent;

    Probe(NodeId node, Scope scope) {
      this.node = node;
      this.missed = scope;
      this.timer = loop.schedule(PAUSE_NANOS, this::begin);
    }

    @Override
    public void onReply(NodeId from, Reply reply) {
      end();
    }

    @Override
    public void onDeclined(NodeId from, Reply.Obstacle obstacle) {
      end();
    }

    @Override
    public void onViewEnded() {
      closeExchange();
      send();
    }

    private void begin() {
      timer = loop.schedule(SILENCE_NANOS, this::fallSilent);
      send();
    }

    private void send() {
      Scope scope = placement.isCurrent(missed.view(), missed.shards()) ? missed : anySeat();
      if (scope == null) {
        end();
        return;
      }
      exchange = exchanges.open(List.of(node), scope, () -> Protocols.PROBE, this);
      openCount++;
    }

    /** A new view mends no link, and all of the node's groups share that. */
    private @Nullable Scope anySeat() {
      return placement.groups().list().stream()
          .filter(group -> group.seatOf(node) != null)
          .map(group -> new Scope(group.view(), group.shards()))
          .findFirst()
          .orElse(null);
    }

    private void closeExchange() {
      if (exchange != null) {
        exchange.close();
        exchange = null;
        openCount--;
      }
    }

    private void fallSilent() {
      silent = true;
      publish();
    }

    private void end() {
      timer.cancel();
      closeExchange();
      probes.remove(node);
      if (silent) {
        publish();
      }
    }
  }
}
