package quillstone.search.account;

import java.util.function.BooleanSupplier;
import quillstone.model.search.Finding;

/**
 * The heap that one search holds, and whether it is still wanted. A charge or a poll that fails
 * throws {@link TooMuchWorkException} or {@link SearchStoppedException}, and the search must not go
 * on after either. Owned by one thread at a time.
 */
public final class SearchAccount implements AutoCloseable {
  /** So many units of work take well under a millisecond. */
  private static final int WORK_PER_POLL = 1 << 16;

  private final SearchHeap heap;
  private final BooleanSupplier unwanted;
  private long heldBytes;
  private long textBytes;
  private long sharedBytes;
  private long modestBytes;
  private long workLeft = WORK_PER_POLL;

  public SearchAccount(SearchHeap heap, BooleanSupplier unwanted) {
    this.heap = heap;
    this.unwanted = unwanted;
  }

  /** For a search that has the process to itself, and no deadline. */
  public static SearchAccount alone() {
    return new SearchAccount(SearchHeap.uncounted(), () -> false);
  }

  /** Takes so much heap, before it is allocated. */
  public void charge(long bytes) {
    heldBytes += bytes;
    long lacking = heldBytes - sharedBytes - modestBytes;
    if (lacking > Finding.SMALL_BYTES) {
      take(lacking);
    }
  }

  /** What it has been charged, less what was refunded. */
  public long heldBytes() {
    return heldBytes;
  }

  /** What is given back stays with this search, for its next need. */
  public void refund(long bytes) {
    heldBytes -= bytes;
  }

  /** Takes heap for text that the hits will carry, which has a limit of its own. */
  public void chargeText(long bytes) {
    textBytes += bytes;
    if (textBytes > Finding.MAX_TEXT_BYTES) {
      throw new TooMuchWorkException(Finding.Rejected.TOO_MUCH_TEXT.reason());
    }
    charge(bytes);
  }

  /** Ends the search if it is no longer wanted. */
  public void poll() {
    workLeft = WORK_PER_POLL;
    if (unwanted.getAsBoolean()) {
      throw new SearchStoppedException();
    }
  }

  /** Polls now and then. A unit of work is about a look at one position, posting or character. */
  public void poll(long work) {
    workLeft -= work;
    if (workLeft < 0) {
      poll();
    }
  }

  private void take(long bytes) {
    if (heldBytes > heap.mostForOneBytes) {
      throw new TooMuchWorkException(
          "the search needs more than the %d MiB of a node's heap that one search may have:"
                  .formatted(heap.mostForOneBytes >> 20)
              + " ask for fewer clauses, hits, sort keys or snippets");
    }
    if (heap.shared.tryTake(bytes, sharedBytes)) {
      sharedBytes += bytes;
    } else if (heldBytes <= SearchHeap.MODEST_BYTES && heap.modest.tryTake(bytes, modestBytes)) {
      modestBytes += bytes;
    } else {
      throw new SearchStoppedException();
    }
  }

  @Override
  public void close() {
    if (sharedBytes + modestBytes > 0) {
      heap.shared.release(sharedBytes);
      heap.modest.release(modestBytes);
    }
  }
}
