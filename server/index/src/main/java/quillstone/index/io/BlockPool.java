package quillstone.index.io;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import quillstone.index.io.ByteSource.Route;

/**
 * Holds all of a node's {@link Section}s to one budget of memory. While there is room, nothing is
 * evicted. Beyond it, whoever has read a block turns a clock's hand, which frees idle blocks but
 * for the most {@linkplain BlockPopularity popular}. Thread-safe.
 *
 * <p>Invariant: a block is freed only after every {@link Lease} under which it was checked has
 * ended. A block that was freed under a reader would read as zeros, in silence.
 */
public final class BlockPool {
  /** What it keeps of blocks that come and go, even if the pinned ones take all its budget. */
  private static final long MIN_KEPT_BYTES = 8 << 20;

  /** What readers may have in use then. */
  private static final long MIN_ROOM_BYTES = 32 << 20;

  /** Old leases may keep it this far over its budget, or a 64th, until they are recalled. */
  private static final long MIN_SLACK_BYTES = 8 << 20;

  /** An ordinary search ends by itself sooner. */
  private static final long RECALL_AGE_NANOS = MILLISECONDS.toNanos(50);

  /** With twice the slack used, a read waits so long for room. A miss then fails. */
  private static final long MAX_WAIT_NANOS = MILLISECONDS.toNanos(200);

  /** A turn of the hand frees this much more than it must, and passes at most 256 MB. */
  private static final long TURN_BYTES = 256 << 10;

  private static final int TURN_WORDS = 256;
  private static final long GROWTH_BYTES = 16 << 20;

  /** This part of the room is for the blocks that are not favoured, while they are in use. */
  private static final int PASSING_PART = 24;

  /**
   * A period of popularity lasts for one miss in so many absent blocks. A block on the border of
   * favour is then asked for in about one period of four, which tells it from its neighbours
   * soonest.
   */
  private static final int ABSENT_PER_PERIOD_MISS = 8;

  /** And for one in so many of all blocks, since its end costs about 0.1 µs for each of those. */
  private static final int BLOCKS_PER_PERIOD_MISS = 32;

  /** It must be closed exactly once. */
  public interface Hold extends AutoCloseable {
    @Override
    void close();
  }

  private final Pages pages;
  private final long minRoomBytes;
  private final Generations generations = new Generations();
  private final List<OwnedBlocks> sections = new CopyOnWriteArrayList<>();
  private final AtomicLong usedBytes = new AtomicLong();
  private final AtomicLong pinnedBytes = new AtomicLong();
  private final LongAdder misses = new LongAdder();
  private final SpareMemory spare = new SpareMemory(this);
  private volatile long budgetBytes;
  private volatile long usedAtBudget;
  private volatile Runnable onChange = () -> {};
  private volatile Runnable onGrowth = () -> {};

  private final ReentrantLock hand = new ReentrantLock();
  private int handSection;
  private int handWord;

  // Guarded by this object's lock.
  private long periodEndsAtMisses;

  public BlockPool(long budgetBytes) {
    this(budgetBytes, MIN_KEPT_BYTES, new AnonymousPages());
  }

  public BlockPool(long budgetBytes, long minRoomBytes, Pages pages) {
    this.budgetBytes = budgetBytes;
    this.minRoomBytes = minRoomBytes;
    this.pages = pages;
  }

  /** The pool that all of a node's stores share. Its budget follows the node's memory. */
  public static BlockPool ofProcess() {
    return PoolKeeper.OF_PROCESS;
  }

  /** Whoever reads blocks that are not pinned must hold one from before it checks them. */
  public Lease lease() {
    return generations.lease();
  }

  public SpareMemory spare() {
    return spare;
  }

  /**
   * Charges the budget with memory that some work cannot do without, such as a merge's scratch, and
   * waits for as long as it takes to evict so much. The caller must then take the memory at once,
   * since the budget is reckoned from what is resident.
   */
  public Hold hold(long bytes) {
    charge(bytes);
    chargePinned(bytes);
    while (!shrink() && !awaitRoom()) {}
    return () -> {
      chargePinned(-bytes);
      charge(-bytes);
    };
  }

  public long budgetBytes() {
    return budgetBytes;
  }

  public long usedBytes() {
    return usedBytes.get();
  }

  /** What cannot be evicted. */
  public long pinnedBytes() {
    return pinnedBytes.get();
  }

  /** How many reads of files somebody has had to wait for. */
  public long misses() {
    return misses.sum();
  }

  public boolean hasRoomFor(long bytes) {
    return bytes <= targetBytes() - usedBytes.get();
  }

  /** What its budget would leave if every section were whole. It may be negative. */
  public long unwantedBytes() {
    return budgetBytes - usedBytes.get() - lackingBytes();
  }

  /** Whether it is full, or nearly so. */
  boolean isCrowded() {
    return !hasRoomFor(targetBytes() / 8);
  }

  /** Evicts down to the budget, as far as leases allow. Says whether it got there. */
  public synchronized boolean shrink() {
    if (misses() > periodEndsAtMisses) {
      endPeriod();
      favourBest();
    } else if (isOver(1) || !goRound()) {
      favourBest();
    }
    return goRound();
  }

  void setBudget(long bytes) {
    budgetBytes = bytes;
    usedAtBudget = usedBytes();
  }

  /** Names who is told that a section has come or has been retired. It must not block. */
  void onChange(Runnable listener) {
    onChange = listener;
  }

