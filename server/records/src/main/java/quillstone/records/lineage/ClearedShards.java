package quillstone.records.lineage;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;
import quillstone.api.document.Receipt;
import quillstone.control.state.ClusterState;
import quillstone.control.state.UnpurgedShards;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.document.Write;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.Json;
import quillstone.model.schema.Remains;

/**
 * The shards for which a stored receipt says erased. No shard's number is used twice, so that stays
 * true whatever becomes of their collections. Clients never see it.
 *
 * <p>A receipt that names none speaks for its own collection. It was closed by an earlier release,
 * or while its lineage had never had another member.
 */
public final class ClearedShards {
  private static final String FIELD = "cleared";
  private static final ObjectMapper JSON = new ObjectMapper(Json.FACTORY.copy());

  private ClearedShards() {}

  /** What a receipt speaks for if it is closed under this state, or null if it need not say. */
  public static @Nullable ShardSet in(ClusterState state, int lineage) {
    CollectionCatalog catalog = state.catalog();
    return catalog.revisionOf(lineage) == 0
        ? null
        : ShardSet.unionOf(catalog.remains(), Remains::shards)
            .minus(state.formerHolders().shards())
            .union(ShardSet.unionOf(catalog.membersOf(lineage), CollectionEntry::shards));
  }

  /** The shards that a receipt must name, if it is to speak for the lineage by itself. */
  public static ShardSet neededIn(ClusterState state, int lineage) {
    return ShardSet.unionOf(state.catalog().membersOf(lineage), CollectionEntry::shards)
        .union(UnpurgedShards.neverPurgedOf(lineage, state));
  }

  /** Those that a takedown's receipt names. */
  public static ShardSet of(Change takedown) {
    try {
      ShardSet shards = ShardSet.EMPTY;
      for (JsonNode range : JSON.readTree(takedown.body()).path(FIELD)) {
        shards = shards.union(ShardSet.range(range.get(0).asInt(), range.get(1).asInt()));
      }
      return shards;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The write that puts a closed receipt in the place of the one that a member holds. */
  public static Write replacing(Change held, Receipt closed, @Nullable ShardSet cleared) {
    long version = held.version().external() + (held.version().hasClosedReceipt() ? 2 : 1);
    return closing(held.key().id(), version, closed, cleared);
  }

  /** The write that takes back a member's closed receipt, which the next erasure closes again. */
  static Write reopening(Change closed) {
    Write open = LineageDocuments.reopened(closed.key().id(), closed.body());
    return new Write(Action.TAKEDOWN, open.id(), closed.version().external() + 1, open.body());
  }

  /** The first write of a closed receipt, to a collection that has never had the text. */
  static Write copying(Change closed, ShardSet cleared) {
    return closing(
        closed.key().id(), Receipt.ERASED_VERSION, Receipt.parse(closed.body()), cleared);
  }

  /**
   * What a member's closed receipt speaks for, without the shards that the catalog has forgotten.
   * So its copies do not grow with each index that has come and gone.
   */
  static ShardSet stillKnown(Change closed, CollectionEntry member, ShardSet known) {
    return of(closed).intersect(known).union(member.shards());
  }

  /** The shards of the collections, and of the deleted ones that some disk may have. */
  static ShardSet knownIn(CollectionCatalog catalog) {
    return catalog.shards().union(ShardSet.unionOf(catalog.remains(), Remains::shards));
  }

  private static Write closing(
      String id, long version, Receipt closed, @Nullable ShardSet cleared) {
    ObjectNode json = closed.toJson();
    if (cleared != null) {
      ArrayNode ranges = json.putArray(FIELD);
      for (int from = cleared.next(0); from >= 0; from = cleared.next(cleared.nextAbsent(from))) {
        ranges.addArray().add(from).add(cleared.nextAbsent(from));
      }
    }
    try {
      return new Write(Action.TAKEDOWN, id, version, JSON.writeValueAsBytes(json));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
