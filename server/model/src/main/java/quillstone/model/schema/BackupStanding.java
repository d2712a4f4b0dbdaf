package quillstone.model.schema;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Which index a backup was taken of, and where that stood among its copies.
 *
 * @param lagging whether another may have had writes that it lacked. Null if the backup's release
 *     did not record it
 * @param names those whose writes it had all the same
 */
public record BackupStanding(
    String cluster, int index, @Nullable Boolean lagging, List<String> names) {
  public boolean mayLag() {
    return !Boolean.FALSE.equals(lagging);
  }

  /** Once the operator has put it in service as it is. */
  public BackupStanding accepted() {
    return new BackupStanding(cluster, index, false, List.of());
  }
}
