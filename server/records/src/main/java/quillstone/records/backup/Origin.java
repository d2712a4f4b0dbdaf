package quillstone.records.backup;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.control.state.ClusterState;
import quillstone.control.state.Restore;
import quillstone.control.state.SigningKey;

/**
 * The cluster that a backup or a list of takedowns was read from.
 *
 * @param restoredFrom the cluster whose backup filled it, then the one that filled that, and so on
 * @param publicKey what it signs with. Null in the files of earlier releases
 */
public record Origin(String cluster, List<String> restoredFrom, @Nullable String publicKey) {
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static Origin fromJson(JsonNode json) {
    return new Origin(
        json.required("cluster_uuid").asText(),
        json.required("restored_from").valueStream().map(JsonNode::asText).toList(),
        json.path("public_key").textValue());
  }

  @JsonValue
  public ObjectNode toJson() {
    ObjectNode json = JsonNodeFactory.instance.objectNode().put("cluster_uuid", cluster);
    restoredFrom.forEach(json.putArray("restored_from")::add);
    return publicKey == null ? json : json.put("public_key", publicKey);
  }

  /**
   * A collection that was not itself restored may still succeed the one that its cluster was
   * restored with.
   */
  public static Origin of(ClusterState state, int collection) {
    Restore own = state.restorationOf(collection).restore();
    Restore restore =
        own != null ? own : state.restorationOf(state.founding().firstShard()).restore();
    SigningKey key = state.signingKey();
    return new Origin(
        uuidOf(state.cluster()),
        restore == null ? List.of() : restore.ancestors(),
        key == null ? null : key.publicText());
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
