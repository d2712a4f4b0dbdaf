package quillstone.replication.log;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.model.freshness.LogPosition;
import quillstone.model.runtime.Disk;
import quillstone.model.runtime.Disk.FileInfo;
import quillstone.model.runtime.Loop;
import quillstone.replication.Retry;

/**
 * Reads the log when a node starts. A segment ends at its first torn or damaged frame. If the next
 * segment does not go on from there, something is lost and the log ends too. A log that has lost
 * its beginning ends before its first frame. To the rest of the system either is just an old disk.
 *
 * <p>Sound frames beyond the end are <em>strays</em>. They vouch for nothing, but may have the last
 * copy of a write, so the index commits their changes before their files go. A read that fails is
 * no damage, and is tried again. A torn frame is cut off, so that it keeps no text of any shard.
 */
public final class LogReader {
  private static final Logger LOG = LoggerFactory.getLogger(LogReader.class);

  /** Takes what the log holds into the index. */
  public interface Replay {
    /** Takes the next few frames of the log, and then the next few strays. */
    void accept(List<Frame> frames, List<Frame> strays, Runnable next);

    /** Makes durable all that it has taken. */
    CompletableFuture<Void> commit();
  }

  /**
   * How the log was found.
   *
   * @param knowledge none if the log ends before its {@link Fence}
   * @param damaged whether more than a torn tail was dropped, so that the index may hold changes
   *     that the log no longer does
   * @param ofEarlierRelease whether a release that could lose a file unnoticed wrote any of it
   * @param unreadable the files that are kept since they could not all be read
   * @param pieces null unless the log ends in or before such a file, which may have more of it
   * @param hasScraps whether any file may have text outside a sound frame, which may be of any
   *     shard
   */
  public record Opened(
      LogWriter writer,
      LogPosition end,
      CopyClaims knowledge,
      boolean damaged,
      boolean ofEarlierRelease,
      List<FileInfo> unreadable,
      @Nullable Pieces pieces,
      boolean hasScraps) {}

  private final Loop loop;
  private final Disk disk;
  private final Replay replay;
  private final Consumer<Opened> onOpened;
  private final ArrayDeque<FileInfo> unread = new ArrayDeque<>();
  private final List<FileInfo> kept = new ArrayList<>();
  private final Pieces pieces = new Pieces();
  private List<FileInfo> unreadable = List.of();
  private LogPosition end = LogPosition.START;
  private LogPosition fence = LogPosition.START;
  private CopyClaims knowledge = CopyClaims.NONE;

  /** Null until the first frame, in a log of a release that did not record it. */
  private @Nullable LogPosition beginning;

  /** The segments that lie wholly beyond the end. Once there is one, so do all that follow. */
  private final ArrayDeque<FileInfo> dropped = new ArrayDeque<>();

  private boolean broken;
  private boolean segmentIsDamaged;
  private boolean segmentHasFrame;
  private boolean anyStray;
  private boolean anyFrame;
  private boolean anyScrap;
  private boolean damaged;
  private boolean anyUnsealed;
  private long lastNumber;

  /** The numbers of the segment in which the log ends, and of the last unreadable one, or -1. */
  private long endNumber = -1;

  private long unreadableNumber = -1;

  private LogReader(Loop loop, Disk disk, Replay replay, Consumer<Opened> onOpened) {
    this.loop = loop;
    this.disk = disk;
    this.replay = replay;
    this.onOpened = onOpened;
  }

  public static void open(Loop loop, Disk disk, Replay replay, Consumer<Opened> onOpened) {
    var reader = new LogReader(loop, disk, replay, onOpened);
    Retry.untilAnswered(loop, "listing the log", disk::list, reader::start);
  }

  private void start(List<FileInfo> files) {
    fence = NamedPosition.FENCE.among(files).orElse(LogPosition.START);
    beginning = NamedPosition.BEGINNING.among(files).orElse(null);
    unreadable = files.stream().filter(file -> file.name().endsWith(Disk.UNREADABLE)).toList();
    unreadableNumber =
        unreadable.stream()
            .map(FileInfo::name)
            .filter(LogFormat::isKeptSegment)
            .mapToLong(LogFormat::segmentNumber)
            .max()
            .orElse(-1);
    pieces.require(fence);
    pieces.add(LogPosition.START, beginning == null ? LogPosition.START : beginning);
    files.stream().filter(file -> LogFormat.isSegment(file.name())).forEach(unread::add);
    if (unread.isEmpty()) {
      nextSegment();
      return;
    }
    String last = unread.getLast().name();
    lastNumber = LogFormat.segmentNumber(last);
    // A killed process leaves bytes that can be read but are not yet durable.
    Retry.untilDone(loop, "syncing the log", () -> disk.sync(last), this::nextSegment);
  }

