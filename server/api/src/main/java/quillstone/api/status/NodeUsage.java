package quillstone.api.status;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import quillstone.model.cluster.NodeId;
import quillstone.model.runtime.Disk;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.store.StoreSize;

/**
 * What one node holds, and the room that it has.
 *
 * @param stores by the ids of their collections
 * @param disk that of the data folder
 */
public record NodeUsage(
    Map<Integer, StoreSize> stores, Disk.Space disk, long heapUsedBytes, long heapMaxBytes) {
  /** Any thread may call it. */
  public interface Source {
    /** Completes soon, without the nodes that do not answer. */
    CompletableFuture<Map<NodeId, NodeUsage>> ask(List<NodeId> nodes);
  }

  StoreSize sizeOf(CollectionEntry collection) {
    return stores.getOrDefault(collection.id(), StoreSize.NONE);
  }
}
