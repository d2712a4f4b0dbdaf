package quillstone.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.apache.lucene.util.IOUtils;
import quillstone.model.cluster.NodeId;
import quillstone.model.runtime.Protocol;
import quillstone.model.wire.Codec;
import quillstone.transport.fault.Fault;

/** Times the quorum read against Ratis's ReadIndex, on one cluster, alternately. */
public final class ReadComparison {
  private static final Protocol<Long> ASK =
      new Protocol<>(8, Protocol.Traffic.CONTROL, Codec.of(Long.class));
  private static final Protocol<Long> TELL =
      new Protocol<>(9, Protocol.Traffic.CONTROL, Codec.of(Long.class));
  private static final long LIMIT = MILLISECONDS.toNanos(20);

  private final LiveCluster cluster;
  private final Map<Long, CompletableFuture<Void>> asked = new ConcurrentHashMap<>();
  private final AtomicLong last = new AtomicLong();

  private ReadComparison(LiveCluster cluster) {
    this.cluster = cluster;
    for (NodeId id : LiveCluster.CONTROLLERS) {
      var node = cluster.node(id);
      var tell = node.port(TELL);
      node.listen(ASK, node.loop, (from, n) -> node.consensus.readIndex(() -> tell.send(from, n)));
    }
    var front = cluster.node(LiveCluster.COORDINATOR);
    front.listen(
        TELL,
        front.loop,
        (_, n) -> asked.getOrDefault(n, new CompletableFuture<>()).complete(null));
  }

  public static void main(String[] args) throws IOException {
    var root = Files.createTempDirectory("reads");
    try (var cluster = new LiveCluster(root).startAll()) {
      var comparison = new ReadComparison(cluster);
      for (int run = 0; run < Integer.getInteger("runs", 4); run++) {
        comparison.both("idle", () -> {});
        var writing = new AtomicBoolean(true);
        Thread.ofPlatform()
            .start(
                () -> {
                  while (writing.get()) {
                    cluster.change();
                  }
                });
        comparison.both("commits back to back", () -> {});
        writing.set(false);
        comparison.both("leader cut off", () -> cluster.isolate(cluster.leader()));
      }
      for (String fault : List.of("cut", "stall")) {
        var millis = new ArrayList<Long>();
        for (int i = 0; i < 60; i++) {
          NodeId old = cluster.leader();
          long start = System.nanoTime();
          if (fault.equals("cut")) {
            cluster.isolate(old);
          } else {
            cluster.node(old).faults.add(new Fault.DiskStall(), 60_000);
          }
          cluster.change();
          millis.add((System.nanoTime() - start) / 1_000_000);
          cluster.heal();
          cluster.node(old).faults.clear();
          LockSupport.parkNanos(MILLISECONDS.toNanos(400 + 3 * i));
        }
        Collections.sort(millis);
        System.out.println("first commit after a " + fault + ", ms: " + millis);
      }
    }
    IOUtils.rm(root);
  }

  private void both(String name, Runnable fault) {
    measure(name + ", quorum", fault, () -> cluster.front().read(LIMIT));
    measure(name + ", ReadIndex", fault, this::readIndex);
  }

  private CompletableFuture<?> readIndex() {
    long n = last.incrementAndGet();
    var result = new CompletableFuture<Void>();
    asked.put(n, result);
    var front = cluster.node(LiveCluster.COORDINATOR);
    front.loop.execute(() -> LiveCluster.CONTROLLERS.forEach(id -> front.port(ASK).send(id, n)));
    return result.orTimeout(20, MILLISECONDS).whenComplete((_, _) -> asked.remove(n));
  }

  private void measure(String name, Runnable fault, Supplier<CompletableFuture<?>> read) {
    var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    List<Long> micros = Collections.synchronizedList(new ArrayList<>());
    var missed = new AtomicInteger();
    int count = 4000;
    fault.run();
    long cpu = system.getProcessCpuTime();
    long start = System.nanoTime();
    for (int i = 0; i < count; i++) {
      LockSupport.parkNanos(start + i * 500_000L - System.nanoTime());
      long sent = System.nanoTime();
      var _ =
          read.get()
              .whenComplete(
                  (_, failure) -> {
                    if (failure == null) {
                      micros.add((System.nanoTime() - sent) / 1000);
                    } else {
                      missed.incrementAndGet();
                    }
                  });
    }
    cpu = system.getProcessCpuTime() - cpu;
    cluster.heal();
    LockSupport.parkNanos(MILLISECONDS.toNanos(800));
    Collections.sort(micros);
    System.out.printf(
        "%-34s median %5d us, p99 %6d us, over 20 ms %4d of %d, CPU %4d us a read%n",
        name,
        micros.get(micros.size() / 2),
        micros.get(micros.size() * 99 / 100),
        missed.get(),
        count,
        cpu / 1000 / count);
  }
}
