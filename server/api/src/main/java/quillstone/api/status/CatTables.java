package quillstone.api.status;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Locale;
import quillstone.api.status.ClusterStatus.Node;
import quillstone.api.status.ClusterStatus.ReplicaState;
import quillstone.api.status.ClusterStatus.Snapshot;
import quillstone.http.AnswerRoom;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.CollectionEntry;

/** What {@code _cat} lists. */
final class CatTables {
  /** About the heap of a row's cells, or the length of its text. */
  private static final long ROW_BYTES = 160;

  private CatTables() {}

  static Table nodes(Snapshot snapshot) {
    var table =
        new Table(
            "name", "rack", "state", "node.roles", "cluster_manager", "shards", "started", "http");
    for (Node node : snapshot.nodes()) {
      Member member = node.member();
      table.add(
          member.id().name(),
          member.rack(),
          node.up() ? "up" : "down",
          member.roles().stream().map(Enum::name).collect(joining(",")).toLowerCase(Locale.ROOT),
          node.leader() ? "*" : "-",
          Integer.toString(node.assigned().size()),
          Integer.toString(node.up() ? node.started().size() : 0),
          member.http());
    }
    return table;
  }

  private static String stateOf(int shard, Node node) {
    ReplicaState state = node.stateOf(shard);
    return state == ReplicaState.STARTED && node.leaving().contains(shard)
        ? "RELOCATING"
        : state.name();
  }

  static Table shards(Snapshot snapshot, List<CollectionEntry> collections, AnswerRoom.Part held) {
    var table = new Table("index", "shard", "state", "node", "rack", "number").hidingLast();
    for (CollectionEntry collection : collections) {
      for (int shard : collection.isListed() ? collection.shards() : ShardSet.EMPTY) {
        for (Node node : snapshot.nodes()) {
          if (node.assigned().contains(shard)) {
            held.add(ROW_BYTES + collection.name().length());
            table.add(
                collection.name(),
                Integer.toString(shard - collection.id()),
                stateOf(shard, node),
                node.id().name(),
                node.member().rack(),
                Integer.toString(shard));
          }
        }
      }
    }
    return table;
  }
}
