package quillstone.replication.log;

import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import quillstone.model.freshness.LogPosition;
import quillstone.model.runtime.Disk;
import quillstone.model.runtime.Disk.FileInfo;
import quillstone.model.runtime.Loop;
import quillstone.replication.Retry;

/** Appends frames to the log, one at a time. Each start of the node begins a new segment. */
public final class LogWriter {
  private final Loop loop;
  private final Disk disk;
  private final ArrayDeque<FileInfo> sealed;
  private long number;
  private String name;
  private long durableBytes;
  private boolean suspect;

  /** The position that the current segment goes on from. */
  private LogPosition beginning = LogPosition.START;

  LogWriter(Loop loop, Disk disk, List<FileInfo> sealed, long number) {
    this.loop = loop;
    this.disk = disk;
    this.sealed = new ArrayDeque<>(sealed);
    this.number = number;
    this.name = LogFormat.segmentName(number);
  }

  /** Makes the frame durable, however many tries that takes. */
  public void write(Frame frame, Runnable onDurable) {
    if (atSegmentStart()) {
      beginning = frame.previous();
    }
    byte[] bytes = LogFormat.encode(frame);
    Retry.untilDone(
        loop,
        "writing the log",
        () -> attempt(bytes),
        () -> {
          suspect = false;
          durableBytes += bytes.length;
          onDurable.run();
        });
  }

  /** Whether the next frame is the first of its segment. */
  public boolean atSegmentStart() {
    return durableBytes == 0;
  }

  /** Sends later frames to a new segment. Call it between writes. */
  public void roll() {
    if (!atSegmentStart()) {
      sealed.add(new FileInfo(name, durableBytes));
      name = LogFormat.segmentName(++number);
      durableBytes = 0;
    }
  }

  /** The size of the whole log. */
  public long bytes() {
    return durableBytes + sealed.stream().mapToLong(FileInfo::bytes).sum();
  }

  /**
   * Deletes all but the current segment, which must have a frame. The index must have committed
   * what they hold.
   */
  public void deleteSealed(Runnable then) {
    LogPosition position = beginning;
    Retry.untilDone(
        loop,
        "recording where the log begins",
        () -> NamedPosition.BEGINNING.moveTo(disk, position),
        () -> deleteOldestFirst(then));
  }

  /** So that what is left has no hole. */
  private void deleteOldestFirst(Runnable then) {
    if (sealed.isEmpty()) {
      then.run();
      return;
    }
    String oldest = sealed.getFirst().name();
    Retry.untilDone(
        loop,
        "deleting " + oldest,
        () -> disk.delete(oldest),
        () -> {
          sealed.removeFirst();
          deleteOldestFirst(then);
        });
  }

  /**
   * After a failed write or sync nothing past the last good sync can be believed, and a second sync
   * may succeed without having written it. So that part is cut off and written afresh.
   */
  private CompletableFuture<Void> attempt(byte[] bytes) {
    String segment = name;
    CompletableFuture<Void> clean = CompletableFuture.completedFuture(null);
    if (suspect) {
      clean = atSegmentStart() ? disk.delete(segment) : disk.truncate(segment, durableBytes);
    }
    suspect = true;
    return clean.thenCompose(_ -> disk.append(segment, bytes)).thenCompose(_ -> disk.sync(segment));
  }
}
