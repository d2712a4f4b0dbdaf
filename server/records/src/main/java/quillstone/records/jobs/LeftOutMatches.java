package quillstone.records.jobs;

import java.util.List;
import java.util.function.Supplier;
import quillstone.control.shards.Group;
import quillstone.control.shards.OverrideStanding;
import quillstone.http.ApiException;
import quillstone.model.schema.CollectionEntry;

/**
 * No search sees a copy that an override has left out, and a merge may bring its documents back
 * behind a walk. Each search brings this node's groups up to date, so one of these is made between
 * a job's count and its walk, and asked after that.
 */
final class LeftOutMatches {
  private final Supplier<List<Group>> groups;
  private final CollectionEntry index;
  private final OverrideStanding before;

  LeftOutMatches(Supplier<List<Group>> groups, CollectionEntry index) {
    this.groups = groups;
    this.index = index;
    before = standing();
  }

  /** Throws unless the walk could see every match. */
  void requireNone() {
    OverrideStanding now = standing();
    if (!now.unmerged().isEmpty()) {
      throw failure(
          "an override has left out the copies of [%s] on %s, which may have more matches. Start each of those nodes, or if its disk is lost for good, drain it and run `quillstone override wiped`. Then send this again"
              .formatted(index.name(), now.leftOut()));
    }
    if (!now.equals(before)) {
      throw failure(
          "an override, or a copy that it left out, has changed [%s] during the job, which may have missed matches: send this again"
              .formatted(index.name()));
    }
  }

  private OverrideStanding standing() {
    return OverrideStanding.of(groups.get(), index.shards()::intersects);
  }

  private static ApiException failure(String why) {
    return new ApiException(503, "unavailable_shards_exception", why);
  }
}
