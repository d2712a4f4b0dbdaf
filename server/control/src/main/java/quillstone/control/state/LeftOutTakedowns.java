package quillstone.control.state;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.CollectionCatalog;

/**
 * A copy that an override left out may have takedowns, which can come back only into its own
 * shards. So those are neither deleted nor dropped until it is merged in or given up.
 */
final class LeftOutTakedowns {
  private LeftOutTakedowns() {}

  /** Why the ledger may not take this catalog, or null if it may. */
  static @Nullable String objectionTo(CollectionCatalog next, Ledger ledger) {
    ShardSet going = next.closing().minus(ledger.catalog().closing()).union(next.dropped());
    List<NodeId> nodes =
        ledger.groups().list().stream()
            .filter(group -> !group.leftOut().isEmpty() && group.shards().intersects(going))
            .flatMap(group -> group.leftOut().stream())
            .distinct()
            .toList();
    return nodes.isEmpty()
        ? null
        : "an override has left out the copies on %s, and this would give up any takedown that only they have. Start each of those nodes, or if its disk is lost for good, drain it and run `quillstone override wiped`"
            .formatted(nodes);
  }
}
