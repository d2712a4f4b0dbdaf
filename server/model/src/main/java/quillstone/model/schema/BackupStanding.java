package quillstone.model.schema;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.model.wire.Added;

/**
 * Which index a backup was taken of, and where that stood among its copies.
 *
 * @param lagging whether another may have had writes that it lacked. Null if the backup's release
 *     did not record it
 * @param names those whose writes it had all the same
 * @param rivals unless empty, the only names whose writes it may have lacked
 */
public record BackupStanding(
    String cluster,
    int index,
    @Nullable Boolean lagging,
    List<String> names,
    @Added(1) List<String> rivals) {
  public boolean mayLag() {
    return !Boolean.FALSE.equals(lagging);
  }

  /** Once the operator has put it in service as it is. */
  public BackupStanding accepted() {
    return new BackupStanding(cluster, index, false, List.of(), List.of());
  }

  /** That of a collection which also gets the documents of one that may lag. */
  public BackupStanding mixedWith(BackupStanding other) {
    BackupStanding kept = Boolean.TRUE.equals(lagging) ? this : other;
    return mayLag() && !rivals.equals(other.rivals)
        ? new BackupStanding(kept.cluster, kept.index, kept.lagging, kept.names, List.of())
        : kept;
  }
}
