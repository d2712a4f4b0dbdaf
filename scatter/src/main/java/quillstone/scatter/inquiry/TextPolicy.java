package quillstone.scatter.inquiry;

import java.util.LinkedHashMap;
import quillstone.model.search.Fetch;
import quillstone.model.search.Finding;
import quillstone.model.search.Search;

/**
 * Decides whether text travels with the hits or in a second round. With the hits is quicker, but
 * every leaf then reads and sends text for hits that lose.
 */
final class TextPolicy {
  /** A second round costs about as much as reading and sending this much text. */
  private static final double ROUND_BYTES = 256 << 10;

  /** A highlight costs far more than its length: the whole field is read and analyzed. */
  private static final double HIGHLIGHT_BYTES = 16 << 10;

  private static final double UNKNOWN_BYTES = 4 << 10;
  private static final int MAX_KINDS = 64;

  private final LinkedHashMap<Fetch, Double> bytesPerHit = new LinkedHashMap<>(16, 0.75f, true);

  /** Decides for a ranking in which the leaves together may send this many hits. */
  boolean needsOwnRound(Search search, double hitsSent) {
    Fetch fetch = search.fetch();
    double bytes =
        (fetch.source() ? bytesPerHit.getOrDefault(fetch, UNKNOWN_BYTES) : 0)
            + fetch.highlights().size() * HIGHLIGHT_BYTES;
    return (hitsSent - search.limit()) * bytes > ROUND_BYTES;
  }

  void learn(Fetch fetch, Finding.Ranked ranked) {
    if (fetch.source() && !ranked.hits().isEmpty()) {
      double seen = (double) ranked.textBytes() / ranked.hits().size();
      bytesPerHit.merge(fetch, seen, (old, _) -> old + (seen - old) / 8);
      if (bytesPerHit.size() > MAX_KINDS) {
        bytesPerHit.pollFirstEntry();
      }
    }
  }
}
