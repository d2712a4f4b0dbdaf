package quillstone.store.upkeep;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.atomic.AtomicReference;
import quillstone.index.io.CorruptSectionException;
import quillstone.model.cluster.ShardSet;
import quillstone.store.disk.SegmentFile;
import quillstone.store.state.IndexState;
import quillstone.store.state.MaskedSource;

/**
 * Finds files that were damaged after they were written: at once where a read has failed, and
 * otherwise by slowly going round them all. Its one thread owns its state.
 */
public final class Scrubber implements AutoCloseable {
  private static final Duration TICK = Duration.ofSeconds(1);

  /** 16 MB: a round takes two minutes for a million ordinary documents. */
  private static final int BLOCKS_PER_TICK = 1024;

  /** A search that keeps failing for another reason then costs a twentieth of a core. */
  private static final int REST_PER_WORK = 19;

  private final IndexState state;
  private final Inspector inspector;
  private final Workers thread = new Workers("index-scrub", 1);
  private final AtomicReference<ShardSet> suspects = new AtomicReference<>(ShardSet.EMPTY);

  /** The files that this round has yet to finish. They are not retained. */
  private final Deque<SegmentFile> round = new ArrayDeque<>();

  private int nextBlock;
  private long restUntilNanos = System.nanoTime();

  Scrubber(IndexState state, Inspector inspector) {
    this.state = state;
    this.inspector = inspector;
    thread.repeat(TICK, this::tick);
  }

  /** Has these shards verified soon, however often it is called. Any thread may call it. */
  public void suspect(ShardSet shards) {
    suspects.accumulateAndGet(shards, ShardSet::union);
  }

  @Override
  public void close() {
    thread.close();
  }

  private void tick() {
    if (System.nanoTime() - restUntilNanos >= 0) {
      verifySuspects();
    }
    if (round.isEmpty()) {
      round.addAll(state.peek().files());
    }
    for (int allowance = BLOCKS_PER_TICK; allowance > 0 && !round.isEmpty(); ) {
      SegmentFile file = round.getFirst();
      int end = Math.min(file.blockCount(), nextBlock + allowance);
      boolean present = verify(file, nextBlock, end);
      allowance -= present ? end - nextBlock : 0;
      nextBlock = end;
      if (!present || end == file.blockCount()) {
        round.removeFirst();
        nextBlock = 0;
      }
    }
  }

  private void verifySuspects() {
    long startNanos = System.nanoTime();
    ShardSet suspected = suspects.getAndSet(ShardSet.EMPTY);
    for (MaskedSource masked : state.peek().maskedFiles()) {
      if (masked.shards().intersects(suspected) && !thread.isClosed()) {
        verify(masked.file(), 0, masked.file().blockCount());
      }
    }
    restUntilNanos = startNanos + (1 + REST_PER_WORK) * (System.nanoTime() - startNanos);
  }

  /** Says whether the index still had the file. */
  private boolean verify(SegmentFile file, int fromBlock, int toBlock) {
    if (!inspector.tryRetain(file)) {
      return false;
    }
    try {
      inspector.verify(file, fromBlock, toBlock);
    } catch (IOException | CorruptSectionException _) {
      // The inspector sees to it.
    } finally {
      file.release();
    }
    return true;
  }
}
