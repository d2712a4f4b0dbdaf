package quillstone.index.io;

import static quillstone.index.io.Section.BLOCK_BYTES;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;

/**
 * One section's range of addresses, and the state of each block in it. It reads no file, so no lock
 * waits for a disk. Blocks are handled by the <em>word</em> of 64, with a bit for each.
 * Thread-safe.
 *
 * <p>Invariant: a ready block is present, and a present one is charged to the pool and has the
 * bytes that were written. Nothing touches the addresses but under a lock, and only until it is
 * closed.
 */
final class BlockTable {
  static final VarHandle WORDS = MethodHandles.arrayElementVarHandle(long[].class);

  private static final long WORD_BYTES = (long) Long.SIZE * BLOCK_BYTES;
  private static final int WORDS_PER_HUGE_PAGE = (int) (Pages.HUGE_BYTES / WORD_BYTES);
  static final int HUGE_PAGE_BLOCKS = WORDS_PER_HUGE_PAGE * Long.SIZE;
  private static final int MAX_LOCKS = 32;

  final MemorySegment memory;

  /** Those that any lease may read without naming them, and the pinned. Read without a lock. */
  final long[] ready;

  private final BlockPool pool;

  private final Object[] locks;
  private final long[] present;
  private final long[] pinned;

  /** Those that take memory: the present ones, and those that room has been reserved for. */
  private final long[] charged;

  /** Whether a word may lie in a huge page. */
  private final boolean[] huge;

  /** For the first word of a huge page, whether that was joined and has lost no block since. */
  private final boolean[] joined;

  /** The generation in which the hand last found the block ready. */
  private final long[] idleSince;

  /** Those that were asked for in this period of their {@link BlockPopularity}. */
  private final long[] asked;

  /** How many leases keep each block by name, and the blocks for which that is any. */
  private final int[] users;

  private final long[] inUse;

  /** Those that a lease has named since the hand last passed. */
  private final long[] lately;

  /** The bits of each of its {@link HeldBlocks}. */
  private final List<long[]> holders = new CopyOnWriteArrayList<>();

  private final AtomicInteger presentCount = new AtomicInteger();
  private volatile boolean closed;

  BlockTable(int blocks, BlockPool pool, Arena arena) {
    this.pool = pool;

    int words = blocks / Long.SIZE + 1;
    memory = pool.pages().reserve(words * WORD_BYTES, arena);
    ready = new long[words];
    present = new long[words];
    pinned = new long[words];
    charged = new long[words];
    huge = new boolean[words];
    joined = new boolean[words];
    idleSince = new long[blocks];
    asked = new long[words];
    users = new int[blocks];
    inUse = new long[words];
    lately = new long[words];
    locks = new Object[Math.min(MAX_LOCKS, words)];
    Arrays.setAll(locks, _ -> new Object());
  }

  /** The bits of a word that stand for blocks of a range. */
  static long mask(int word, int from, int to) {
    int first = Math.max(0, from - word * Long.SIZE);
    int end = Math.min(Long.SIZE, to - word * Long.SIZE);
    return first < end ? (-1L << first) & (-1L >>> -end) : 0;
  }

  int words() {
    return ready.length;
  }

  // These six take no lock, so they may be out of date.

  int presentCount() {
    return presentCount.get();
  }

  long present(int word) {
    return (long) WORDS.getAcquire(present, word);
  }

  boolean isPresent(int block) {
    return (present(block / Long.SIZE) >>> block & 1) != 0;
  }

  long charged(int word) {
    return charged[word];
  }

  long pinned(int word) {
    return pinned[word];
  }

  boolean isClosed() {
    return closed;
  }

  /** Makes ready those of the wanted blocks that are present, and returns the others. */
  long use(int word, long wanted, boolean pin) {
    synchronized (lockOf(word)) {
      markReady(word, wanted & present[word], pin);
      return wanted & ~present[word];
    }
  }

  /** Like {@link #use}, but only these leases may read them. */
  long lend(int word, long wanted, List<Lease> leases) {
    synchronized (lockOf(word)) {
      long found = wanted & present[word];
      for (int i = 0; i < leases.size() && found != 0; i++) {
        for (long left = leases.get(i).blocks().add(this, word, found);
            left != 0;
            left &= left - 1) {
          users[word * Long.SIZE + Long.numberOfTrailingZeros(left)]++;
        }
      }
      inUse[word] |= found;
      lately[word] |= found;
      asked[word] |= found;
      return wanted & ~found;
    }
  }

