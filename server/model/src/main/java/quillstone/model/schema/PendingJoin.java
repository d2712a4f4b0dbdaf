package quillstone.model.schema;

import java.util.List;

/**
 * A join that a request implies, from before its check until it is settled or given up. See
 * journal/pending-joins.md.
 *
 * @param token tells it from any other
 * @param sides the ids of the members that each lineage had
 * @param view in which its coordinator last said that it goes on
 */
public record PendingJoin(long token, List<List<Integer>> sides, long view) {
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
