package quillstone.search.account;

import quillstone.model.runtime.Allowance;
import quillstone.model.runtime.HeapAccount;
import quillstone.model.runtime.HeapShare;

/**
 * The heap of all of a node's searches. Together they hold at most their share, and the one search
 * that was let in last. Thread-safe.
 */
public final class SearchHeap {
  /** A search of up to this much may use the room of modest ones. */
  static final long MODEST_BYTES = 4 << 20;

  /** The largest source has a 40th of the heap, and its snippets take up to eight times that. */
  private static final int ONE_SEARCH_ONE_IN = 4;

  /** A source has at most 32 MiB on any heap, and the text of the hits 100. */
  private static final long MAX_ONE_SEARCH_BYTES = 384 << 20;

  final Allowance shared;

  /** One large search fills the shared part, and must not shut out the ordinary ones. */
  final Allowance modest;

  final long mostForOneBytes;

  public SearchHeap(long heapBytes) {
    this(heapBytes, Allowance.of(HeapShare.SEARCHES, HeapShare.SEARCHES.of(heapBytes)));
  }

  private SearchHeap(long heapBytes, Allowance shared) {
    this.shared = shared;
    modest = new Allowance(HeapShare.MODEST_SEARCHES.of(heapBytes));
    mostForOneBytes = Math.min(MAX_ONE_SEARCH_BYTES, heapBytes / ONE_SEARCH_ONE_IN);
  }

  public static SearchHeap ofProcess() {
    return new SearchHeap(HeapAccount.processBytes());
  }

  /** For one search whose caller has counted what it reads, and cannot be told to try again. */
  static SearchHeap uncounted() {
    return new SearchHeap(HeapAccount.processBytes(), new Allowance(HeapShare.SEARCHES.bytes()));
  }
}