  /** Takes back what one lease was lent. */
  void endUse(int word, long blocks) {
    synchronized (lockOf(word)) {
      for (long left = blocks; left != 0; left &= left - 1) {
        if (--users[word * Long.SIZE + Long.numberOfTrailingZeros(left)] == 0) {
          inUse[word] &= ~Long.lowestOneBit(left);
        }
      }
    }
  }

  /**
   * Copies in sound blocks of one word, unless another thread has been quicker.
   *
   * @param claim runs before any of them can be evicted
   */
  void install(int first, MemorySegment bytes, Runnable claim) {
    int word = first / Long.SIZE;
    long all = mask(word, first, first + (int) Math.ceilDiv(bytes.byteSize(), BLOCK_BYTES));
    synchronized (lockOf(word)) {
      if (closed) {
        return;
      }
      for (long left = all & ~present[word]; left != 0; left = afterFirstRun(left)) {
        MemorySegment target = firstRun(word, left);
        long skipped = target.address() - memory.address() - (long) first * BLOCK_BYTES;
        pool.pages().take(target);
        target.copyFrom(
            bytes.asSlice(skipped, Math.min(target.byteSize(), bytes.byteSize() - skipped)));
      }
      charge(word, all);
      presentCount.addAndGet(Long.bitCount(all & ~present[word]));
      WORDS.setRelease(present, word, present[word] | all);
      claim.run();
    }
  }

  long[] addHolder() {
    long[] held = new long[words()];
    holders.add(held);
    return held;
  }

  void removeHolder(long[] held) {
    holders.remove(held);
  }

  /** Like {@link #use}, for a holder. */
  long hold(int word, long wanted, long[] held) {
    synchronized (lockOf(word)) {
      held[word] |= wanted & present[word];
      return wanted & ~present[word];
    }
  }

  void letGo(int word, long[] held) {
    synchronized (lockOf(word)) {
      held[word] = 0;
    }
  }

  /** Returns the blocks that were asked for in it. Each must be made ready anew in the next. */
  long endPeriod(int word, long generation) {
    synchronized (lockOf(word)) {
      markIdle(word, ~pinned[word], generation);
      long blocks = asked[word];
      asked[word] = 0;
      return blocks;
    }
  }

  /** Whether a block is absent, or its memory passes the test. */
  boolean passes(int block, Predicate<MemorySegment> test) {
    int word = block / Long.SIZE;
    synchronized (lockOf(word)) {
      return closed || (present[word] & 1L << block) == 0 || test.test(firstRun(word, 1L << block));
    }
  }

  /** Writes a block again, if it is present. */
  void overwrite(int block, MemorySegment bytes) {
    var _ = passes(block, target -> target.copyFrom(bytes) != null);
  }

  /** Takes room for some blocks before they are read. A stretch that is all taken is made huge. */
  void reserve(int from, int to) {
    int start = from / HUGE_PAGE_BLOCKS * WORDS_PER_HUGE_PAGE;
    for (int first = start; first * Long.SIZE < to; first += WORDS_PER_HUGE_PAGE) {
      synchronized (lockOf(first)) {
        int end = Math.min(words(), first + WORDS_PER_HUGE_PAGE);
        for (int word = first; word < end && !closed; word++) {
          charge(word, mask(word, from, to));
        }
        if (isWhole(charged, first)) {
          preferHuge(first);
        }
      }
    }
  }

  /** Makes a huge page of each stretch that is all present, however its blocks came. */
  void join() {
    for (int first = 0; first < words(); first += WORDS_PER_HUGE_PAGE) {
      synchronized (lockOf(first)) {
        if (!joined[first] && isWhole(present, first)) {
          preferHuge(first);
          pool.pages().join(hugePageAt(first));
          joined[first] = true;
        }
      }
    }
  }

