package quillstone.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.replication.Trio.A;
import static quillstone.replication.Trio.ALL;
import static quillstone.replication.Trio.B;
import static quillstone.replication.Trio.C;
import static quillstone.replication.Trio.D;
import static quillstone.replication.Trio.TIMEOUT_NANOS;
import static quillstone.replication.Trio.put;
import static quillstone.replication.Trio.takedown;
import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.control.shards.ShardCommand;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardMap.Copyset;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Action;
import quillstone.model.document.Key;
import quillstone.model.document.Outcome;
import quillstone.model.document.Write;
import quillstone.model.document.WriteTerms;
import quillstone.replication.message.Request;
import quillstone.testkit.KnownBug;
import quillstone.testkit.world.Delay;

/** A load leaves a starved replica behind, which catches up. All times are simulated. */
class OutrunTest {
  private static final List<NodeId> NODES = List.of(A, B, C);
  private static final String TEXT = "x".repeat(10_000);

  private Trio trio = new Trio();

  @Test
  void aLoadOutrunsAStarvedReplicaWhichThenCatchesUp() {
    setLatency(C, 200 * MILLIS);
    long began = trio.world.nanos();

    assertThat(trio.world.await(load("d", 5_000))).hasOnlyElementsOfType(Outcome.Written.class);

    assertThat(trio.world.nanos() - began).as("20 s at its pace").isLessThan(6 * SECONDS);
    assertThat(trio.documentsOn(C)).isLessThan(5_000);
    assertThat(trio.fresh(C)).isEqualTo(ShardSet.EMPTY);
    trio.await("c has it all", () -> trio.documentsOn(C) == 5_000);
    trio.world.runFor(5 * SECONDS);
    assertThat(trio.fresh(C)).isEqualTo(ALL);
  }

  @Test
  void twoStarvedReplicasHoldALoadUpOnlyInTheShardThatTheyShare() {
    trio =
        Trio.of(
            List.of(
                new Copyset(List.of(A, B, C), ShardSet.of(0)),
                new Copyset(List.of(A, B, D), ShardSet.range(1, 4)),
                new Copyset(List.of(A, C, D), ShardSet.range(4, 8))));
    setLatency(B, 200 * MILLIS);
    setLatency(C, 200 * MILLIS);
    long began = trio.world.nanos();

    var writes = new ArrayList<>(documents("d", 10_000));
    writes.subList(1_000, writes.size()).removeIf(put -> Key.of(put.id(), ALL.size()).shard() == 0);

    assertThat(trio.world.await(write(writes))).hasOnlyElementsOfType(Outcome.Written.class);

    assertThat(trio.world.nanos() - began).as("6.3 s if they take turns").isLessThan(5 * SECONDS);
    trio.await(
        "both have caught up",
        () ->
            trio.groups().stream()
                .flatMap(group -> group.seats().stream())
                .allMatch(seat -> seat.mark() == null));
    assertThat(trio.fresh(B)).isEqualTo(ShardSet.range(0, 4));
    assertThat(trio.fresh(C)).isEqualTo(ShardSet.of(0).union(ShardSet.range(4, 8)));
  }

  @Test
  @KnownBug("two-starved-replicas-set-a-loads-pace")
  void norDoTheyThere() {
    setLatency(B, 200 * MILLIS);
    setLatency(C, 200 * MILLIS);
    long began = trio.world.nanos();

    var _ = trio.world.await(load("d", 5_000));

    assertThat(trio.world.nanos() - began).as("as with one of them").isLessThan(6 * SECONDS);
  }

  @Test
  void aReplicaThatIsOnlyHeldUpForAWhileIsWaitedFor() {
    trio.machine(C).boot().store().holdPuts(true);
    var load = load("d", 1_000);
    trio.world.runFor(5 * SECONDS / 2);
    trio.machine(C).boot().store().holdPuts(false);

    assertThat(trio.world.await(load)).hasOnlyElementsOfType(Outcome.Written.class);
    assertThat(marks()).isZero();
  }

  @Test
  void replicasThatAreAllSlowAreWaitedFor() {
    setLatency(A, 100 * MILLIS);
    setLatency(B, 120 * MILLIS);
    setLatency(C, 200 * MILLIS);

    assertThat(trio.world.await(load("d", 2_000))).hasOnlyElementsOfType(Outcome.Written.class);
    assertThat(marks()).isZero();
  }

