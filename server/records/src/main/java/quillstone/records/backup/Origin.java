package quillstone.records.backup;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.api.index.IndexNames;
import quillstone.control.shards.Group;
import quillstone.control.shards.Groups;
import quillstone.control.shards.OverrideStanding;
import quillstone.control.state.ClusterState;
import quillstone.control.state.LineageIdentities;
import quillstone.control.state.Restore;
import quillstone.control.state.SigningKey;
import quillstone.model.cluster.ClusterIds;
import quillstone.model.cluster.NodeId;
import quillstone.model.schema.Branch;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.LineageIdentity;

/**
 * The cluster that a backup or a list of takedowns was read from.
 *
 * @param restoredFrom the cluster whose backup filled it, then the one that filled that, and so on
 * @param publicKey what it signs with. Null in the files of earlier releases
 * @param lineage that of the index. Empty in those files, and in a single receipt
 * @param lagging see {@link quillstone.control.state.BackupLag#lags}. Null in those files, and in
 *     all but a backup
 * @param names those whose writes the index had. Empty if that is null
 * @param rivals unless empty, the only names whose writes it may have lacked
 * @param leftOut the nodes whose copies an override had left out while any of it was read, so that
 *     it may lack their acknowledged writes and takedowns. In order of name
 * @param sharing the marks of the lineage that shared their takedowns with the index before any of
 *     it was read. Empty in all but a backup, and in those of earlier releases
 * @param copy null unless the cluster ran on copies of its data folders: the mark of that {@link
 *     Branch}
 */
public record Origin(
    String cluster,
    List<String> restoredFrom,
    @Nullable String publicKey,
    LineageIdentity lineage,
    @Nullable Boolean lagging,
    List<String> names,
    List<String> rivals,
    List<String> leftOut,
    LineageIdentity sharing,
    @Nullable String copy) {
  public Origin {
    sharing = sharing.equals(lineage) ? LineageIdentity.NONE : sharing;
  }

  public Origin(
      String cluster,
      List<String> restoredFrom,
      @Nullable String publicKey,
      LineageIdentity lineage) {
    this(
        cluster,
        restoredFrom,
        publicKey,
        lineage,
        null,
        List.of(),
        List.of(),
        List.of(),
        LineageIdentity.NONE,
        null);
  }

  /** That of a backup with pages that were read when the index stood as the other says. */
  public Origin noBetterThan(Origin other) {
    boolean lags = Boolean.TRUE.equals(other.lagging);
    boolean both = lags && Boolean.TRUE.equals(lagging);
    Origin worse = lags ? other : this;
    return new Origin(
            cluster,
            restoredFrom,
            publicKey,
            lineage,
            worse.lagging,
            both ? other.names.stream().filter(names::contains).toList() : worse.names,
            both && !rivals.equals(other.rivals) ? List.of() : worse.rivals,
            leftOut,
            relatives().sharedWith(other.relatives()),
            copy)
        .leavingOut(other.leftOut);
  }

  /**
   * A list or a standby has all that a backup lacks only if it has one of these. An index that was
   * joined later may have been without the takedowns that were made in between.
   */
  public LineageIdentity relatives() {
    return sharing.isEmpty() ? lineage : sharing;
  }

  /** That of an export which also has pages that were read without the copies of these nodes. */
  public Origin leavingOut(Collection<String> nodes) {
    return new Origin(
        cluster,
        restoredFrom,
        publicKey,
        lineage,
        lagging,
        names,
        rivals,
        Stream.concat(leftOut.stream(), nodes.stream()).distinct().sorted().toList(),
        sharing,
        copy);
  }

  /** Whether both are of one cluster's id, but of different copies of its folders. */
  public boolean hasPartedFrom(Origin other) {
    return cluster.equals(other.cluster) && !Objects.equals(copy, other.copy);
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static Origin fromJson(JsonNode json) {
    return new Origin(
        json.required("cluster_uuid").asText(),
        json.required("restored_from").valueStream().map(JsonNode::asText).toList(),
        json.path("public_key").textValue(),
        new LineageIdentity(json.path("lineage").valueStream().map(JsonNode::asText).toList()),
        json.has("lagging") ? (Boolean) json.get("lagging").asBoolean() : null,
        json.path("names").valueStream().map(JsonNode::asText).toList(),
        json.path("rivals").valueStream().map(JsonNode::asText).toList(),
        json.path("left_out").valueStream().map(JsonNode::asText).toList(),
        new LineageIdentity(json.path("sharing").valueStream().map(JsonNode::asText).toList()),
        json.path("copy").textValue());
  }

  @JsonValue
  public ObjectNode toJson() {
    ObjectNode json = JsonNodeFactory.instance.objectNode().put("cluster_uuid", cluster);
    restoredFrom.forEach(json.putArray("restored_from")::add);
    if (!lineage.isEmpty()) {
      lineage.marks().forEach(json.putArray("lineage")::add);
    }
    if (lagging != null) {
      json.put("lagging", lagging);
      names.forEach(json.putArray("names")::add);
    }
    if (!rivals.isEmpty()) {
      rivals.forEach(json.putArray("rivals")::add);
    }
    sharing.marks().forEach(mark -> json.withArrayProperty("sharing").add(mark));
    leftOut.forEach(node -> json.withArrayProperty("left_out").add(node));
    if (copy != null) {
      json.put("copy", copy);
    }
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
        ClusterIds.textOf(state.cluster()),
        restore == null ? List.of() : restore.ancestors(),
        key == null ? null : key.publicText(),
        LineageIdentity.NONE);
  }

  /** The same with the collection's lineage and what is left out of it, for a backup or a list. */
  public static Origin ofExport(ClusterState state, CollectionEntry collection) {
    CollectionEntry now = state.catalog().ownerOf(collection.id());
    if (now == null) {
      throw IndexNames.replaced(collection.name());
    }
    Origin plain = of(state, now.id());
    long mark = state.catalog().offsite().mark();
    return new Origin(
            plain.cluster,
            plain.restoredFrom,
            plain.publicKey,
            LineageIdentities.in(state).of(now.lineage()).covered(),
            null,
            List.of(),
            List.of(),
            List.of(),
            LineageIdentity.NONE,
            mark == Branch.UNMARKED ? null : HexFormat.of().toHexDigits(mark))
        .leavingOut(leftOutOf(state, now));
  }

  /** An upgrade leaves copies out too, as a precaution, and backups must go on during one. */
  public static List<String> leftOutOf(ClusterState state, CollectionEntry collection) {
    Groups groups = state.groups();
    List<Group> overridden =
        groups.list().stream()
            .filter(group -> group.versionedEpoch() < group.epoch() || groups.followAcceptedLoss())
            .toList();
    return OverrideStanding.of(overridden, collection.shards()::intersects).leftOut().stream()
        .map(NodeId::name)
        .toList();
  }

  /** This cluster, and those that it descends from. */
  public List<String> clusters() {
    return Stream.concat(Stream.of(cluster), restoredFrom.stream()).toList();
  }
}
