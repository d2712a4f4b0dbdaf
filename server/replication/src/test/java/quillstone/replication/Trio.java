package quillstone.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import quillstone.control.shards.Group;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardMap.Copyset;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.document.Documents;
import quillstone.model.document.Key;
import quillstone.model.document.Outcome;
import quillstone.model.document.Write;
import quillstone.model.document.WriteTerms;
import quillstone.model.freshness.Evidence;
import quillstone.model.freshness.Prover;
import quillstone.model.runtime.Beat;
import quillstone.model.runtime.Disk;
import quillstone.model.store.ShardStore;
import quillstone.replication.FakeControllers.Release;
import quillstone.replication.coordinator.Coordinator;
import quillstone.replication.coordinator.MarkReader;
import quillstone.replication.message.Protocols;
import quillstone.replication.message.Request;
import quillstone.replication.replica.Replica;
import quillstone.testkit.world.Boot;
import quillstone.testkit.world.Drive;
import quillstone.testkit.world.Fabric.Envelope;
import quillstone.testkit.world.Machine;
import quillstone.testkit.world.World;

/** Replicas a, b and c of eight shards, and a coordinator, in a simulated world. */
final class Trio {
  static final NodeId A = new NodeId("a");
  static final NodeId B = new NodeId("b");
  static final NodeId C = new NodeId("c");
  static final NodeId D = new NodeId("d");
  static final ShardSet ALL = ShardSet.range(0, 8);
  static final List<Copyset> ONE_COPYSET = List.of(new Copyset(List.of(A, B, C), ALL));
  static final long TIMEOUT_NANOS = 2 * SECONDS;

  /** Limits so low that a few hundred writes reach them all. */
  static final ReplicationSettings SMALL =
      new ReplicationSettings(
          /* batchBytes= */ 2_000,
          /* pageSize= */ 16,
          /* lingerNanos= */ 4 * MILLIS,
          /* graceNanos= */ 12 * MILLIS,
          /* coordinatorBytes= */ 1_000_000,
          /* windowBytes= */ 1 << 20,
          /* evidenceNanos= */ 25 * MILLIS,
          /* clockSlots= */ 64,
          /* intakeBytes= */ 100_000,
          /* recentChanges= */ 64,
          /* historyBytes= */ 10_000,
          /* historyFileBytes= */ 0,
          /* checkpointBytes= */ 20_000,
          /* checkpointNanos= */ 60 * SECONDS,
          /* followNanos= */ 100 * MILLIS,
          /* reportNanos= */ 2 * SECONDS,
          /* moveBytesPerSecond= */ 10_000);

  final World world = new World(1);
  final FakeControllers controllers;

  final Front documents;

  /** What each node that starts from now on has between it and its disk. */
  UnaryOperator<Disk> disks = disk -> disk;

  /** And between it and its index. */
  UnaryOperator<ShardStore> stores = store -> store;

  private final List<MeterRegistry> registries = new ArrayList<>();
  private final ReplicationSettings settings;
  private final Map<NodeId, Replica> replicas = new TreeMap<>();

  /** A coordinator, and its view of the one collection. */
  record Front(Coordinator coordinator, Documents documents) implements Documents {
    @Override
    public CompletableFuture<List<Outcome>> write(List<Write> writes, WriteTerms terms) {
      return documents.write(writes, terms);
    }

    @Override
    public CompletableFuture<List<Outcome>> get(List<String> ids, long timeoutNanos) {
      return documents.get(ids, timeoutNanos);
    }

    @Override
    public CompletableFuture<List<Outcome>> getWithoutSources(List<String> ids, long timeoutNanos) {
      return documents.getWithoutSources(ids, timeoutNanos);
    }

    void noteSearch(boolean slow) {
      coordinator.noteSearch(slow);
    }
  }

  Trio() {
    this(ReplicationSettings.DEFAULT);
  }

  Trio(ReplicationSettings settings) {
    this(settings, Release.THIS, ONE_COPYSET);
  }

  private Trio(ReplicationSettings settings, Release release, List<Copyset> copysets) {
    controllers = new FakeControllers(world, copysets);
    controllers.setRelease(release);
    this.settings = settings;
    world.fabric().setThroughCodecs(true);
    documents = coordinator("x");
    var held = new TreeMap<NodeId, ShardSet>();
    for (Copyset copyset : copysets) {
      copyset.nodes().forEach(node -> held.merge(node, copyset.shards(), ShardSet::union));
    }
    held.keySet().forEach(this::start);
    held.forEach(this::awaitServing);
    world.runFor(SECONDS);
  }

  /** With the same shards on other nodes. */
  static Trio of(List<Copyset> copysets) {
    return new Trio(ReplicationSettings.DEFAULT, Release.THIS, copysets);
  }

  /** In a cluster whose controllers log what an earlier release did, until {@link #upgrade}. */
  static Trio of(Release release) {
    return new Trio(ReplicationSettings.DEFAULT, release, ONE_COPYSET);
  }

