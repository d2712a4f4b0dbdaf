package quillstone.scatter.inquiry;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import quillstone.model.search.Fetch;
import quillstone.model.search.Finding;
import quillstone.model.search.Hit;
import quillstone.model.search.Search;
import quillstone.model.search.Statistics;

/**
 * Decides how much text travels with the hits, and leaves the rest to a second round. With the hits
 * is quicker, but every leaf then reads and sends text for hits that lose.
 */
final class TextPolicy {
  /** A second round costs about as much as reading and sending this much text. */
  private static final double ROUND_BYTES = 256 << 10;

  /** Unpacking a short source costs as much as sending this much text. */
  private static final double UNPACKING_BYTES = 4 << 10;

  /** And a snippet costs so much more for each word of its field. */
  private static final double BYTES_PER_WORD = 10;

  private static final double UNKNOWN_WORDS = 1200;

  /** So little is not worth the chance of a second round. */
  private static final double SLIGHT_BYTES = ROUND_BYTES / 4;

  private static final double UNKNOWN_BYTES = 4 << 10;
  private static final int MAX_KINDS = 64;

  /** By the hash of a fetch, which may itself be megabytes. A collision only misleads a guess. */
  private final LinkedHashMap<Integer, Double> bytesPerHit = new LinkedHashMap<>(16, 0.75f, true);

  /** The mean length of each field that has had snippets. A sort comes with no statistics. */
  private final Map<String, Double> wordsByField = new HashMap<>();

  /**
   * For how many of its best hits each leaf is to send text: all, none, or as many as are likely to
   * win.
   *
   * @param hitsSent the most that the leaves together may send
   */
  int hitsWithText(Search search, Statistics statistics, int leaves, double hitsSent) {
    if (search.skipsText()) {
      return 0;
    }
    int limit = search.limit();
    double bytes = bytesOfHit(search, statistics);
    if ((hitsSent - limit) * bytes <= SLIGHT_BYTES) {
      return limit;
    }
    int likely = search.likelyWinners(1.0 / Math.max(1, leaves));
    double withText = Math.min(hitsSent, (double) leaves * likely);
    if ((withText - limit) * bytes > ROUND_BYTES) {
      return 0;
    }
    return withText < hitsSent ? likely : limit;
  }

  private double bytesOfHit(Search search, Statistics statistics) {
    Fetch fetch = search.fetch();
    double bytes = fetch.source() ? bytesPerHit.getOrDefault(fetch.hashCode(), UNKNOWN_BYTES) : 0;
    bytes += fetch.source() && fetch.includes().isEmpty() ? UNPACKING_BYTES : 0;
    for (Fetch.Highlight highlight : fetch.highlights()) {
      Statistics.Field totals = statistics.fields().get(highlight.field());
      if (totals != null && totals.documents() > 0) {
        wordsByField.put(highlight.field(), (double) totals.terms() / totals.documents());
      }
      bytes +=
          UNPACKING_BYTES
              + BYTES_PER_WORD * wordsByField.getOrDefault(highlight.field(), UNKNOWN_WORDS);
    }
    return bytes;
  }

  void learn(Search search, Finding.Ranked ranked) {
    Fetch fetch = search.fetch();
    int shown = ranked.hits().size() - search.from();
    if (fetch.source() && shown > 0) {
      long bytes = 0;
      for (Hit hit : ranked.hits().subList(search.from(), ranked.hits().size())) {
        bytes += hit.textBytes();
      }
      double seen = (double) bytes / shown;
      bytesPerHit.merge(fetch.hashCode(), seen, (old, _) -> old + (seen - old) / 8);
      if (bytesPerHit.size() > MAX_KINDS) {
        bytesPerHit.pollFirstEntry();
      }
    }
  }
}
