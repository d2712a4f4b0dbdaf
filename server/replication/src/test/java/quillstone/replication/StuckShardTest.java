package quillstone.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.replication.Trio.A;
import static quillstone.replication.Trio.ALL;
import static quillstone.replication.Trio.B;
import static quillstone.replication.Trio.C;
import static quillstone.replication.Trio.D;
import static quillstone.testkit.world.Delay.SECONDS;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quillstone.control.shards.ShardCommand.BeginMove;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Key;
import quillstone.model.store.ShardStore;

/** One shard cannot be read, at the node that is behind or at its only source. */
class StuckShardTest {
  private static final int STUCK = 2;
  private static final ShardSet OTHERS = ALL.minus(ShardSet.of(STUCK));

  private final Trio trio = new Trio(Trio.SMALL);
  private boolean failing;

  @ParameterizedTest(name = "on {0}, with {1} writes missed")
  @CsvSource({"a, 40", "c, 40", "a, 600", "c, 600"})
  void theOthersCatchUp(String faulty, int missed) {
    restartWithAFaultyStore(new NodeId(faulty));
    var cut = trio.world.fabric().isolate(C);
    trio.mustWrite(Trio.puts("d", missed));
    trio.world.runFor(2 * SECONDS);
    trio.machine(B).crash();
    failing = true;

    cut.lift();
    trio.world.runFor(10 * SECONDS);

    assertThat(trio.fresh(C)).isEqualTo(OTHERS);
    assertAllCatchUpOnceItIsMended(missed);
  }

  @ParameterizedTest(name = "on {0}, with {1} writes missed")
  @CsvSource({"a, 40", "c, 40", "a, 600", "c, 600"})
  void theOthersRecover(String faulty, int missed) {
    restartWithAFaultyStore(new NodeId(faulty));
    trio.machine(C).crash();
    trio.mustWrite(Trio.puts("d", missed));
    trio.machine(B).crash();
    failing = true;

    trio.start(C);
    trio.world.runFor(10 * SECONDS);

    assertThat(trio.replica(C).status().serving()).isEqualTo(OTHERS);
    assertThat(trio.fresh(C)).isEqualTo(OTHERS);
    assertAllCatchUpOnceItIsMended(missed);
  }

  @ParameterizedTest(name = "on {0}")
  @CsvSource({"a", "b"})
  void aMoveTakesItFromTheOtherSource(String faulty) {
    restartWithAFaultyStore(new NodeId(faulty));
    trio.stores = store -> store;
    trio.mustWrite(Trio.puts("d", 40));
    trio.machine(C).crash();
    trio.start(D);
    trio.world.runFor(SECONDS);
    failing = true;

    trio.controllers.apply(new BeginMove(ALL, C, D));

    trio.awaitServing(D);
    assertThat(trio.documentsOn(D)).isEqualTo(40);
  }

  private void assertAllCatchUpOnceItIsMended(int documents) {
    failing = false;
    trio.world.runFor(5 * SECONDS);
    assertThat(trio.fresh(C)).isEqualTo(ALL);
    assertThat(trio.documentsOn(C)).isEqualTo(documents);
  }

  private void restartWithAFaultyStore(NodeId node) {
    trio.machine(node).crash();
    trio.stores = this::faulty;
    trio.start(node);
    trio.awaitServing(A, B, C);
    if (!node.equals(C)) {
      trio.stores = store -> store;
    }
    trio.world.runFor(5 * SECONDS);
  }

  private ShardStore faulty(ShardStore store) {
    InvocationHandler handler =
        (_, method, arguments) ->
            failing
                    && List.of("heads", "read", "scan").contains(method.getName())
                    && namesStuckShard(arguments[0])
                ? CompletableFuture.failedFuture(new IOException("Input/output error"))
                : method.invoke(store, arguments);
    return (ShardStore)
        Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {ShardStore.class}, handler);
  }

  private static boolean namesStuckShard(Object shardOrKeys) {
    return shardOrKeys instanceof List<?> keys
        ? keys.stream().anyMatch(key -> ((Key) key).shard() == STUCK)
        : shardOrKeys.equals(STUCK);
  }
}
