package quillstone.scatter.inquiry;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import quillstone.model.search.Fetch;
import quillstone.model.search.Finding;
import quillstone.model.search.Search;
import quillstone.model.search.Statistics;

/**
 * Decides whether text travels with the hits or in a second round. With the hits is quicker, but
 * every leaf then reads and sends text for hits that lose.
 */
final class TextPolicy {
  /** A second round costs about as much as reading and sending this much text. */
  private static final double ROUND_BYTES = 256 << 10;

  /** A snippet costs as much as sending this much text, and more for each word of its field. */
  private static final double SNIPPET_BYTES = 4 << 10;

  private static final double BYTES_PER_WORD = 10;
  private static final double UNKNOWN_WORDS = 1200;

  private static final double UNKNOWN_BYTES = 4 << 10;
  private static final int MAX_KINDS = 64;

  private final LinkedHashMap<Fetch, Double> bytesPerHit = new LinkedHashMap<>(16, 0.75f, true);

  /** The mean length of each field that has had snippets. A sort comes with no statistics. */
  private final Map<String, Double> wordsByField = new HashMap<>();

  /** Decides for a ranking in which the leaves together may send this many hits. */
  boolean needsOwnRound(Search search, Statistics statistics, double hitsSent) {
    Fetch fetch = search.fetch();
    double bytes = fetch.source() ? bytesPerHit.getOrDefault(fetch, UNKNOWN_BYTES) : 0;
    for (Fetch.Highlight highlight : fetch.highlights()) {
      Statistics.Field totals = statistics.fields().get(highlight.field());
      if (totals != null && totals.documents() > 0) {
        wordsByField.put(highlight.field(), (double) totals.terms() / totals.documents());
      }
      bytes +=
          SNIPPET_BYTES
              + BYTES_PER_WORD * wordsByField.getOrDefault(highlight.field(), UNKNOWN_WORDS);
    }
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
