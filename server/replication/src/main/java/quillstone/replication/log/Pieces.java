package quillstone.replication.log;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.LogPosition;
import quillstone.model.wire.Added;

/**
 * The sound frames of a log that could not all be read. If later readings fill every gap, it is
 * known to have been whole, and says what it would have said at the start.
 */
public final class Pieces {
  /** Frames that follow each other without a gap. */
  public record Run(LogPosition after, LogPosition end) {}

  /**
   * The knowledge in the last frame that had any, and where that lay.
   *
   * @param cursors those of the lost copies too
   */
  public record Latest(
      long segment, LogPosition position, Cursors cursors, ShardSet recovered, ShardSet lost) {}

  /**
   * What has been found so far, to be stored.
   *
   * @param earlierLog as the latest knowledge has it, whose file need not be among those kept
   */
  public record Found(
      List<Run> runs, Latest latest, @Added(1) CopyClaims.@Nullable Unread earlierLog) {}

  private final List<Run> runs = new ArrayList<>();
  private Latest latest =
      new Latest(0, LogPosition.START, Cursors.NONE, ShardSet.EMPTY, ShardSet.EMPTY);

  private CopyClaims.@Nullable Unread earlierLog;

  Pieces() {}

  public Pieces(Found found) {
    runs.addAll(found.runs);
    latest = found.latest;
    earlierLog = found.earlierLog;
  }

  /** A frame of an earlier release counts as a gap, since its log could lose a file unnoticed. */
  public void add(String file, Frame frame, boolean sealed) {
    add(sealed ? frame.previous() : frame.position(), frame.position());
    long segment = LogFormat.segmentNumber(file);
    CopyClaims known = frame.knowledge();
    if (known != null && segment >= latest.segment && !frame.position().isBefore(latest.position)) {
      earlierLog = known.losses().unread();
      Cursors cursors = known.cursors().merged(known.losses().cursors());
      latest =
          new Latest(
              segment, frame.position(), cursors, known.recovered(), known.losses().shards());
    }
  }

  /** Notes that the log must reach the position. */
  public void require(LogPosition position) {
    add(position, position);
  }

  /** Notes that nothing is missing between the two. */
  void add(LogPosition after, LogPosition end) {
    boolean goesOn = !runs.isEmpty() && runs.getLast().end.equals(after);
    runs.add(new Run(goesOn ? runs.removeLast().after : after, end));
  }

  public Found found() {
    return new Found(List.copyOf(runs), latest, earlierLog);
  }

  public boolean isWhole() {
    LogPosition reached = LogPosition.START;
    for (Run run : runs.stream().sorted(Comparator.comparing(Run::after)).toList()) {
      if (reached.isBefore(run.after)) {
        return false;
      }
      reached = reached.max(run.end);
    }
    return true;
  }

  /** The shards that the whole log remembers as {@linkplain CopyClaims.Lost lost}. */
  public ShardSet lost() {
    return latest.lost;
  }

  /** The log before this one that it was still waiting to read, if any. */
  public CopyClaims.@Nullable Unread earlierLog() {
    return earlierLog;
  }

  /** What the whole log vouches for. */
  public Cursors vouched(NodeId self) {
    LogPosition end = runs.stream().map(Run::end).reduce(LogPosition.START, LogPosition::max);
    return latest.cursors.raised(self, latest.recovered, end);
  }
}
