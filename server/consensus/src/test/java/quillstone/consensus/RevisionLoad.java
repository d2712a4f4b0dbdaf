package quillstone.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicLong;
import quillstone.control.ControlClient;
import quillstone.control.shards.ShardOutcome;

/** A stream of commands, and of reads by every node. None may give less than one that has ended. */
final class RevisionLoad implements AutoCloseable {
  private final Queue<String> violations = new ConcurrentLinkedQueue<>();

  /** The highest revision that any command or read has returned. */
  private final AtomicLong observed = new AtomicLong();

  private final AtomicLong reads = new AtomicLong();

  private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor();

  RevisionLoad(LiveCluster cluster) {
    var _ = thread.scheduleWithFixedDelay(() -> writeAndRead(cluster), 0, 4, MILLISECONDS);
  }

  void verify() {
    assertThat(reads.get()).isPositive();
    assertThat(violations).isEmpty();
  }

  @Override
  public void close() {
    thread.close();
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
