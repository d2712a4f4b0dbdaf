package quillstone.index;

import quillstone.postings.PostingsSettings;

/**
 * What an index may use. Besides these threads it has up to 14 that are mostly idle.
 *
 * @param costlySearchCores what searches far costlier than the rest may take while others come
 * @param applyThreads analyze and compress the documents written
 * @param foldThreads all but one are used only when writes come faster than one can fold
 * @param upkeepShare how much of its time a folding or merging thread works while searches come
 * @param recentBytes the heap for recent changes. As much again holds those being folded.
 * @param largeNode from this many documents on, postings are saved beside the rows
 */
public record IndexSettings(
    int searchThreads,
    double costlySearchCores,
    int applyThreads,
    int foldThreads,
    int mergeThreads,
    double upkeepShare,
    long recentBytes,
    long largeNode,
    PostingsSettings postings) {
  private static final int MAX_SEARCH_THREADS = 12;

  /**
   * Postings double what is saved. Working them out for this many takes a core about ten seconds.
   */
  private static final int LARGE_NODE = 750_000;

  public IndexSettings {
    if (searchThreads < 1 || applyThreads < 1 || foldThreads < 1 || mergeThreads < 1) {
      throw new IllegalArgumentException("the index needs at least one thread of each kind");
    }
    if (upkeepShare <= 0 || upkeepShare > 1) {
      throw new IllegalArgumentException("the share of upkeep must be above 0 and at most 1");
    }
  }

  /** A third of the cores: see {@link quillstone.index.upkeep.Pace#threadsOf}. */
  int threadsBesideSearches() {
    return Math.max(1, searchThreads / 3);
  }

  /** Recent changes get a sixth of the heap. */
  public static IndexSettings forMachine(int cores, long heapBytes) {
    return new IndexSettings(
        Math.clamp(cores, 2, MAX_SEARCH_THREADS),
        Math.min(cores, MAX_SEARCH_THREADS) / 4.0,
        Math.clamp(cores - 1, 1, 4),
        Math.clamp(cores - 1, 1, 4),
        Math.clamp(cores / 8, 1, 2),
        Math.clamp(cores / 10.0, 0.2, 1),
        heapBytes / 12,
        LARGE_NODE,
        PostingsSettings.standard());
  }
}
