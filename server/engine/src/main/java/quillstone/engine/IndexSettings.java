package quillstone.engine;

import quillstone.store.StoreSettings;

/**
 * What an index may use.
 *
 * @param costlySearchCores what searches far costlier than the rest may take while others come
 */
public record IndexSettings(int searchThreads, double costlySearchCores, StoreSettings store) {
  private static final int MAX_SEARCH_THREADS = 12;

  public static IndexSettings forMachine(int cores, long heapBytes) {
    return new IndexSettings(
        Math.clamp(cores, 2, MAX_SEARCH_THREADS),
        Math.min(cores, MAX_SEARCH_THREADS) / 4.0,
        StoreSettings.forMachine(cores, heapBytes));
  }
}
