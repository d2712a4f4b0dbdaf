package quillstone.simulation.records;

import static java.util.Objects.requireNonNull;
import static quillstone.simulation.oracle.Promise.ERASED_MEANS_GONE;
import static quillstone.simulation.oracle.Promise.PROGRESS_AFTER_HEALING;
import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quillstone.api.document.Receipt;
import quillstone.control.ControlClient;
import quillstone.control.Operator;
import quillstone.control.shards.Group;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.document.Head;
import quillstone.model.document.Key;
import quillstone.records.erasure.Copies;
import quillstone.records.erasure.Eraser;
import quillstone.records.erasure.Purger;
import quillstone.records.erasure.Registrar;
import quillstone.simulation.client.Client;
import quillstone.simulation.cluster.SimCluster;
import quillstone.simulation.cluster.SimNode;
import quillstone.testkit.world.Drive;
import quillstone.testkit.world.World;

/**
 * Runs erasure on a cluster's nodes, and searches every drive, of stopped nodes too, for the text
 * of each id whose receipt says erased.
 */
public final class ErasureWatch {
  private static final long PATIENCE_NANOS = 60 * SECONDS;
  private static final long POLL_NANOS = 50 * MILLIS;

  private final SimCluster cluster;
  private final World world;
  private final Duration within;

  /** How many old disks had been put back when each takedown first reached a replica. */
  private final Map<Key, Integer> rollbacksBefore = new LinkedHashMap<>();

  private final Set<Key> erased = new LinkedHashSet<>();
  private long amendments;

  /** Make it before any node has joined. */
  public ErasureWatch(SimCluster cluster, Duration within) {
    this.cluster = cluster;
    this.world = cluster.world();
    this.within = within;
    cluster.onServing(this::startErasure);
    cluster.onStored(this::stored);
  }

  /** Whether any replica has been told that the id's text is gone. */
  public boolean saysErased(Key key) {
    return erased.contains(key);
  }

  /** In a healed cluster every receipt must come to say erased, and every drive to be clean. */
  public void awaitErasure() {
    for (long waited = 0; ; waited += POLL_NANOS) {
      erased.forEach(this::check);
      String unfinished = unfinished();
      if (unfinished == null) {
        return;
      }
      if (waited >= PATIENCE_NANOS) {
        throw PROGRESS_AFTER_HEALING.broken(unfinished);
      }
      // Receipts have had time to be wrong about the disks of nodes that are gone for good.
      if (waited > 2 * within.toNanos() && waited % SECONDS == 0) {
        writeOffStoppedNodes();
      }
      world.runFor(POLL_NANOS);
    }
  }

  private void startErasure(SimNode node) {
    ControlClient control = node.control();
    var network = node.boot().network();
    SimNode.Data data = node.data();
    if (data != null) {
      var copies = new Copies(data.store(), data.replica()::inUse, data.replica()::trimLog);
      var eraser =
          Eraser.start(
              data.loop(), network, copies, data.replica()::watchServing, within, node.meters());
      control.reportProblemsFrom(() -> eraser.problems(/* keepsDamagedFiles= */ false));
      Purger.start(data.loop(), node.id(), control, copies, within);
    }
    if (node.front() != null) {
      // This clock has nothing to do with the receipts' own, and makes each amendment different.
      var loop = node.boot().newLoop();
      var means =
          new Registrar.Means(
              control,
              entry ->
                  entry.id() == 0
                      ? new Client(cluster, node)
                      : requireNonNull(node.front()).own().apply(entry),
              cluster.linksOf(loop, control),
              () -> control.status(SECONDS),
              () -> Instant.ofEpochSecond(++amendments));
      var registrar = Registrar.start(loop, network, means, within, node.meters());
      control.reportProblemsFrom(registrar::problems);
    }
  }

  private void stored(Change change) {
    Key key = change.key();
    if (change.action() == Action.TAKEDOWN) {
      rollbacksBefore.putIfAbsent(key, rollbacks());
      if (change.version().external() >= Receipt.ERASED_VERSION) {
        erased.add(key);
      }
    }
    // A late put is in the log by now. The store would swallow the objection, so the world runs it.
    if (erased.contains(key)) {
      world.after(0, () -> check(key));
    }
  }

  /** An old disk that is put back after a takedown is a copy that no receipt speaks of. */
  private void check(Key key) {
    NodeId holder = holderOf(key);
    if (holder != null && rollbacksBefore.getOrDefault(key, 0) == rollbacks()) {
      throw ERASED_MEANS_GONE.broken(holder + " has the text of " + key);
    }
  }

  private @Nullable String unfinished() {
    for (Group group : cluster.groups()) {
      var store = world.machine(group.members().getFirst()).boot().store();
      for (Key key : rollbacksBefore.keySet()) {
        Head head =
            group.shards().contains(key.shard()) && store.holds(key.shard())
                ? store.peek(key).head()
                : Head.absent(key);
        if (head.version().hasOpenReceipt()) {
          return "the receipt of " + key + " does not say erased";
        }
        NodeId holder = head.version().takenDown() ? holderOf(key) : null;
        if (holder != null) {
          return holder + " keeps the text of " + key;
        }
      }
    }
    return null;
  }

  private void writeOffStoppedNodes() {
    for (NodeId node : cluster.shape().withRole(Role.DATA)) {
      if (cluster.node(node) == null) {
        world.machine(node).drive().wipe();
        var _ = new Operator(Client.all(cluster).getFirst().node().control()).declareWiped(node);
      }
    }
  }

  private @Nullable NodeId holderOf(Key key) {
    for (NodeId node : cluster.shape().withRole(Role.DATA)) {
      Drive drive = world.machine(node).drive();
      if (drive.shardFilesHaveTextOf(key)
          || cluster.oracle().textsOf(key.id()).stream().anyMatch(drive::anyFileHas)) {
        return node;
      }
    }
    return null;
  }

  private int rollbacks() {
    return cluster.shape().withRole(Role.DATA).stream()
        .mapToInt(node -> world.machine(node).drive().timesRestored())
        .sum();
  }
}