  /** Likewise each time that it has grown by 16 MB, which its budget may no longer allow. */
  void onGrowth(Runnable listener) {
    onGrowth = listener;
  }

  void noteChange() {
    onChange.run();
  }

  Pages pages() {
    return pages;
  }

  /** Those that its hand passes. */
  List<OwnedBlocks> sections() {
    return sections;
  }

  /** What the sections want beyond the room that they have. */
  long lackingBytes() {
    return sections.stream().mapToLong(OwnedBlocks::lackingBytes).sum();
  }

  void charge(long bytes) {
    if (usedBytes.addAndGet(bytes) - usedAtBudget > GROWTH_BYTES) {
      onGrowth.run();
    }
  }

  void chargePinned(long bytes) {
    pinnedBytes.addAndGet(bytes);
  }

  /** Once memory is short, a second copy in the system's cache would only displace sources. */
  Route route() {
    return isCrowded() ? Route.DIRECT : Route.CACHED;
  }

  /** Lets a reader's misses go on, unless that would take the node far over its budget. */
  void admitMisses(int count) {
    misses.add(count);
    if (!awaitRoom()) {
      throw new BlockUnavailableException("the index's memory is all in use");
    }
  }

  /** Waits a while if it is far over its budget, and says whether that has ended. */
  boolean awaitRoom() {
    long deadlineNanos = System.nanoTime() + MAX_WAIT_NANOS;
    while (isOver(2)) {
      if (System.nanoTime() - deadlineNanos > 0) {
        return false;
      }
      makeRoom();
      LockSupport.parkNanos(MILLISECONDS.toNanos(1));
    }
    return true;
  }

  /** Turns the hand if the pool is over its budget, and no other thread is doing so. */
  void makeRoom() {
    if (!hasRoomFor(0) && hand.tryLock()) {
      try {
        turnHand();
      } finally {
        hand.unlock();
      }
    }
  }

  /** Takes the hand once over a whole section, whatever the budget. */
  void sweep(OwnedBlocks section) {
    pass(section, (word, now) -> section.sweep(word, false, now, generations.oldest()));
  }

  /** What it has taken from the system, which is less than it has used while sections fill. */
  long residentBytes() {
    return usedBytes() - sections.stream().mapToLong(OwnedBlocks::reservedBytes).sum();
  }

  private interface WordVisitor {
    void visit(int word, long generation);
  }

  private void pass(OwnedBlocks section, WordVisitor visitor) {
    for (int from = 0; from < section.words(); from += TURN_WORDS) {
      hand.lock();
      try {
        long now = generations.advance();
        for (int word = from; word < Math.min(section.words(), from + TURN_WORDS); word++) {
          visitor.visit(word, now);
        }
      } finally {
        hand.unlock();
      }
    }
  }

  private boolean goRound() {
    hand.lock();
    try {
      for (long left = words(); left > 0 && !hasRoomFor(0); left -= TURN_WORDS) {
        turnHand();
      }
      return hasRoomFor(0);
    } finally {
      hand.unlock();
    }
  }

  private void endPeriod() {
    for (OwnedBlocks each : sections) {
      pass(each, (word, now) -> each.popularity.noteAsked(word, each.table.endPeriod(word, now)));
      each.popularity.endPeriod();
    }
    long bytes =
        Math.max(lackingBytes() / ABSENT_PER_PERIOD_MISS, usedBytes() / BLOCKS_PER_PERIOD_MISS);
    periodEndsAtMisses = misses() + bytes / Section.BLOCK_BYTES;
  }

  private void favourBest() {
    long room = targetBytes() - pinnedBytes() - spare.lentBytes();
    BlockPopularity.favourBest(
        sections.stream().filter(each -> !each.isRetired()).map(each -> each.popularity).toList(),
        (room - Math.max(room / PASSING_PART, Math.min(room / 2, MIN_SLACK_BYTES)))
            / Section.BLOCK_BYTES);
  }

  private long words() {
    return sections.stream().mapToLong(OwnedBlocks::words).sum();
  }

  private long targetBytes() {
    return Math.max(budgetBytes, pinnedBytes.get() + spare.lentBytes() + minRoomBytes);
  }

  /** Whether it has passed its budget by so many times the slack. */
  private boolean isOver(int slacks) {
    long target = Math.max(MIN_ROOM_BYTES + pinnedBytes.get() + spare.lentBytes(), budgetBytes);
    return usedBytes.get() - target > slacks * Math.max(MIN_SLACK_BYTES, target / 64);
  }

  /** It passes no word twice, or a block would have no time to be asked for again. */
  private void turnHand() {
    boolean pressed = isOver(1);
    if (pressed) {
      generations.recallOldest(RECALL_AGE_NANOS);
    }
    long now = generations.advance();
    long oldest = generations.oldest();
    List<OwnedBlocks> all = List.copyOf(sections);
    long words = Math.min(TURN_WORDS, all.stream().mapToLong(OwnedBlocks::words).sum());
    for (int passed = 0; passed < words && !hasRoomFor(TURN_BYTES); passed++) {
      while (handSection >= all.size() || handWord >= all.get(handSection).words()) {
        handSection = (handSection + 1) % all.size();
        handWord = 0;
      }
      all.get(handSection).sweep(handWord++, !pressed, now, oldest);
    }
  }
}
