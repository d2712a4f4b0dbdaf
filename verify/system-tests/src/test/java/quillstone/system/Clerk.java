package quillstone.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static quillstone.system.harness.RunningCluster.PATIENCE;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import quillstone.system.harness.Http;

/**
 * A client that, until stopped, files documents and takes down every third. Every write must be
 * acknowledged, and after each the complete answer must be exactly the documents that are left.
 */
final class Clerk implements AutoCloseable {
  private static final int MAX_LIVE = 2000;

  private final Http api;
  private final Set<String> live = new HashSet<>();
  private final AtomicInteger rounds = new AtomicInteger();
  private final CompletableFuture<Void> work;
  private volatile boolean stopped;

  Clerk(Http api) {
    this.api = api;
    work = CompletableFuture.runAsync(this::run, Thread::startVirtualThread);
  }

  /** Waits until so many more writes have been checked. */
  void awaitRounds(int more) {
    int wanted = rounds.get() + more;
    await().atMost(PATIENCE).until(() -> rounds.get() >= wanted || work.isDone());
    if (work.isDone()) {
      work.join();
    }
  }

  /** Stops, and checks that the node's answer is complete and right. */
  void stopAndCheck(Http node) {
    close();
    Http.Reply reply = node.match("filing", "20s");
    assertThat(reply.partial()).as(reply.json().get("coverage").toString()).isFalse();
    assertThat(Set.copyOf(reply.ids())).isEqualTo(live);
  }

  @Override
  public void close() {
    stopped = true;
    work.join();
  }

  private void run() {
    while (!stopped) {
      int round = rounds.get();
      if (round % 3 == 2 || live.size() >= MAX_LIVE) {
        String id = live.iterator().next();
        Http.Reply reply = api.takedown(id);
        assertThat(reply.status()).as(reply.text()).isEqualTo(200);
        live.remove(id);
      } else {
        Http.Reply reply = api.put("filing-" + round, "filing");
        assertThat(reply.status()).as(reply.text()).isEqualTo(201);
        live.add("filing-" + round);
      }
      Http.Reply found = api.match("filing", "20s");
      assertThat(found.partial()).as(found.json().get("coverage").toString()).isFalse();
      assertThat(Set.copyOf(found.ids())).isEqualTo(live);
      rounds.incrementAndGet();
    }
  }
}