  private void nextSegment() {
    segmentIsDamaged = false;
    segmentHasFrame = false;
    if (!unread.isEmpty()) {
      var scan = new SegmentScan();
      scan.start(() -> scan.cutTornFrame(this::segmentEnded));
    } else if (anyStray) {
      Retry.untilDone(loop, "saving what is left of the log", replay::commit, this::dropTheRest);
    } else {
      dropTheRest();
    }
  }

  private final class SegmentScan extends FrameScan {
    private final String name = unread.getFirst().name();
    private List<Frame> frames = new ArrayList<>();
    private List<Frame> strays = new ArrayList<>();
    private long tornOffset = -1;

    @Override
    protected void read(long offset, int length, Consumer<byte[]> then) {
      frames = new ArrayList<>();
      strays = new ArrayList<>();
      Retry.untilAnswered(loop, "reading " + name, () -> disk.read(name, offset, length), then);
    }

    @Override
    protected void found(Frame frame, boolean sealed) {
      pieces.add(name, frame, sealed);
      if (broken || segmentIsDamaged) {
        strays.add(frame);
      } else if (goesOn(frame, sealed)) {
        anyUnsealed |= !sealed;
        endNumber = LogFormat.segmentNumber(name);
        frames.add(adopt(frame));
      } else {
        LOG.warn("the log has lost what came before {}", name);
        broken = true;
        strays.add(frame);
      }
    }

    @Override
    protected void damagedAt(long offset) {
      noteDamage(offset);
    }

    @Override
    protected void tornAt(long offset) {
      tornOffset = offset;
    }

    @Override
    protected void scrap() {
      anyScrap = true;
    }

    /** Damage must stay, or a later start would not know that the log has lost something. */
    void cutTornFrame(Runnable then) {
      if (tornOffset < 0) {
        then.run();
        return;
      }
      loop.when(
          disk.truncate(name, tornOffset),
          _ -> then.run(),
          _ -> {
            scrap();
            then.run();
          });
    }

    @Override
    protected void pause(Runnable resume) {
      anyStray |= !strays.isEmpty();
      replay.accept(frames, strays, resume);
    }
  }

  private boolean goesOn(Frame frame, boolean sealed) {
    if (anyFrame) {
      return frame.previous().equals(end);
    }
    if (beginning == null) {
      // A release that seals its frames records the beginning first, so that record is lost.
      return !sealed || frame.previous().equals(LogPosition.START);
    }
    return !beginning.isBefore(frame.previous());
  }

  private void noteDamage(long at) {
    if (!segmentIsDamaged) {
      LOG.warn("{} fails its checksum at byte {}", unread.getFirst().name(), at);
      segmentIsDamaged = true;
      damaged = true;
      // With nothing read before it, no later frame could show what was lost here.
      broken |= !anyFrame;
    }
  }

  private Frame adopt(Frame frame) {
    // The log goes on from before any damage, so an earlier start has made up for that.
    damaged = false;
    anyFrame = true;
    segmentHasFrame = true;
    beginning = beginning == null ? frame.previous() : beginning;
    end = frame.position();
    if (frame.knowledge() != null) {
      knowledge = frame.knowledge();
    }
    return frame;
  }

  private void segmentEnded() {
    if (broken) {
      damaged = true;
      dropped.add(unread.removeFirst());
    } else {
      // One without a frame is deleted first. At the head of the log it would look like a loss.
      kept.add(segmentHasFrame ? kept.size() : 0, unread.removeFirst());
    }
    nextSegment();
  }

  /** Goes from the last segment back, so that the break is still there to find after a crash. */
  private void dropTheRest() {
    if (dropped.isEmpty()) {
      recordBeginning();
      return;
    }
    String name = dropped.removeLast().name();
    LOG.warn("dropping {}, whose sound changes are in the index; peers will add the rest", name);
    Retry.untilDone(loop, "deleting " + name, () -> disk.delete(name), this::dropTheRest);
  }

  /** Even one that was found may not be durable, if the last process was killed. */
  private void recordBeginning() {
    LogPosition position = beginning == null ? LogPosition.START : beginning;
    Retry.untilDone(
        loop,
        "recording where the log begins",
        () -> NamedPosition.BEGINNING.moveTo(disk, position),
        this::finish);
  }

  private void finish() {
    var writer = new LogWriter(loop, disk, kept, Math.max(lastNumber, unreadableNumber) + 1);
    boolean outdated = end.isBefore(fence);
    onOpened.accept(
        new Opened(
            writer,
            end,
            outdated ? CopyClaims.NONE : knowledge,
            damaged || outdated,
            anyUnsealed,
            unreadable,
            unreadableNumber >= Math.max(0, endNumber) ? pieces : null,
            anyScrap || !unreadable.isEmpty()));
  }
}
