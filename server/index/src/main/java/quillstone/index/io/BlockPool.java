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
 * evicted. Beyond it, whoever has read a block turns a clock's hand, which frees the blocks that
 * are asked for least. Thread-safe.
 *
 * <p>Invariant: a block is freed only after every {@link Lease} under which it was checked has
 * ended. A block that was freed under a reader would read as zeros, in silence.
 */
public final class BlockPool {
  /** What is left for blocks that come and go, however many are pinned. */
  private static final long MIN_ROOM_BYTES = 32 << 20;

  /** Old leases may keep it this far over its budget, or a 32nd, until they are recalled. */
  private static final long MIN_SLACK_BYTES = 8 << 20;

  /** An ordinary search ends by itself sooner. */
  private static final long RECALL_AGE_NANOS = MILLISECONDS.toNanos(50);

  /** With twice the slack used, a read waits so long for room. A miss then fails. */
  private static final long MAX_WAIT_NANOS = MILLISECONDS.toNanos(200);

  /** A turn of the hand frees this much more than it must, and passes at most 256 MB. */
  private static final long TURN_BYTES = 256 << 10;

  private static final int TURN_WORDS = 256;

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
  private volatile Runnable onChange = () -> {};

  private final ReentrantLock hand = new ReentrantLock();
  private int handSection;
  private int handWord;

  public BlockPool(long budgetBytes) {
    this(budgetBytes, MIN_ROOM_BYTES, new AnonymousPages());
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

  /** Charges the budget with memory that some work cannot do without, such as a merge's scratch. */
  public Hold hold(long bytes) {
    charge(bytes);
    chargePinned(bytes);
    var _ = awaitRoom();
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

  /** Whether what is pinned takes more than the whole budget, and more than a trifle. */
  public boolean isOverfull() {
    return pinnedBytes.get() > Math.max(budgetBytes, MIN_ROOM_BYTES);
  }

  /** Whether it is full, or nearly so. */
  public boolean isCrowded() {
    return !hasRoomFor(targetBytes() / 8);
  }

  /** Evicts down to the budget, as far as leases allow. Says whether it got there. */
  public boolean shrink() {
    hand.lock();
    try {
      long words = sections.stream().mapToLong(OwnedBlocks::words).sum();
      for (long passed = 0; passed < words && !hasRoomFor(0); passed += TURN_WORDS) {
        turnHand();
      }
      return hasRoomFor(0);
    } finally {
      hand.unlock();
    }
  }

  void setBudget(long bytes) {
    budgetBytes = bytes;
  }

  /** Names who is told that a section has come or has been retired. It must not block. */
  void onChange(Runnable listener) {
    onChange = listener;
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
    usedBytes.addAndGet(bytes);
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
    for (int from = 0; from < section.words(); from += TURN_WORDS) {
      hand.lock();
      try {
        long now = generations.advance();
        for (int word = from; word < Math.min(section.words(), from + TURN_WORDS); word++) {
          section.sweep(word, now, generations.oldest());
        }
      } finally {
        hand.unlock();
      }
    }
  }

  private long targetBytes() {
    return Math.max(budgetBytes, pinnedBytes.get() + spare.lentBytes() + minRoomBytes);
  }

  /** Whether it has passed its budget by so many times the slack. */
  private boolean isOver(int slacks) {
    long target = Math.max(MIN_ROOM_BYTES + pinnedBytes.get() + spare.lentBytes(), budgetBytes);
    return usedBytes.get() - target > slacks * Math.max(MIN_SLACK_BYTES, target / 32);
  }

  /** It passes no word twice, or a block would have no time to be asked for again. */
  private void turnHand() {
    if (isOver(1)) {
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
      all.get(handSection).sweep(handWord++, now, oldest);
    }
  }
}
