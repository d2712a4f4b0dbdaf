package quillstone.index.io;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps in memory every block that its holder has {@linkplain Section#check checked} since it was
 * taken. It passes to another thread only while it is paused.
 */
public final class Lease implements AutoCloseable {
  /** Those that each thread has taken or resumed, and has not paused or closed. */
  private static final ThreadLocal<List<Lease>> RUNNING = ThreadLocal.withInitial(ArrayList::new);

  private final Generations.Generation generation;
  private @Nullable LeasedBlocks blocks;
  private boolean running = true;
  private boolean closed;

  Lease(Generations.Generation generation) {
    this.generation = generation;
    RUNNING.get().add(this);
  }

  /** The caller's own. */
  static List<Lease> running() {
    return RUNNING.get();
  }

  /** Pauses the caller's leases while it waits for a disk, which may be for ever. */
  static void pauseAll() {
    RUNNING.get().forEach(lease -> lease.generation.pause());
  }

  /** Undoes that, and throws if any has been recalled, since its blocks may have gone. */
  static void resumeAll() {
    boolean recalled = false;
    for (Lease lease : RUNNING.get()) {
      lease.generation.resume();
      recalled |= lease.isRecalled();
    }
    if (recalled) {
      throw new BlockUnavailableException("the reader's blocks were needed for others");
    }
  }

  /** Whether the pool is waiting for what it keeps, so that its holder should let go. */
  public boolean isRecalled() {
    return generation.isRecalled();
  }

  /** Says that its holder reads nothing until it resumes. Meanwhile a recall ends it at once. */
  public void pause() {
    running = false;
    RUNNING.get().remove(this);
    generation.pause();
  }

  /** False if it has been recalled. Its holder must then read nothing more, and close it. */
  public boolean resume() {
    running = true;
    RUNNING.get().add(this);
    generation.resume();
    return !isRecalled();
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      RUNNING.get().remove(this);
      generation.leave(running);
      if (blocks != null) {
        generation.named.remove(blocks);
        blocks.letGo();
      }
    }
  }

  LeasedBlocks blocks() {
    if (blocks == null) {
      blocks = new LeasedBlocks();
      generation.named.add(blocks);
    }
    return blocks;
  }
}
