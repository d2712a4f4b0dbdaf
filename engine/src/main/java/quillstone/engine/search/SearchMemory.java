package quillstone.engine.search;

import java.util.concurrent.CancellationException;
import quillstone.model.runtime.Allowance;
import quillstone.model.search.Finding;

/** What one search has gathered on the heap, out of what all of a node's searches may hold. */
final class SearchMemory implements AutoCloseable {
  private final Allowance allowance;
  private long bytes;
  private long taken;
  private long textBytes;

  SearchMemory(Allowance allowance) {
    this.allowance = allowance;
  }

  /** Ends the search if it has grown large and others have left it no room. */
  void add(long more) {
    bytes += more;
    if (bytes - taken > Finding.SMALL_BYTES) {
      if (!allowance.tryTake(bytes - taken, taken)) {
        throw new CancellationException();
      }
      taken = bytes;
    }
  }

  /** The room stays with this search, for its next need. */
  void subtract(long fewer) {
    bytes -= fewer;
  }

  /** Text has a limit for each search as well. */
  void addText(long more) {
    textBytes += more;
    if (textBytes > Finding.MAX_TEXT_BYTES) {
      throw new TooMuchWorkException(Finding.Rejected.TOO_MUCH_TEXT.reason());
    }
    add(more);
  }

  @Override
  public void close() {
    if (taken > 0) {
      allowance.release(taken);
    }
  }
}
