package quillstone.index.io;

import java.util.Arrays;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * A thread that tells a {@link BlockUses} of each block that it reads. Every load asks it, so it is
 * a class of thread and not a {@link ThreadLocal}.
 */
public final class CheckingThread extends Thread {
  private static final int SLOTS = 1 << 12;

  /** Above the tags of all the blocks that a process will ever open: 16 PB of them. */
  private static final long TURN_STEP = 1L << 40;

  /** Blocks that have been noted, each with the turn in which it was. */
  private final long[] noted = new long[SLOTS];

  private long turn;
  private @Nullable BlockUses uses;

  private CheckingThread(Runnable task, String name) {
    super(task, name);
    setDaemon(true);
  }

  public static ThreadFactory named(String prefix) {
    var count = new AtomicInteger();
    return task -> new CheckingThread(task, prefix + count.incrementAndGet());
  }

  /** Has the caller's reads noted there from now on, or nowhere. */
  public static void noteIn(@Nullable BlockUses uses) {
    if (currentThread() instanceof CheckingThread thread) {
      thread.uses = uses;
      thread.turn += TURN_STEP;
      if (thread.turn == 0) {
        Arrays.fill(thread.noted, 0);
      }
    }
  }

  void note(Section section, long firstTag, int block) {
    long tag = firstTag + block;
    int slot = (int) tag & (SLOTS - 1);
    if (noted[slot] != turn + tag) {
      noted[slot] = turn + tag;
      if (uses != null) {
        uses.add(section, block);
      }
    }
  }
}
