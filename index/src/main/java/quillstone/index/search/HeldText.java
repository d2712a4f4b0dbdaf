package quillstone.index.search;

import java.util.concurrent.CancellationException;
import quillstone.model.runtime.Allowance;
import quillstone.model.search.Finding;

/** The text that one search has fetched, out of what all of a node's searches may hold. */
final class HeldText implements AutoCloseable {
  private final Allowance allowance;
  private long bytes;

  HeldText(Allowance allowance) {
    this.allowance = allowance;
  }

  /** Ends the search if it is past its own limit, or if others have left it no room. */
  void add(long more) {
    if (bytes + more > Finding.MAX_TEXT_BYTES) {
      throw new TooMuchWorkException(Finding.Rejected.TOO_MUCH_TEXT.reason());
    }
    if (!allowance.tryTake(more, bytes)) {
      throw new CancellationException();
    }
    bytes += more;
  }

  @Override
  public void close() {
    if (bytes > 0) {
      allowance.release(bytes);
    }
  }
}
