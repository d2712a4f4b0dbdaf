package quillstone.api.search;

import quillstone.model.runtime.Allowance;
import quillstone.model.runtime.HeapShare;
import quillstone.model.search.Answer;
import quillstone.model.search.Finding;

/**
 * The heap of what one search has found, from when the shards' answers are merged until its result
 * is made. Most of that may be buckets that are never shown, so it counts towards no limit of an
 * answer, and only a heap that is really short refuses it. Thread-safe.
 */
final class HeldFinding {
  static final Answer NO_ROOM =
      new Answer.Overloaded("too many large results are being gathered: send fewer at once");

  /** It is of the heap, so a process has one. */
  private static final Allowance ROOM = Allowance.of(HeapShare.GATHERED_FINDINGS);

  private long heldBytes;

  /** Holds so much in place of what it held, or else nothing. */
  synchronized boolean tryHold(long bytes) {
    long wanted = bytes > Finding.SMALL_BYTES ? bytes : 0;
    if (wanted > heldBytes && !ROOM.tryFit(wanted - heldBytes, heldBytes)) {
      release();
      return false;
    }
    if (wanted < heldBytes) {
      ROOM.release(heldBytes - wanted);
    }
    heldBytes = wanted;
    return true;
  }

  void release() {
    var _ = tryHold(0);
  }
}
