package quillstone.engine;

import quillstone.index.io.BlockPool;
import quillstone.model.runtime.HeapAccount;
import quillstone.store.StoreSettings;

/**
 * What an index may use.
 *
 * @param costlySearchCores what searches far costlier than the rest may take while others come
 * @param heapBytes that of which the searches' caches have their share
 */
public record IndexSettings(
    int searchThreads, double costlySearchCores, StoreSettings store, long heapBytes) {
  private static final int MAX_SEARCH_THREADS = 12;

  public IndexSettings(int searchThreads, double costlySearchCores, StoreSettings store) {
    this(searchThreads, costlySearchCores, store, HeapAccount.processBytes());
  }

  public IndexSettings withPool(BlockPool pool) {
    return new IndexSettings(searchThreads, costlySearchCores, store.withPool(pool), heapBytes);
  }

  public static IndexSettings forMachine(int cores, long heapBytes) {
    return new IndexSettings(
        Math.clamp(cores, 2, MAX_SEARCH_THREADS),
        Math.min(cores, MAX_SEARCH_THREADS) / 4.0,
        StoreSettings.forMachine(cores, heapBytes),
        heapBytes);
  }
}
