package quillstone.records.backup;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import quillstone.control.state.ClusterState;
import quillstone.control.state.Restore;

/**
 * The cluster that a backup or a list of takedowns was read from.
 *
 * @param restoredFrom the cluster whose backup filled it, then the one that filled that, and so on
 */
public record Origin(
    @JsonProperty(value = "cluster_uuid", required = true) String cluster,
    @JsonProperty(value = "restored_from", required = true) List<String> restoredFrom) {
  /**
   * A collection that was not itself restored may still succeed the one that its cluster was
   * restored with.
   */
  public static Origin of(ClusterState state, int collection) {
    Restore own = state.restorationOf(collection).restore();
    Restore restore =
        own != null ? own : state.restorationOf(state.founding().firstShard()).restore();
    return new Origin(uuidOf(state.cluster()), restore == null ? List.of() : restore.ancestors());
  }

  /** A cluster's id, as users see it. */
  public static String uuidOf(long cluster) {
    return HexFormat.of().toHexDigits(cluster);
  }

  /** This cluster, and those that it descends from. */
  public List<String> lineage() {
    return Stream.concat(Stream.of(cluster), restoredFrom.stream()).toList();
  }
}
