package quillstone.engine.search;

import java.util.concurrent.CancellationException;
import quillstone.engine.search.facet.FacetCounter;
import quillstone.model.runtime.Allowance;
import quillstone.model.search.Finding;

/** What one search has gathered on the heap, out of what all of a node's searches may hold. */
final class SearchMemory implements FacetCounter.Memory, AutoCloseable {
  private final Allowance allowance;
  private long bytes;
  private long taken;
  private long textBytes;
  private long facetBytes;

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

  /** Room that the facets give back stays with this search, for its next need. */
  @Override
  public void holding(long forFacets) {
    add(forFacets - facetBytes);
    facetBytes = forFacets;
  }

  @Override
  public void resultOf(long forFacets) {
    if (forFacets > Finding.MAX_FACET_BYTES) {
      throw new TooMuchWorkException(Finding.Rejected.TOO_MANY_VALUES.reason());
    }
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