  /** A full stop, after which these nodes start again. */
  void upgrade(NodeId... nodes) {
    replicas.keySet().forEach(node -> machine(node).crash());
    controllers.setRelease(Release.THIS);
    start(nodes);
  }

  static Write put(String id, String text) {
    return new Write(Action.PUT, id, 0, text.getBytes(UTF_8));
  }

  static Write put(String id, String text, long externalVersion) {
    return new Write(Action.PUT, id, externalVersion, text.getBytes(UTF_8));
  }

  static Write delete(String id) {
    return new Write(Action.DELETE, id, 0, new byte[0]);
  }

  static Predicate<Envelope> any(Class<? extends Request> kind) {
    return sent -> sent.message() instanceof Protocols.Call call && kind.isInstance(call.request());
  }

  /** From now on no replica hears that a write was acknowledged, as if its coordinator had died. */
  void loseAcknowledgementNotices() {
    world.fabric().drop(any(Request.Acknowledged.class));
  }

  static Write takedown(String id) {
    return new Write(Action.TAKEDOWN, id, 0, "{}".getBytes(UTF_8));
  }

  static List<Write> puts(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(i -> put(prefix + i, "x".repeat(100))).toList();
  }

  Front coordinator(String name) {
    return coordinator(name, Beat.NONE);
  }

  Front coordinator(String name, Beat beat) {
    Boot boot = world.machine(name).start();
    var coordinator =
        Coordinator.start(boot.loop(), beat, boot.network(), controllers, settings, meters());
    return new Front(
        coordinator, coordinator.documentsOf(controllers.state().catalog().entries().getFirst()));
  }

  Machine machine(NodeId node) {
    return world.machine(node);
  }

  Drive drive(NodeId node) {
    return machine(node).drive();
  }

  Replica replica(NodeId node) {
    return replicas.get(node);
  }

  List<Group> groups() {
    return controllers.state().groups().list();
  }

  /** The sum over all processes. */
  double measured(String meter) {
    return registries.stream()
        .flatMap(registry -> registry.find(meter).meters().stream())
        .mapToDouble(found -> found.measure().iterator().next().getValue())
        .sum();
  }

  private MeterRegistry meters() {
    registries.add(new SimpleMeterRegistry());
    return registries.getLast();
  }

  void start(NodeId... nodes) {
    for (NodeId node : nodes) {
      Boot boot = machine(node).start();
      replicas.put(
          node,
          Replica.start(
              boot.loop(),
              () -> Instant.EPOCH.plusNanos(world.nanos()),
              boot.network(),
              disks.apply(boot.disk()),
              stores.apply(boot.store()),
              controllers,
              settings,
              meters()));
    }
  }

  void await(String what, BooleanSupplier condition) {
    assertThat(world.runUntil(condition, 60 * SECONDS)).as(what).isTrue();
  }

  void awaitServing(NodeId... nodes) {
    for (NodeId node : nodes) {
      awaitServing(node, ALL);
    }
  }

  private void awaitServing(NodeId node, ShardSet shards) {
    await(node + " serves", () -> replica(node).status().serving().equals(shards));
  }

  List<Outcome> write(List<Write> writes) {
    return world.await(documents.write(writes, TIMEOUT_NANOS));
  }

  Outcome write(Write write) {
    return write(List.of(write)).getFirst();
  }

  void mustWrite(List<Write> writes) {
    assertThat(write(writes)).hasOnlyElementsOfType(Outcome.Written.class);
  }

  void mustWrite(Write... writes) {
    mustWrite(List.of(writes));
  }

  Change get(String id) {
    Outcome outcome = world.await(documents.get(List.of(id), TIMEOUT_NANOS)).getFirst();
    return ((Outcome.Found) outcome).change();
  }

  Change heldBy(NodeId node, String id) {
    return machine(node).boot().store().peek(Key.of(id, ALL.size()));
  }

  long documentsOn(NodeId node) {
    return ALL.stream().mapToLong(s -> machine(node).boot().store().contents(s).size()).sum();
  }

  /** The shards that the node proves fresh for a query that begins now. */
  ShardSet fresh(NodeId node) {
    return world.await(prove(node));
  }

  CompletableFuture<ShardSet> prove(NodeId node) {
    return new MarkReader(controllers, world::nanos, settings, meters())
        .gather()
        .thenCompose(evidence -> prove(node, evidence));
  }

  private CompletableFuture<ShardSet> prove(NodeId node, Evidence evidence) {
    var result = new CompletableFuture<ShardSet>();
    var verdict =
        new Prover.Verdict() {
          private ShardSet fresh = ShardSet.EMPTY;
          private ShardSet open = ALL;

          @Override
          public void fresh(ShardSet shards) {
            fresh = fresh.union(shards);
            unproven(shards);
          }

          @Override
          public void unproven(ShardSet shards) {
            assertThat(open.containsAll(shards)).as("each shard is judged once").isTrue();
            open = open.minus(shards);
            if (open.isEmpty()) {
              result.complete(fresh);
            }
          }
        };
    machine(node)
        .boot()
        .loop()
        .execute(() -> replica(node).prove(ALL, evidence, 30 * MILLIS, verdict));
    return result;
  }
}
