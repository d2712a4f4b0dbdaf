package quillstone.index.state;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.index.disk.Mask;
import quillstone.index.disk.Segment;

/**
 * A finished merge.
 *
 * @param sources as they were when it started
 * @param newRows for each source, the number in the result of each row that was kept
 * @param result null if no row was kept
 */
public record Merged(
    int shard, List<MaskedSegment> sources, int[][] newRows, @Nullable Segment result) {

  /** A shard's segments with the result in place of the sources, or null if those have gone. */
  @Nullable List<MaskedSegment> applyTo(List<MaskedSegment> segments) {
    var after = new ArrayList<>(segments);
    MaskedSegment merged = result == null ? null : MaskedSegment.of(result, Mask.NONE);
    for (int i = 0; i < sources.size(); i++) {
      MaskedSegment source = sources.get(i);
      int at = after.stream().map(MaskedSegment::segment).toList().indexOf(source.segment());
      if (at < 0) {
        return null;
      }
      MaskedSegment now = after.remove(at);
      int[] numbers = newRows[i];
      if (merged != null) {
        merged =
            merged.alsoHiding(
                now, mask -> mask.since(source.settled()).map(row -> numbers[row]).toArray());
      }
    }
    if (merged != null) {
      after.add(merged);
    }
    return after;
  }
}
