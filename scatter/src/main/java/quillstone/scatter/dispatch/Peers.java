package quillstone.scatter.dispatch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quillstone.scatter.dispatch.Peer.Health;

/**
 * Tells a stopped node from a busy one. A peer that is awaited and quiet gets a ping, which its
 * loop answers ahead of any queue of searches. Only peers that routing has considered are known, so
 * their number does not grow with the cluster.
 */
final class Peers {
  private static final long PARKED_PING_NANOS = MILLISECONDS.toNanos(60);
  private static final long SILENT_PING_NANOS = MILLISECONDS.toNanos(100);

  /** Idle links are slow to wake on some networks, and an idle peer may have died. */
  private static final long KEEP_WARM_NANOS = SECONDS.toNanos(1);

  private static final long FORGET_NANOS = MINUTES.toNanos(10);

  private final Map<Target, Peer> known = new LinkedHashMap<>();
  private final Post post;
  private final long silenceNanos;
  private final Counter silences;

  Peers(Post post, long silenceNanos, MeterRegistry meters) {
    this.post = post;
    this.silenceNanos = silenceNanos;
    this.silences = meters.counter("quillstone.search.silences");
  }

  Peer consider(Layout.Source source, long nowNanos) {
    Peer peer = known.get(source.target());
    if (peer == null) {
      peer = new Peer(source, nowNanos);
      known.put(source.target(), peer);
    }
    peer.considered(nowNanos);
    return peer;
  }

  @Nullable Peer find(Target target) {
    return known.get(target);
  }

  /**
   * Pings the peers that are due one, and declares silent those that have not answered theirs.
   *
   * @param paceNanos how long answers take. Where all are slow, pongs are too, and a false alarm
   *     adds load.
   */
  void watch(long patienceNanos, double paceNanos, long nowNanos) {
    long pongNanos = Math.clamp((long) (2 * paceNanos), silenceNanos, 2 * silenceNanos);
    for (Peer peer : known.values()) {
      if (peer.health() == Health.SILENT) {
        if (peer.sincePingNanos(nowNanos) >= SILENT_PING_NANOS) {
          ping(peer, nowNanos);
        }
      } else if (peer.isPinged()) {
        if (peer.sincePingNanos(nowNanos) >= pongNanos) {
          silence(peer, nowNanos);
        }
      } else if (peer.quietNanos(nowNanos) >= allowedQuietNanos(peer, patienceNanos)) {
        ping(peer, nowNanos);
      }
    }
  }

  private static long allowedQuietNanos(Peer peer, long patienceNanos) {
    if (!peer.isAwaited()) {
      return KEEP_WARM_NANOS;
    }
    return peer.owesOnlyParked() ? PARKED_PING_NANOS : patienceNanos;
  }

  void forgetUnused(long nowNanos) {
    known.values().removeIf(peer -> peer.unusedNanos(nowNanos) > FORGET_NANOS);
  }

  /** Racks fail together, so the rest of the rack is avoided until each node has shown a pulse. */
  private void silence(Peer silent, long nowNanos) {
    silences.increment();
    silent.setHealth(Health.SILENT);
    for (Peer peer : known.values()) {
      if (peer.health() == Health.HEARD && peer.rack().equals(silent.rack())) {
        peer.setHealth(Health.SUSPECT);
        if (!peer.isPinged()) {
          ping(peer, nowNanos);
        }
      }
    }
  }

  private void ping(Peer peer, long nowNanos) {
    peer.pingSent(nowNanos);
    post.to(peer).ping();
  }
}
