package quillstone.control.state;

import org.jspecify.annotations.Nullable;

/**
 * Which index a backup was taken of, and where that stood among its copies.
 *
 * @param lagging see {@link RestoredCopies#lags}. Null if the backup's release did not record it
 */
public record BackupStanding(String cluster, int index, @Nullable Boolean lagging) {
  boolean isOfSameIndexAs(BackupStanding other) {
    return cluster.equals(other.cluster) && index == other.index;
  }

  BackupStanding inService() {
    return new BackupStanding(cluster, index, false);
  }
}
