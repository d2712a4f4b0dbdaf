package quillstone.replication.storage;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.runtime.Disk;
import quillstone.model.runtime.Disk.Space;
import quillstone.model.runtime.Loop;
import quillstone.model.store.ShardStore;
import quillstone.replication.log.LogWriter;

/**
 * Keeps puts out of the disk's reserve, which is for deletes, takedowns, erasure and catching up.
 * What is in the log must be written again, as segments, before the log can go. That room counts as
 * taken. It also stops puts before the index outgrows the memory.
 */
public final class Watermark {
  private static final Logger LOG = LoggerFactory.getLogger(Watermark.class);

  /** The room that a fold may need for each byte of the log, with its scratch files. */
  private static final int FOLD_BYTES_PER_LOG_BYTE = 2;

  /** A fold writes a file for each shard, and a file of one document takes about this much. */
  private static final long FOLD_BYTES_PER_SHARD = 8 << 10;

  /** A log shorter than this part of the reserve is worth neither a measurement nor a trim. */
  private static final int SMALL_PART = 8;

  /** A fold is slower than the log, which may grow by so many times its size before it is cut. */
  private static final int GROWTH_IN_A_TRIM = 3;

  /**
   * The shares of the room for erasure that are left by puts under way, and by catching up. Half of
   * it is one copy of the largest segment. Catching up goes further, so that a put which only some
   * replicas had room for can still reach the others.
   */
  private static final double LEFT_BY_PUTS = 3.0 / 4;

  private static final double LEFT_BY_CATCHING_UP = 5.0 / 8;

  /** The share of the room it has had that a recovery leaves when it may take a little. */
  private static final double LEFT_BY_RECOVERY = 7.0 / 8;

  /** The {@link ShardStore#memoryFill} up to which puts that were let in elsewhere are taken. */
  private static final double MAX_MEMORY_FILL = 9.0 / 8;

  /** How much of the room for erasure may go to what is copied from a peer. */
  public enum Allowance {
    /** None, nor any of the reserve. A move can wait, and would take it all. */
    ABOVE_RESERVE,
    /** None that an erasure must have. */
    NONE,
    /** Enough to make up a short absence. */
    LITTLE,
    ALL
  }

  private record Measured(Space space, long logBytes, long erasureBytes, double memoryFill) {
    /** On a disk with large segments, an erasure needs more than the usual reserve. */
    long reserveBytes() {
      return Math.max(space.reserveBytes(), space.floorBytes() + erasureBytes);
    }
  }

  private final Loop loop;
  private final Disk disk;
  private final ShardStore store;
  private final LogWriter log;
  private final Holdings holdings;
  private final Intake intake;
  private final Trimmer trimmer;
  private @Nullable Measured measured;

  /** The most that has been free above the floor since the start. */
  private long mostRoomBytes;

  private boolean measuring;
  private boolean trimming;

  public Watermark(
      Loop loop,
      Disk disk,
      ShardStore store,
      LogWriter log,
      Holdings holdings,
      Intake intake,
      Trimmer trimmer) {
    this.loop = loop;
    this.disk = disk;
    this.store = store;
    this.log = log;
    this.holdings = holdings;
    this.intake = intake;
    this.trimmer = trimmer;
  }

  /** Whether new puts are to be refused. */
  public boolean isReached() {
    return isDiskFull() || isMemoryFull();
  }

  public boolean isDiskFull() {
    return measured != null && roomAfter(0, measured) < measured.reserveBytes();
  }

  public boolean isMemoryFull() {
    return measured != null && measured.memoryFill >= 1;
  }

  /**
   * Whether the changes may be stored. Puts that were let in elsewhere, or earlier, may run into
   * the reserve, but not into the last of it, nor into what an erasure must have.
   */
  public boolean admits(List<Change> changes) {
    return measured == null
        || admits(putBytesOf(changes), measured, leftBytes(LEFT_BY_PUTS, measured));
  }

