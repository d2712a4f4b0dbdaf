package quillstone.control.shards;

import java.util.List;
import java.util.function.Predicate;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;

/**
 * How some shards stand with overrides. While it stays the same and has nothing unmerged, no write
 * of theirs is lost or comes back.
 *
 * @param epoch the view of the latest
 * @param unmerged the groups that have copies left out
 * @param lastMerge see {@link Group#lastMerge}. A disk that is put back begins no epoch
 */
public record OverrideStanding(long epoch, List<Group> unmerged, long lastMerge) {
  public static final OverrideStanding NONE = new OverrideStanding(0, List.of(), 0);

  /** Of the groups whose shards pass the test. */
  public static OverrideStanding of(List<Group> groups, Predicate<ShardSet> concerned) {
    List<Group> own =
        groups.stream()
            .filter(
                group -> group.epoch() > 0 || group.lastMerge() > 0 || !group.leftOut().isEmpty())
            .filter(group -> concerned.test(group.shards()))
            .toList();
    return new OverrideStanding(
        own.stream().mapToLong(Group::epoch).max().orElse(0),
        own.stream().filter(group -> !group.leftOut().isEmpty()).toList(),
        own.stream().mapToLong(Group::lastMerge).max().orElse(0));
  }

  /** In order of name. */
  public List<NodeId> leftOut() {
    return unmerged.stream()
        .flatMap(group -> group.leftOut().stream())
        .distinct()
        .sorted()
        .toList();
  }
}
