package quillstone.store.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.Closeable;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;

class PerThreadTest {
  @Test
  void onlyTheResourceOfAThreadThatHasEndedIsClosed() throws InterruptedException {
    List<String> closed = new CopyOnWriteArrayList<>();
    var resources =
        new PerThread<Closeable>(
            () -> {
              String owner = Thread.currentThread().getName();
              return () -> closed.add(owner);
            });
    Closeable own = resources.get();

    Thread.ofPlatform().name("ended").start(resources::get).join();

    Awaitility.await()
        .until(
            () -> {
              System.gc();
              return !closed.isEmpty();
            });
    assertThat(closed).containsExactly("ended");
    assertThat(resources.get()).isSameAs(own);
  }
}
