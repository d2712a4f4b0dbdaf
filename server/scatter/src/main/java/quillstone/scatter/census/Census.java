package quillstone.scatter.census;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.Map;
import quillstone.model.search.Statistics;
import quillstone.model.search.WordCounts;

/**
 * The words of one slice, counted on every shard.
 *
 * @param totals those of each of the fields
 * @param least a word that is not listed had fewer holders than this in every field
 * @param countedNanos when the counting began, or earlier
 * @param renewalNanos when it is to be counted again
 */
record Census(
    List<String> fields,
    List<Statistics.Field> totals,
    WordCounts words,
    long least,
    long countedNanos,
    long renewalNanos) {
  /** BM25 weighs a word that one document holds like one that none does, so neither is listed. */
  static final long COMPLETE = 2;

  /** A load outdates every census at once, and must not keep the leaves counting. */
  private static final long MIN_RENEWAL_NANOS = SECONDS.toNanos(10);

  /** Before the drift at which a count is no longer used. */
  private static final double RENEWAL_DRIFT = 0.014;

  /** Whether it should be taken again, for a collection with these totals. */
  boolean isDue(Map<String, Statistics.Field> latest, long nowNanos) {
    return nowNanos - renewalNanos >= 0
        || (nowNanos - countedNanos >= MIN_RENEWAL_NANOS && hasDrifted(latest));
  }

  /** The same on a clock that is this far ahead. */
  Census shifted(long nanos) {
    return new Census(fields, totals, words, least, countedNanos + nanos, renewalNanos + nanos);
  }

  /** The same for a table that has no room for it. It says nothing of any word. */
  Census withoutWords() {
    return new Census(List.of(), List.of(), WordCounts.none(0), least, countedNanos, renewalNanos);
  }

  private boolean hasDrifted(Map<String, Statistics.Field> latest) {
    for (int i = 0; i < fields.size(); i++) {
      Statistics.Field then = totals.get(i);
      if (latest.getOrDefault(fields.get(i), then).driftSince(then) > RENEWAL_DRIFT) {
        return true;
      }
    }
    return false;
  }
}
