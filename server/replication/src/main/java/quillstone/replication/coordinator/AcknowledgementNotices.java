package quillstone.replication.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import quillstone.control.shards.Group;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.document.Key;
import quillstone.model.runtime.Loop;
import quillstone.replication.Placement;
import quillstone.replication.message.Exchanges;
import quillstone.replication.message.Request;
import quillstone.replication.message.Scope;
import quillstone.replication.storage.AcknowledgedVersions;

/**
 * Tells replicas, once, of their {@link AcknowledgedVersions}. A read of one then stores nothing
 * and marks nobody, though a replica is away.
 */
final class AcknowledgementNotices {
  /** So a group gets at most 50 messages a second from a coordinator, of 10 bytes a write. */
  private static final long LEAST_GAP_NANOS = MILLISECONDS.toNanos(20);

  /** On a beat the next writes start by then, and their packets carry the notices for nothing. */
  private static final long LINGER_NANOS = MILLISECONDS.toNanos(40);

  private final Loop loop;
  private final Placement placement;
  private final Exchanges exchanges;
  private final BooleanSupplier understood;
  private Map<Key, Long> waiting = new LinkedHashMap<>();
  private Loop.Timer linger = () -> {};
  private long flushedNanos;

  /** Sends nothing unless every node has {@code understood} such notices. */
  AcknowledgementNotices(
      Loop loop, Placement placement, Exchanges exchanges, BooleanSupplier understood) {
    this.loop = loop;
    this.placement = placement;
    this.exchanges = exchanges;
    this.understood = understood;
    flushedNanos = loop.nanos();
  }

  /** Takes a write that is settled and decided, and its group as it was in that view. */
  void add(Change write, Group group) {
    if (write.version().isRestored()) {
      return;
    }
    if (waiting.isEmpty()) {
      linger = loop.schedule(LINGER_NANOS, this::flush);
    }
    waiting.put(
        write.key(),
        AcknowledgedVersions.fingerprintOf(write.key(), write.version(), group.epoch()));
  }

  /** Has the replicas hear of these ids before they are asked for them, and of any that are due. */
  void sendAheadOf(List<Key> read) {
    boolean due = loop.nanos() - flushedNanos >= LEAST_GAP_NANOS;
    if (!waiting.isEmpty() && (due || read.stream().anyMatch(waiting::containsKey))) {
      flush();
    }
  }

  private void flush() {
    linger.cancel();
    flushedNanos = loop.nanos();
    Map<Key, Long> ready = waiting;
    waiting = new LinkedHashMap<>();
    if (!understood.getAsBoolean()) {
      return;
    }
    var byGroup = new TreeMap<Integer, List<Long>>();
    ready.forEach(
        (key, fingerprint) ->
            byGroup
                .computeIfAbsent(placement.indexOf(key.shard()), _ -> new ArrayList<>())
                .add(fingerprint));
    byGroup.tailMap(0).forEach((group, its) -> send(placement.groups().list().get(group), its));
  }

  private void send(Group group, List<Long> fingerprints) {
    exchanges.tell(
        group.members(),
        new Scope(group.view(), ShardSet.EMPTY),
        new Request.Acknowledged(fingerprints));
  }
}
