package quillstone.replication.message;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.NodeId;
import quillstone.model.runtime.Loop;
import quillstone.replication.Placement;

/**
 * Finds the replicas that this node's requests do not reach. One that has left a request unanswered
 * is sent a probe until it answers or has no seat, so that health need not wait for the next
 * request to learn that the link is still down, or up again.
 */
public final class LinkProbes {
  /** Keeps a busy replica, which is often a little late, from being probed all the time. */
  private static final long PAUSE_NANOS = SECONDS.toNanos(1);

  private static final long SILENCE_NANOS = SECONDS.toNanos(4);

  private static final long ROUND_NANOS = SECONDS.toNanos(1);
  private static final int NODES_PER_ROUND = 100;

  private final Loop loop;
  private final Exchanges exchanges;
  private final Placement placement;
  private final Request request;
  private final Consumer<List<NodeId>> onSilent;
  private final Map<NodeId, Probe> probes = new HashMap<>();
  private final Queue<NodeId> untried = new ArrayDeque<>();
  private int openCount;

  /**
   * Probes with a request that changes nothing.
   *
   * @param onSilent takes all the nodes that are silent, whenever that changes
   */
  public LinkProbes(
      Loop loop,
      Exchanges exchanges,
      Placement placement,
      Request request,
      Consumer<List<NodeId>> onSilent) {
    this.request = request;
    this.onSilent = onSilent;
    this.loop = loop;
    this.exchanges = exchanges;
    this.placement = placement;
  }

  /** Notes that the node has not answered a request of this scope in good time. */
  public void suspect(NodeId node, Scope scope) {
    probes.computeIfAbsent(node, _ -> new Probe(node, scope, PAUSE_NANOS));
  }

  /**
   * From now on probes all replicas in turn, so that a link need not be used to be found silent.
   */
  public void makeRounds() {
    loop.schedule(ROUND_NANOS, this::makeRounds);
    if (untried.isEmpty()) {
      placement.groups().list().stream()
          .flatMap(group -> group.members().stream())
          .distinct()
          .forEach(untried::add);
    }
    for (int i = 0; i < NODES_PER_ROUND && !untried.isEmpty(); i++) {
      NodeId node = untried.remove();
      Scope scope = exchanges.hasHeardLately(node) ? null : anySeatOf(node);
      if (scope != null) {
        probes.computeIfAbsent(node, _ -> new Probe(node, scope, 0));
      }
    }
  }

  /** How many of the open exchanges are probes. */
  public int openCount() {
    return openCount;
  }

  /** A new view mends no link, and all of the node's groups share that. */
  private @Nullable Scope anySeatOf(NodeId node) {
    return placement.groups().list().stream()
        .filter(group -> group.seatOf(node) != null)
        .map(group -> new Scope(group.view(), group.shards()))
        .findFirst()
        .orElse(null);
  }

  private void publish() {
    onSilent.accept(
        probes.values().stream().filter(p -> p.silent).map(p -> p.node).sorted().toList());
  }

  private final class Probe implements Exchanges.Listener {
    private final NodeId node;
    private final Scope missed;
    private Exchanges.@Nullable Exchange exchange;
    private Loop.Timer timer;
    private boolean silent;

    Probe(NodeId node, Scope scope, long pauseNanos) {
      this.node = node;
      this.missed = scope;
      this.timer = loop.schedule(pauseNanos, this::begin);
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
      Scope scope = placement.isCurrent(missed.view(), missed.shards()) ? missed : anySeatOf(node);
      if (scope == null) {
        end();
        return;
      }
      exchange = exchanges.open(List.of(node), scope, () -> request, this);
      openCount++;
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
