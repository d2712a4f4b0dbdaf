package quillstone.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.replication.Trio.A;
import static quillstone.replication.Trio.ALL;
import static quillstone.replication.Trio.B;
import static quillstone.replication.Trio.C;
import static quillstone.replication.Trio.D;
import static quillstone.replication.Trio.put;
import static quillstone.replication.Trio.puts;
import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.control.shards.Group;
import quillstone.control.shards.ShardCommand.BeginMove;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Outcome;
import quillstone.model.store.ShardStore;
import quillstone.replication.message.Protocols;
import quillstone.replication.message.Request;
import quillstone.testkit.world.Fabric;

/** Replicas that change nodes. */
class MoveTest {
  @Test
  void aNodeIsDrainedUnderWritesAtALimitedRate() {
    var trio = new Trio(Trio.SMALL);
    trio.mustWrite(puts("d", 500));
    trio.start(D);
    long began = trio.world.nanos();

    trio.controllers.apply(new BeginMove(ShardSet.range(0, 3), C, D));
    trio.controllers.apply(new BeginMove(ShardSet.range(3, 8), C, D));
    int more = 0;
    while (trio.groups().stream().anyMatch(Group::moving) && more < 1_000) {
      trio.mustWrite(put("more" + more++, "x"));
      trio.world.runFor(50 * MILLIS);
    }

    assertThat(trio.world.nanos() - began).as("50 kB at 10 kB a second").isGreaterThan(4 * SECONDS);
    trio.world.runFor(SECONDS);
    assertThat(trio.groups()).singleElement().returns(List.of(A, B, D), Group::members);
    assertThat(trio.documentsOn(D)).isEqualTo(500 + more);
    assertThat(trio.fresh(D)).isEqualTo(ALL);
    assertThat(trio.fresh(C)).isEmpty();
    assertThat(trio.machine(C).boot().store().shards()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void aMemberThatDiesDuringAHandoverHoldsUpWritesForUnderASecond(String name) {
    var trio = new Trio();
    var dying = new NodeId(name);
    trio.mustWrite(puts("d", 100));
    trio.start(D);
    trio.controllers.apply(new BeginMove(ALL, C, D));
    trio.await("the handover", () -> trio.groups().getFirst().leaving() != null);
    // The former member answers last, so that the newcomer turns to both the others.
    Fabric.Rule late = trio.world.fabric().hold(sent -> sent.from().equals(C));
    Fabric.Rule asked =
        trio.world
            .fabric()
            .drop(
                sent ->
                    sent.from().equals(D)
                        && sent.to().equals(dying)
                        && sent.message() instanceof Protocols.Call call
                        && call.request() instanceof Request.Follow(_, boolean toRecover)
                        && toRecover);
    trio.await("the newcomer asks " + dying, () -> asked.count() > 0);

    trio.machine(dying).crash();
    late.lift();

    assertThat(trio.world.await(trio.documents.write(List.of(put("after", "x")), SECONDS)))
        .hasOnlyElementsOfType(Outcome.Written.class);
  }

  @Test
  void aNodeThatHasNoRoomToRepairItsShardsCanBeDrained() {
    var trio = new Trio();
    trio.mustWrite(puts("d", 100));
    trio.start(D);
    trio.machine(C).crash();
    trio.drive(C).wipe();
    var damaged = new AtomicReference<>(ALL);
    trio.stores = store -> unableToRepair(store, damaged);
    trio.start(C);
    trio.world.runFor(5 * SECONDS);

    trio.controllers.apply(new BeginMove(ALL, C, D));

    trio.awaitServing(D);
    trio.await("C drops what it kept", () -> damaged.get().isEmpty());
  }

  private static ShardStore unableToRepair(ShardStore store, AtomicReference<ShardSet> damaged) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (method.getName().equals("drop")) {
            damaged.accumulateAndGet((ShardSet) arguments[0], ShardSet::minus);
          }
          return switch (method.getName()) {
            case "create" -> CompletableFuture.failedFuture(new IOException("the disk is full"));
            case "incomplete" -> damaged.get();
            default -> method.invoke(store, arguments);
          };
        };
    return (ShardStore)
        Proxy.newProxyInstance(
            MoveTest.class.getClassLoader(), new Class<?>[] {ShardStore.class}, handler);
  }

  @Test
  void anEmptyReplicaTakesLargeShardsAsFiles() {
    var trio = new Trio(Trio.SMALL);
    trio.mustWrite(puts("d", 500));
    double fetched = trio.measured("quillstone.replica.fetched.changes");
    trio.machine(C).crash();
    trio.drive(C).wipe();

    trio.start(C);
    trio.awaitServing(C);

    assertThat(trio.documentsOn(C)).isEqualTo(500);
    assertThat(trio.measured("quillstone.replica.imported.shards")).isEqualTo(ALL.size());
    assertThat(trio.measured("quillstone.replica.fetched.changes")).isEqualTo(fetched);
  }

  @Test
  void aDeadNodesReplicasAreRebuiltWithTheWritesThatItMissed() {
    var trio = new Trio();
    trio.machine(C).crash();
    trio.mustWrite(puts("d", 100));
    trio.start(D);

    trio.controllers.apply(new BeginMove(ALL, C, D));
    trio.awaitServing(D);
    trio.machine(A).crash();

    assertThat(trio.documentsOn(D)).isEqualTo(100);
    trio.mustWrite(put("after", "x"));
  }
}