  /**
   * The hand passes a word. Of the candidates it frees those that have not been asked for since it
   * last did, if no lease is left under which they were last ready.
   */
  void sweep(int word, long candidates, long generation, long oldestLease) {
    synchronized (lockOf(word)) {
      long evictable = candidates & present[word] & ~pinned[word] & ~inUse[word] & ~lately[word];
      lately[word] = 0;
      for (long[] held : holders) {
        evictable &= ~held[word];
      }
      long freed = charged[word] & ~present[word];
      for (long left = evictable & ~ready[word]; left != 0; left &= left - 1) {
        int block = word * Long.SIZE + Long.numberOfTrailingZeros(left);
        freed |= idleSince[block] < oldestLease ? 1L << block : 0;
      }
      markIdle(word, evictable, generation);
      if (freed != 0 && !closed) {
        free(word, freed);
      }
    }
  }

  /** The arena may be closed once this has returned. The pool is then owed so many bytes. */
  long close() {
    closed = true;
    long owed = 0;
    for (int word = 0; word < words(); word++) {
      synchronized (lockOf(word)) {
        owed += bytesOf(charged[word]);
        pool.chargePinned(-bytesOf(pinned[word]));
        charged[word] = pinned[word] = present[word] = 0;
        WORDS.setVolatile(ready, word, 0L);
      }
    }
    return owed;
  }

  static long bytesOf(long blocks) {
    return (long) Long.bitCount(blocks) * BLOCK_BYTES;
  }

  private void markReady(int word, long blocks, boolean pin) {
    WORDS.getAndBitwiseOr(ready, word, blocks);
    asked[word] |= blocks;
    if (pin) {
      pool.chargePinned(bytesOf(blocks & ~pinned[word]));
      pinned[word] |= blocks;
    }
  }

  private void charge(int word, long blocks) {
    pool.charge(bytesOf(blocks & ~charged[word]));
    charged[word] |= blocks;
  }

  private void preferHuge(int firstWord) {
    if (!huge[firstWord]) {
      Arrays.fill(huge, firstWord, firstWord + WORDS_PER_HUGE_PAGE, true);
      pool.pages().preferHuge(hugePageAt(firstWord), true);
    }
  }

  private void free(int word, long freed) {
    if (huge[word]) {
      int first = word - word % WORDS_PER_HUGE_PAGE;
      Arrays.fill(huge, first, first + WORDS_PER_HUGE_PAGE, false);
      joined[first] = false;
      pool.pages().preferHuge(hugePageAt(first), false);
      pool.pages().split(hugePageAt(first));
    }
    presentCount.addAndGet(-Long.bitCount(present[word] & freed));
    WORDS.setRelease(present, word, present[word] & ~freed);
    charged[word] &= ~freed;
    // Each call interrupts every core that runs the node, so one reaches across absent blocks.
    for (long left = ~charged[word]; left != 0; left = afterFirstRun(left)) {
      if ((left & ~afterFirstRun(left) & freed) != 0) {
        pool.pages().release(firstRun(word, left));
      }
    }
    pool.charge(-bytesOf(freed));
  }

  private void markIdle(int word, long blocks, long generation) {
    long were = blocks & (long) WORDS.getAndBitwiseAnd(ready, word, ~blocks);
    for (long left = were; left != 0; left &= left - 1) {
      idleSince[word * Long.SIZE + Long.numberOfTrailingZeros(left)] = generation;
    }
  }

  private boolean isWhole(long[] bits, int firstWord) {
    int end = firstWord + WORDS_PER_HUGE_PAGE;
    return !closed && end <= words() && Arrays.stream(bits, firstWord, end).allMatch(w -> w == -1);
  }

  private MemorySegment hugePageAt(int firstWord) {
    return memory.asSlice(firstWord * WORD_BYTES, Pages.HUGE_BYTES);
  }

  /** The memory of the lowest run of set bits. */
  private MemorySegment firstRun(int word, long blocks) {
    long first = (long) word * Long.SIZE + Long.numberOfTrailingZeros(blocks);
    return memory.asSlice(first * BLOCK_BYTES, bytesOf(blocks & ~afterFirstRun(blocks)));
  }

  private static long afterFirstRun(long blocks) {
    return blocks & (blocks + Long.lowestOneBit(blocks));
  }

  /** The words of a huge page share one. */
  private Object lockOf(int word) {
    return locks[word / WORDS_PER_HUGE_PAGE % locks.length];
  }
}
