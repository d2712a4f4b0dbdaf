package quillstone.replication.log;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.model.freshness.LogPosition;
import quillstone.model.runtime.Disk;
import quillstone.model.runtime.Disk.FileInfo;
import quillstone.model.runtime.Loop;
import quillstone.replication.Retry;
import quillstone.replication.log.LogFormat.Damaged;
import quillstone.replication.log.LogFormat.Partial;
import quillstone.replication.log.LogFormat.Whole;

/**
 * Reads the log when a node starts. A segment ends at its first torn or damaged frame. If the next
 * segment does not go on from there, something is lost and the log ends too. To the rest of the
 * system that is just an old disk.
 */
public final class LogReader {
  private static final Logger LOG = LoggerFactory.getLogger(LogReader.class);
  private static final int CHUNK_BYTES = 4 << 20;

  /** Takes the log's frames in order, a few at a time. */
  public interface Replay {
    void accept(List<Frame> frames, Runnable next);
  }

  /**
   * How the log was found.
   *
   * @param knowledge none if the log ends before its {@link Fence}
   * @param damaged whether more than a torn tail was dropped, so that the index may hold changes
   *     that the log no longer does
   */
  public record Opened(LogWriter writer, LogPosition end, Knowledge knowledge, boolean damaged) {}

  private final Loop loop;
  private final Disk disk;
  private final Replay replay;
  private final Consumer<Opened> onOpened;
  private final ArrayDeque<FileInfo> unread = new ArrayDeque<>();
  private final List<FileInfo> kept = new ArrayList<>();
  private LogPosition end = LogPosition.START;
  private LogPosition fence = LogPosition.START;
  private Knowledge knowledge = Knowledge.NONE;
  private boolean anyFrame;
  private boolean damaged;
  private long lastNumber;

  private LogReader(Loop loop, Disk disk, Replay replay, Consumer<Opened> onOpened) {
    this.loop = loop;
    this.disk = disk;
    this.replay = replay;
    this.onOpened = onOpened;
  }

  public static void open(Loop loop, Disk disk, Replay replay, Consumer<Opened> onOpened) {
    var reader = new LogReader(loop, disk, replay, onOpened);
    reader.must(disk.list(), reader::start);
  }

  private void start(List<FileInfo> files) {
    fence = Fence.among(files);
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
    if (unread.isEmpty()) {
      var writer = new LogWriter(loop, disk, kept, lastNumber + 1);
      boolean outdated = end.isBefore(fence);
      onOpened.accept(
          new Opened(writer, end, outdated ? Knowledge.NONE : knowledge, damaged || outdated));
    } else {
      read(0, CHUNK_BYTES);
    }
  }

  private void read(long offset, int length) {
    must(
        disk.read(unread.getFirst().name(), offset, length),
        bytes -> parse(offset, bytes, bytes.length < length));
  }

  private void parse(long offset, byte[] chunk, boolean lastChunk) {
    var bytes = ByteBuffer.wrap(chunk);
    var frames = new ArrayList<Frame>();
    Runnable next = null;
    while (next == null) {
      long at = offset + bytes.position();
      switch (LogFormat.parse(bytes)) {
        case Whole(Frame frame) when anyFrame && !frame.previous().equals(end) ->
            next = this::dropTheRest;
        case Whole(Frame frame) -> frames.add(adopt(frame));
        case Partial(int neededBytes) when !lastChunk ->
            next = () -> read(at, Math.max(neededBytes, CHUNK_BYTES));
        case Partial _ -> next = () -> segmentEnded(at);
        case Damaged _ -> {
          LOG.warn("{} fails its checksum at byte {}", unread.getFirst().name(), at);
          damaged = true;
          // With nothing read before it, no later frame could show what was lost here.
          next = anyFrame ? () -> segmentEnded(at) : this::dropTheRest;
        }
      }
    }
    replay.accept(frames, next);
  }

  private Frame adopt(Frame frame) {
    // The log goes on from before any damage, so an earlier start has made up for that.
    damaged = false;
    anyFrame = true;
    end = frame.position();
    if (frame.knowledge() != null) {
      knowledge = frame.knowledge();
    }
    return frame;
  }

  private void segmentEnded(long soundBytes) {
    // One without a frame is deleted first. At the head of the log it would look like a loss.
    kept.add(soundBytes == 0 ? 0 : kept.size(), unread.removeFirst());
    nextSegment();
  }

  /** Goes from the last segment back, so that the break is still there to find after a crash. */
  private void dropTheRest() {
    damaged = true;
    if (unread.isEmpty()) {
      nextSegment();
      return;
    }
    String name = unread.removeLast().name();
    LOG.warn("dropping {}, as the log before it is damaged; peers will make up for it", name);
    Retry.untilDone(loop, "deleting " + name, () -> disk.delete(name), this::dropTheRest);
  }

  private <T> void must(CompletableFuture<T> read, Consumer<T> then) {
    loop.when(
        read,
        then,
        failure -> {
          throw new IllegalStateException("cannot read the log: " + failure.getMessage(), failure);
        });
  }
}