  @Test
  void oneThatIsWellAgainGetsTheLoadAgain() {
    startOutrunning();
    setLatency(C, MILLIS);
    var _ = trio.world.await(load("e", 1_000));
    trio.world.runFor(3 * SECONDS);
    long before = marks();

    var _ = trio.world.await(load("f", 500));

    assertThat(marks()).isEqualTo(before);
  }

  @Test
  void itIsAskedAfterAllIfAnotherStops() {
    startOutrunning();
    trio.machine(B).pause();

    assertThat(trio.world.await(load("e", 300))).hasOnlyElementsOfType(Outcome.Written.class);
  }

  @Test
  void itIsAskedAfterAllIfNoMarkCanBeCommitted() {
    startOutrunning();
    trio.controllers.setDown(true);

    assertThat(trio.world.await(load("e", 1_000))).hasOnlyElementsOfType(Outcome.Written.class);
  }

  @Test
  void itIsSentTakedownsAndSingleWritesButNoneOfTheLoad() {
    startOutrunning();
    var sent = trio.world.fabric().hold(Trio.any(Request.Store.class).and(e -> e.to().equals(C)));

    var _ = trio.world.await(load("e", 100));
    assertThat(sent.count()).isZero();
    trio.mustWrite(takedown("sealed"), put("single", "text"));
    assertThat(sent.count()).isEqualTo(2);
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3, 4})
  void aReplicaThatProvesItselfFreshHasAllThatWasAcknowledged(long seed) {
    var random = new SplittableRandom(seed);
    Map<String, Action> acknowledged = new HashMap<>();
    var calls = new ArrayList<CompletableFuture<?>>();
    for (int phase = 0; phase < 3; phase++) {
      NodeId starved = NODES.get(random.nextInt(3));
      NODES.forEach(node -> setLatency(node, (node.equals(starved) ? 400 : 20) * MILLIS));
      for (int step = 0; step < 40; step++) {
        calls.removeIf(CompletableFuture::isDone);
        if (calls.size() < 3) {
          var writes = new ArrayList<>(documents(phase + "-" + step + "-", 40));
          writes.add(takedown(phase + "-" + random.nextInt(step + 1) + "-0"));
          calls.add(write(writes).thenAccept(outcomes -> note(writes, outcomes, acknowledged)));
        }
        NodeId node = NODES.get(random.nextInt(3));
        if (random.nextInt(15) == 0) {
          trio.machine(node).pauseFor(random.nextLong(SECONDS));
        } else {
          assertHas(node, Map.copyOf(acknowledged));
        }
        trio.world.runFor(random.nextLong(300 * MILLIS));
      }
      NodeId crashed = NODES.get(random.nextInt(3));
      trio.machine(crashed).crash();
      trio.start(crashed);
      trio.awaitServing(crashed);
    }
    NODES.forEach(node -> setLatency(node, MILLIS));
    trio.world.runFor(20 * SECONDS);

    assertThat(acknowledged).hasSizeGreaterThan(1_000);
    for (NodeId node : NODES) {
      assertThat(trio.fresh(node)).isEqualTo(ALL);
      assertHas(node, acknowledged);
    }
  }

  private static void note(List<Write> writes, List<Outcome> outcomes, Map<String, Action> into) {
    for (int i = 0; i < writes.size(); i++) {
      if (outcomes.get(i) instanceof Outcome.Written) {
        into.merge(
            writes.get(i).id(), writes.get(i).action(), (a, b) -> a == Action.TAKEDOWN ? a : b);
      }
    }
  }

  private void assertHas(NodeId node, Map<String, Action> acknowledged) {
    ShardSet fresh = trio.fresh(node);
    acknowledged.forEach(
        (id, action) -> {
          if (fresh.contains(Key.of(id, ALL.size()).shard())) {
            assertThat(trio.heldBy(node, id).action()).isIn(action, Action.TAKEDOWN);
          }
        });
  }

  private void startOutrunning() {
    setLatency(C, 200 * MILLIS);
    var _ = trio.world.await(load("d", 1_200));
    assertThat(marks()).isPositive();
  }

  private long marks() {
    return trio.controllers.count(ShardCommand.AddMarks.class);
  }

  private void setLatency(NodeId node, long nanos) {
    trio.machine(node).boot().store().setLatency(Delay.fixed(nanos));
  }

  private CompletableFuture<List<Outcome>> load(String prefix, int count) {
    return write(documents(prefix, count));
  }

  private CompletableFuture<List<Outcome>> write(List<Write> writes) {
    return trio.documents.write(writes, WriteTerms.within(TIMEOUT_NANOS).patiently());
  }

  private static List<Write> documents(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(i -> put(prefix + i, TEXT)).toList();
  }
}
