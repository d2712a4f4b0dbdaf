package quillstone.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.consensus.LiveCluster.CONTROLLERS;
import static quillstone.consensus.LiveCluster.COORDINATOR;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quillstone.control.ControlClient;
import quillstone.control.shards.ShardOutcome;
import quillstone.model.cluster.NodeId;
import quillstone.transport.fault.Fault;

/**
 * One controller at a time is cut off, stalled, restarted, rolled back or wiped, while commands and
 * reads stream in. The seed picks the faults. The threads' timing is real, so no two runs are
 * alike. For a long run, give {@code -Dseeds=N}, and for five controllers {@code -Dcontrollers=5}.
 */
class RandomFaultsTest {
  private static final int FAULTS = 6;

  @TempDir Path root;
  private final Queue<String> violations = new ConcurrentLinkedQueue<>();

  /** The highest revision that any command or read has returned. */
  private final AtomicLong observed = new AtomicLong();

  private final AtomicLong reads = new AtomicLong();

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 2));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void noReadAndNoCommandEverGoesBack(long seed) throws Exception {
    var random = new SplittableRandom(seed);
    try (var cluster = new LiveCluster(root.resolve("cluster")).startAll();
        ScheduledExecutorService load = Executors.newSingleThreadScheduledExecutor()) {
      var _ = load.scheduleWithFixedDelay(() -> writeAndRead(cluster), 0, 4, MILLISECONDS);
      for (int i = 0; i < FAULTS; i++) {
        NodeId victim =
            random.nextBoolean()
                ? cluster.leader()
                : CONTROLLERS.get(random.nextInt(CONTROLLERS.size()));
        strike(cluster, victim, random.nextInt(6));
        for (int commits = 0; commits < 20; commits++) {
          cluster.change();
        }
        cluster.heal();
        cluster.node(victim).faults.clear();
        cluster.awaitAdmitted(victim);
      }
      assertThat(cluster.revisionReadBy(COORDINATOR)).isGreaterThan(20 * FAULTS);
    }
    assertThat(reads.get()).isPositive();
    assertThat(violations).isEmpty();
  }

  private void strike(LiveCluster cluster, NodeId victim, int kind) throws IOException {
    switch (kind) {
      case 0 -> cluster.isolate(victim);
      case 1 -> cluster.drop((from, to) -> to.equals(victim) && !from.equals(COORDINATOR));
      case 2 -> cluster.node(victim).faults.add(new Fault.DiskStall(), 120_000);
      default -> {
        cluster.stop(victim);
        Path backup = root.resolve("backup of " + victim);
        if (kind == 3) {
          cluster.wipe(victim);
        } else if (Files.exists(backup)) {
          LiveCluster.copy(backup, cluster.folder(victim));
        } else {
          LiveCluster.copy(cluster.folder(victim), backup);
        }
        cluster.start(victim);
      }
    }
  }

  private void writeAndRead(LiveCluster cluster) {
    long before = observed.get();
    var _ =
        cluster
            .change(SECONDS.toNanos(1))
            .thenAccept(
                receipt ->
                    check(
                        "a command", before + 1, ((ShardOutcome.Booted) receipt.outcome()).boot()));
    for (ControlClient client : cluster.joinedClients()) {
      var _ =
          client
              .read(MILLISECONDS.toNanos(200))
              .thenAccept(
                  state -> {
                    reads.incrementAndGet();
                    check("a read", before, state.groups().revision());
                  });
    }
  }

  private void check(String what, long least, long revision) {
    observed.accumulateAndGet(revision, Math::max);
    if (revision < least) {
      violations.add(what + " gave " + revision + " where " + least + " was due");
    }
  }
}