  /** Likewise for what a peer has. */
  public boolean admitsFromPeer(long putBytes, Allowance allowance) {
    return measured == null || admits(putBytes, measured, leftBytes(allowance, measured));
  }

  /** How much the index may yet grow by what peers have. It may be negative. */
  public long roomBytes(Allowance allowance) {
    return roomBytes(allowance, 0);
  }

  /** Likewise, if erasure will then need at least so much. */
  public long roomBytes(Allowance allowance, long erasureBytes) {
    if (measured == null) {
      return Long.MAX_VALUE;
    }
    var then =
        new Measured(
            measured.space,
            measured.logBytes,
            Math.max(measured.erasureBytes, erasureBytes),
            measured.memoryFill);
    return roomAfter(0, then) - leftBytes(allowance, then);
  }

  private long leftBytes(Allowance allowance, Measured last) {
    if (last.memoryFill >= (allowance == Allowance.ABOVE_RESERVE ? 1 : MAX_MEMORY_FILL)) {
      return last.space.totalBytes();
    }
    long floorBytes = last.space.floorBytes();
    return switch (allowance) {
      case ABOVE_RESERVE -> last.reserveBytes();
      case NONE -> leftBytes(LEFT_BY_CATCHING_UP, last);
      case LITTLE ->
          Math.min(
              leftBytes(LEFT_BY_CATCHING_UP, last),
              floorBytes + (long) (LEFT_BY_RECOVERY * mostRoomBytes));
      case ALL -> floorBytes;
    };
  }

  private static long leftBytes(double erasureShare, Measured last) {
    return last.space.floorBytes() + (long) (erasureShare * last.erasureBytes);
  }

  public static long putBytesOf(List<Change> changes) {
    long bytes = 0;
    for (Change change : changes) {
      bytes += change.action() == Action.PUT ? change.body().length : 0;
    }
    return bytes;
  }

  private boolean admits(long bytes, Measured last, long leftBytes) {
    boolean fits =
        bytes == 0 || (roomAfter(bytes, last) >= leftBytes && last.memoryFill < MAX_MEMORY_FILL);
    if (!fits || Math.abs(log.bytes() - last.logBytes) > last.space.reserveBytes() / SMALL_PART) {
      measure();
    }
    return fits;
  }

  public void measure() {
    if (measuring) {
      return;
    }
    measuring = true;
    long logBytes = log.bytes();
    loop.when(
        disk.space(),
        space -> {
          measuring = false;
          measured = new Measured(space, logBytes, store.erasureBytes(), store.memoryFill());
          mostRoomBytes = Math.max(mostRoomBytes, space.freeBytes() - space.floorBytes());
          trimIfTight(measured);
        },
        failure -> {
          measuring = false;
          LOG.warn("cannot tell how full the disk is: {}", failure.toString());
        });
  }

  /** What would be free at the end of a checkpoint, if so many more bytes were taken in first. */
  private long roomAfter(long bytes, Measured last) {
    // A log that has shrunk since then gave way to segments, which were not measured.
    long logBytes = Math.max(log.bytes(), last.logBytes) + intake.heldBytes() + bytes;
    long foldBytes =
        FOLD_BYTES_PER_LOG_BYTE * logBytes + FOLD_BYTES_PER_SHARD * holdings.held().size();
    return last.space.freeBytes() - (logBytes - last.logBytes) - foldBytes;
  }

  /** Trims while the log has room to go on growing, so that puts are not refused for its sake. */
  private void trimIfTight(Measured last) {
    if (!trimming
        && log.bytes() > last.space.reserveBytes() / SMALL_PART
        && roomAfter(GROWTH_IN_A_TRIM * log.bytes(), last) < last.reserveBytes()) {
      trimming = true;
      trimmer.trimNow(
          () -> {
            trimming = false;
            measure();
          });
    }
  }
}
