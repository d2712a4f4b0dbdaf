package quillstone.index.state;

import java.util.function.Function;
import quillstone.index.disk.Mask;
import quillstone.index.disk.Segment;

/**
 * A segment, and which of its rows are superseded. Each mask includes the one before it.
 *
 * <p>Invariant: commits and merges go by {@code settled} alone. A row that only a recent change
 * supersedes must stay on disk, because a crash can lose that change, and with it the id would lose
 * a version that was acknowledged long ago.
 *
 * @param settled superseded by a row of another segment
 * @param frozen what {@code settled} will be once the frozen changes are folded
 * @param current superseded by anything: what searches and reads go by
 */
public record MaskedSegment(Segment segment, Mask settled, Mask frozen, Mask current) {
  public static MaskedSegment of(Segment segment, Mask superseded) {
    return new MaskedSegment(segment, superseded, superseded, superseded);
  }

  /** How many rows a merge would keep. */
  public int keptRows() {
    return segment.rows().size() - settled.count();
  }

  /** About how much a merge would write for them. */
  public long keptBytes() {
    return segment.bytes() / segment.rows().size() * keptRows();
  }

  MaskedSegment hiding(int... rows) {
    return new MaskedSegment(segment, settled, frozen, current.with(rows));
  }

  MaskedSegment afterFreeze() {
    return new MaskedSegment(segment, settled, current, current);
  }

  MaskedSegment afterFold() {
    return new MaskedSegment(segment, frozen, frozen, current);
  }

  /** Also hides, in each mask, the counterparts of what another segment hides in the same mask. */
  MaskedSegment alsoHiding(MaskedSegment other, Function<Mask, int[]> counterparts) {
    return new MaskedSegment(
        segment,
        settled.with(counterparts.apply(other.settled)),
        frozen.with(counterparts.apply(other.frozen)),
        current.with(counterparts.apply(other.current)));
  }
}
