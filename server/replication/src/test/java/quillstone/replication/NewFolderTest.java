package quillstone.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.replication.Trio.ALL;
import static quillstone.replication.Trio.D;
import static quillstone.testkit.world.Delay.SECONDS;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import quillstone.model.cluster.ShardSet;
import quillstone.model.store.ShardStore;

/** The real index of a new folder calls every shard incomplete, as if it had lost them. */
class NewFolderTest {
  @Test
  void aNewNodeHasNoCopyToHandOver() {
    Trio trio = new Trio();
    trio.stores = NewFolderTest::ofANewFolder;

    trio.start(D);

    ShardStore store = trio.machine(D).boot().store();
    assertThat(trio.world.runUntil(() -> !store.shards().isEmpty(), 5 * SECONDS))
        .as("it makes copies of shards that are not its own")
        .isFalse();
    assertThat(trio.groups()).allMatch(group -> group.leftOut().isEmpty());
  }

  private static ShardStore ofANewFolder(ShardStore store) {
    var incomplete = new AtomicReference<>(ALL);
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (method.getName().equals("create") || method.getName().equals("drop")) {
            incomplete.accumulateAndGet((ShardSet) arguments[0], ShardSet::minus);
          }
          return method.getName().equals("incomplete")
              ? incomplete.get()
              : method.invoke(store, arguments);
        };
    return (ShardStore)
        Proxy.newProxyInstance(
            ShardStore.class.getClassLoader(), new Class<?>[] {ShardStore.class}, handler);
  }
}
