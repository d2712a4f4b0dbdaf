package quillstone.index.upkeep;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import quillstone.index.disk.Segment;
import quillstone.index.state.Ledger;
import quillstone.index.state.Snapshot;
import quillstone.model.cluster.ShardSet;

/**
 * Finds files that were damaged after they were opened: at once where a read has failed, and
 * otherwise by slowly going round the shards. Its one thread owns its state.
 */
public final class Scrubber implements AutoCloseable {
  private static final Duration TICK = Duration.ofSeconds(1);

  /** A round takes two minutes for a million ordinary documents, and three days for 4 TB. */
  private static final long BYTES_PER_TICK = 16 << 20;

  private final Ledger ledger;
  private final Commits commits;
  private final Workers thread = new Workers("index-scrub", 1);
  private final AtomicReference<ShardSet> suspects = new AtomicReference<>(ShardSet.EMPTY);
  private int nextShard;
  private long allowanceBytes;

  public Scrubber(Ledger ledger, Commits commits) {
    this.ledger = ledger;
    this.commits = commits;
    thread.repeat(TICK, this::tick);
  }

  /**
   * Has these shards verified within a tick, however often it is called. Any thread may call it.
   */
  public void suspect(ShardSet shards) {
    suspects.accumulateAndGet(shards, ShardSet::union);
  }

  @Override
  public void close() {
    thread.close();
  }

  private void tick() {
    suspects.getAndSet(ShardSet.EMPTY).forEach(this::verify);
    allowanceBytes = Math.min(allowanceBytes + BYTES_PER_TICK, BYTES_PER_TICK);
    while (allowanceBytes > 0) {
      int shard = ledger.peek().held().next(nextShard);
      nextShard = shard + 1;
      if (shard < 0) {
        return;
      }
      allowanceBytes -= verify(shard);
    }
  }

  /** Returns how many bytes it read. Any thread may call it. */
  long verify(int shard) {
    List<Segment> files = List.of();
    try (Snapshot snapshot = ledger.pin()) {
      if (snapshot.held().contains(shard)) {
        files = snapshot.shard(shard).files();
        files.forEach(Segment::retain);
      }
    }
    for (Segment segment : files) {
      try {
        if (!thread.isClosed()) {
          segment.verify();
        }
      } catch (IOException e) {
        commits.lose(segment, e);
      } finally {
        segment.release();
      }
    }
    return files.stream().mapToLong(Segment::bytes).sum();
  }
}
