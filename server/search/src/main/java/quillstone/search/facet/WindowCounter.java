package quillstone.search.facet;

import org.jspecify.annotations.Nullable;
import quillstone.index.segment.DocWindow;
import quillstone.index.segment.Segment;
import quillstone.model.search.Facet;
import quillstone.model.search.FacetCounts;

/** Counts a facet from whole windows, without a look at each match. */
interface WindowCounter {
  /** Null if the facet needs that look. */
  static @Nullable WindowCounter of(Facet facet, CountContext context) {
    return switch (facet) {
      case Facet.Total _ -> new OfTotal();
      case Facet.Extremes extremes -> new ExtremesCounter(extremes, context);
      default -> null;
    };
  }

  /** It leaves the window as it is. */
  void count(Segment segment, DocWindow matches);

  FacetCounts finish();

  /** Counts documents. */
  final class OfTotal implements WindowCounter {
    private long total;

    @Override
    public void count(Segment segment, DocWindow matches) {
      total += matches.count();
    }

    @Override
    public FacetCounts finish() {
      return FacetCounts.whole(total);
    }
  }
}
