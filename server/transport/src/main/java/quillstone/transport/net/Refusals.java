package quillstone.transport.net;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.model.cluster.NodeId;

/** Counts and reports failed handshakes, and tells when this process must stop. Thread-safe. */
final class Refusals {
  private static final Logger LOG = LoggerFactory.getLogger(Refusals.class);
  private static final long LOG_PERIOD_NANOS = SECONDS.toNanos(10);

  /** A caller that is refused calls again with its next heartbeat, well within this time. */
  private static final long CURRENT_NANOS = SECONDS.toNanos(2);

  /** Long enough for a process that has died to fall silent, and so give its name up. */
  private static final long LASTING_NANOS = PeerProcess.SILENCE_NANOS + SECONDS.toNanos(1);

  /** Refusals for one reason that followed each other closely. */
  private record Streak(String reason, long firstNanos, long lastNanos) {
    boolean isCurrent(long now) {
      return now - lastNanos < CURRENT_NANOS;
    }
  }

  private final Supplier<List<NodeId>> controllers;
  private final Counter count;
  private final Map<NodeId, Streak> byController = new HashMap<>();
  private final Map<NodeId, Streak> clashes = new TreeMap<>();
  private final CompletableFuture<String> expelled = new CompletableFuture<>();
  private long nextLogNanos = System.nanoTime();

  Refusals(Supplier<List<NodeId>> controllers, MeterRegistry meters) {
    this.controllers = controllers;
    this.count = meters.counter("quillstone.network.refused");
  }

  synchronized void note(String reason) {
    count.increment();
    long now = System.nanoTime();
    if (now - nextLogNanos >= 0) {
      nextLogNanos = now + LOG_PERIOD_NANOS;
      LOG.warn("Refused a connection: {}", reason);
    }
  }

  /** This node has turned away a second process under the name. */
  synchronized void noteClash(NodeId name, Address holder, Address other) {
    String reason =
        "two processes go by the name %s, at %s and at %s: stop the one that should not"
            .formatted(name, holder, other);
    note(reason);
    long now = System.nanoTime();
    clashes.put(name, new Streak(reason, now, now));
  }

  /** A peer has turned this process away. No one controller can stop it, but a majority can. */
  synchronized void noteObjection(NodeId peer, String reason) {
    note(reason);
    List<NodeId> voters = controllers.get();
    if (!voters.contains(peer)) {
      return;
    }
    byController.keySet().retainAll(voters);
    long now = System.nanoTime();
    byController.merge(
        peer,
        new Streak(reason, now, now),
        (before, fresh) ->
            (before.isCurrent(now) && before.reason.equals(reason))
                ? new Streak(reason, before.firstNanos, now)
                : fresh);
    long lasting =
        byController.values().stream()
            .filter(streak -> streak.isCurrent(now) && streak.reason.equals(reason))
            .filter(streak -> streak.lastNanos - streak.firstNanos > LASTING_NANOS)
            .count();
    if (lasting > voters.size() / 2) {
      expelled.complete(reason);
    }
  }

  synchronized void noteAcceptance(NodeId peer) {
    byController.remove(peer);
  }

  CompletableFuture<String> expelled() {
    return expelled;
  }

  synchronized List<String> nameClashes() {
    long now = System.nanoTime();
    clashes.values().removeIf(streak -> !streak.isCurrent(now));
    return clashes.values().stream().map(Streak::reason).toList();
  }
}
