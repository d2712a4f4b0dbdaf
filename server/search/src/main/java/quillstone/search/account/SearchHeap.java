package quillstone.search.account;

import quillstone.model.runtime.Allowance;
import quillstone.model.runtime.HeapAccount;
import quillstone.model.runtime.HeapShare;

/**
 * The heap of all of a node's searches. Together they hold at most their share, and the one search
 * that was let in last. Thread-safe.
 */
public final class SearchHeap {
  /** A search of up to this much may use the reserve. */
  static final long MODEST_BYTES = 4 << 20;

  private static final int RESERVE_ONE_IN = 5;

  /** The largest source has a 40th of the heap, and its snippets take up to eight times that. */
  private static final int ONE_SEARCH_ONE_IN = 4;

  /** A source has at most 32 MiB on any heap, and the text of the hits 100. */
  private static final long MAX_ONE_SEARCH_BYTES = 384 << 20;

  final Allowance shared;

  /** One large search fills the shared part, and must not shut out the ordinary ones. */
  final Allowance reserve;

  final long mostForOneBytes;

  public SearchHeap(long heapBytes) {
    long share = HeapShare.SEARCHES.of(heapBytes);
    shared = new Allowance(share - share / RESERVE_ONE_IN, HeapAccount.OF_PROCESS);
    reserve = new Allowance(share / RESERVE_ONE_IN);
    mostForOneBytes = Math.min(MAX_ONE_SEARCH_BYTES, heapBytes / ONE_SEARCH_ONE_IN);
  }

  public static SearchHeap ofProcess() {
    return new SearchHeap(Runtime.getRuntime().maxMemory());
  }
}
