package quillstone.model.schema;

import java.util.Collections;
import java.util.List;
import quillstone.model.wire.Added;

/**
 * A join that a request implies, from before its check until it is settled or given up. See
 * journal/pending-joins.md.
 *
 * <p>A <i>hold</i> has one side. It stands for takedowns that a restore of an earlier release
 * brings to that lineage.
 *
 * <p>A <i>parting</i> has one side and holds no id. An alias is about to leave those collections,
 * which it may only while they have no takedown.
 *
 * @param token tells it from any other
 * @param sides the ids of the members that each lineage had
 * @param view in which its coordinator last said that it goes on
 * @param held the sorted digests of a hold's ids
 */
public record PendingJoin(
    long token, List<List<Integer>> sides, long view, @Added(1) List<Integer> held) {
  public boolean isHold() {
    return !held.isEmpty();
  }

  public boolean isParting() {
    return sides.size() == 1 && !isHold();
  }

  public boolean holds(int digest) {
    return Collections.binarySearch(held, digest) >= 0;
  }

  public List<Integer> ids() {
    return sides.stream().flatMap(List::stream).toList();
  }

  /** The collections whose takedowns it would bring to this one. */
  public List<Integer> facing(int id) {
    return ids().contains(id)
        ? sides.stream().filter(side -> !side.contains(id)).flatMap(List::stream).toList()
        : List.of();
  }
}
