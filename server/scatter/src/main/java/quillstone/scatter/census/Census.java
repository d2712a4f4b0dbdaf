package quillstone.scatter.census;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Map;
import quillstone.model.search.Statistics;
import quillstone.model.search.WordCounts;
import quillstone.model.search.WordList;

/**
 * The common words of one slice, counted on every shard.
 *
 * @param countedNanos when the counting began, or earlier
 * @param renewalNanos when it is to be counted again
 * @param listedNanos when the words were chosen
 * @param listedDocuments the size of the collection then
 */
record Census(
    WordList words,
    Map<String, WordCounts> fields,
    long countedNanos,
    long renewalNanos,
    long listedNanos,
    long listedDocuments) {
  /** A load outdates every census at once, and must not keep the leaves counting. */
  private static final long MIN_RENEWAL_NANOS = SECONDS.toNanos(10);

  /** Before the drift at which a count is no longer used. */
  private static final double RENEWAL_DRIFT = 0.014;

  private static final long LIST_LIFE_NANOS = MINUTES.toNanos(10);
  private static final double LIST_GROWTH = 1.25;

  /** Whether it should be taken again, for a collection with these totals. */
  boolean isDue(Map<String, Statistics.Field> totals, long nowNanos) {
    return nowNanos - renewalNanos >= 0
        || (nowNanos - countedNanos >= MIN_RENEWAL_NANOS && hasDrifted(totals));
  }

  /** Whether its words will do for the next census of a collection of this size. */
  boolean hasUsableList(long documents, long nowNanos) {
    return nowNanos - listedNanos < LIST_LIFE_NANOS && documents <= LIST_GROWTH * listedDocuments;
  }

  /** The same on a clock that is this far ahead. */
  Census shifted(long nanos) {
    return new Census(
        words,
        fields,
        countedNanos + nanos,
        renewalNanos + nanos,
        listedNanos + nanos,
        listedDocuments);
  }

  private boolean hasDrifted(Map<String, Statistics.Field> totals) {
    return fields.entrySet().stream()
        .anyMatch(
            field -> {
              Statistics.Field then = field.getValue().totals();
              return totals.getOrDefault(field.getKey(), then).driftSince(then) > RENEWAL_DRIFT;
            });
  }
}
