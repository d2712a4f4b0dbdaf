package quillstone.system.sequences;

import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import quillstone.system.harness.Http;
import quillstone.system.harness.Http.Reply;
import quillstone.system.harness.RunningCluster;

/**
 * Sends each request to any node that runs. Whenever the cluster is whole, it soon kills one that
 * has just been sent a reindex or a swap, and starts it again.
 */
final class DyingCoordinators implements AutoCloseable {
  private static final Reply OUTCOME_UNKNOWN = new Reply(500, "{}");

  private record Node(String name, Http http) {}

  private final RunningCluster cluster;
  private final List<Node> nodes;
  private final Random random;
  private volatile String dead = "";
  private CompletableFuture<Void> outage = CompletableFuture.allOf();

  DyingCoordinators(RunningCluster cluster, Random random) {
    this.cluster = cluster;
    this.random = random;
    nodes = cluster.names().stream().map(name -> new Node(name, cluster.http(name))).toList();
  }

  Reply send(String call, String body) {
    String away = dead;
    Node node = Scenario.pick(random, nodes.stream().filter(it -> !it.name.equals(away)).toList());
    if (call.matches("POST /_(aliases|reindex).*") && random.nextInt(4) == 0) {
      strike(node.name);
    }
    try {
      return Namespace.sendPatiently(node.http, call, body);
    } catch (CompletionException e) {
      if (e.getCause() instanceof IOException && dead.equals(node.name)) {
        return OUTCOME_UNKNOWN;
      }
      throw e;
    }
  }

  private synchronized void strike(String node) {
    if (outage.isDone()) {
      var soon =
          CompletableFuture.delayedExecutor(
              random.nextInt(150), TimeUnit.MILLISECONDS, Thread::startVirtualThread);
      outage = outage.thenRunAsync(() -> restart(node), soon);
    }
  }

  private void restart(String node) {
    System.out.println("Killing " + node);
    dead = node;
    cluster.kill(node);
    cluster.start(node);
    dead = "";
    cluster.awaitGreen(node);
  }

  @Override
  public synchronized void close() {
    outage.join();
  }
}
