package quillstone.scatter.inquiry;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import quillstone.model.runtime.HeapShare;
import quillstone.model.search.Query;
import quillstone.model.search.Statistics;
import quillstone.scatter.census.WordTable;

/**
 * Statistics that were measured over every shard of one collection: by surveys, or for the table of
 * words.
 *
 * <p>Sixty seconds is too old for a collection that is small or is being loaded. So a number lives
 * for a time in proportion to the collection's size, and a term's is dropped as soon as its field
 * has grown or shrunk noticeably.
 *
 * <p>Beside the table, a field's totals outlive that time while queries keep asking for new ones.
 * Otherwise a cluster that is too busy to finish one survey would get one for every query.
 */
final class StatisticsCache {
  /** The promised 60 s, less the longest that a query is likely to go on using a number. */
  private static final long MAX_AGE_NANOS = SECONDS.toNanos(55);

  /** In this time for each document, loading 50,000 a second grows a collection by a tenth. */
  private static final long FIELD_AGE_PER_DOCUMENT_NANOS = MICROSECONDS.toNanos(2);

  /** In this time for each document, 1,000 updates a second replace a tenth of a collection. */
  private static final long TERM_AGE_PER_DOCUMENT_NANOS = MICROSECONDS.toNanos(100);

  private static final double MAX_DRIFT = 0.02;
  private static final double MAX_AGREED_DRIFT = 0.005;

  /** A number that is used past this share of its life is measured again, with nobody waiting. */
  private static final double REFRESH_SHARE = 0.7;

  private static final double RETRY_SHARE = 0.15;

  /** A term takes about 200 bytes, so a full cache has 50 MB if the heap has room for that. */
  private static final int MAX_TERMS =
      (int) Math.min(250_000, HeapShare.TERM_STATISTICS.bytes() / 200);

  private static final int MAX_TERM_CHARS = 100;

  /** One measurement of a field's totals, or of a term beside them. */
  private static final class Entry {
    final Statistics.Field totals;
    final long holders;
    final long measuredNanos;
    double refreshWear = REFRESH_SHARE;

    /** Its wear when it was last asked for, until it has gone unasked for a whole life. */
    double askedWear;

    Entry(Statistics.Field totals, long holders, long measuredNanos) {
      this.totals = totals;
      this.holders = holders;
      this.measuredNanos = measuredNanos;
    }

    /** The share of its life that has passed. */
    double wear(long agePerDocumentNanos, long nowNanos) {
      double lifeNanos = Math.min(MAX_AGE_NANOS, totals.documents() * agePerDocumentNanos);
      return (nowNanos - measuredNanos + 1) / lifeNanos;
    }

    /** A refresh that brings nothing is tried again. */
    boolean startsRefresh(double wear) {
      boolean starts = wear > refreshWear;
      refreshWear = starts ? wear + RETRY_SHARE : refreshWear;
      return starts;
    }

    /** Notes that it is asked for, and says whether it has been all along. */
    boolean staysInUse(double wear) {
      boolean steady = wear - askedWear < 1;
      askedWear = steady ? wear : askedWear;
      return steady;
    }
  }

  private record TermOf(int collection, Query.Term term) {}

  /** The terms of all collections, which compete for one room. */
  static final class Terms {
    /**
     * Its table never grows, which would stall the loops of all coordinators at about one moment.
     */
    private final LinkedHashMap<TermOf, Entry> byUse =
        new LinkedHashMap<>(2 * MAX_TERMS, 0.75f, true);
  }

  private final int collection;
  private final Function<Query.Term, WordTable.@Nullable Count> table;
  private final Map<String, Entry> fields = new HashMap<>();
  private final Map<String, Statistics.Field> latestTotals = new LinkedHashMap<>();

  private final LinkedHashMap<TermOf, Entry> terms;

  StatisticsCache(
      int collection, Terms shared, Function<Query.Term, WordTable.@Nullable Count> table) {
    this.collection = collection;
    this.terms = shared.byUse;
    this.table = table;
  }

  /** Each field's latest totals, however old. It is a view, which follows them. */
  Map<String, Statistics.Field> totals() {
    return latestTotals;
  }

  /**
   * Returns what is known of the terms, and adds those that will soon be too old to a set.
   *
   * @param toldApart whether one holder must be told from none
   */
  Statistics lookUp(
      Collection<Query.Term> wanted, boolean toldApart, Set<Query.Term> toRefresh, long nowNanos) {
    var totals = new LinkedHashMap<String, Statistics.Field>();
    var holders = new LinkedHashMap<Query.Term, Long>();
    for (Query.Term term : wanted) {
      Entry field = fields.get(term.field());
      if (field == null || nowNanos - field.measuredNanos >= MAX_AGE_NANOS) {
        continue;
      }
      double fieldWear = field.wear(FIELD_AGE_PER_DOCUMENT_NANOS, nowNanos);
      if (!field.staysInUse(fieldWear)) {
        continue;
      }
      WordTable.Count listed = table.apply(term);
      boolean unsure = toldApart && listed != null && listed.orNone();
      long count = unsure ? -1 : fromTable(listed, field.totals, nowNanos);
      if (count < 0 && fieldWear < 1) {
        count = fromSurveys(term, field.totals, toRefresh, nowNanos);
      }
      if (count >= 0) {
        WordTable.Totals agreed = listed == null ? null : listed.agreed();
        if (agreed != null && standsFor(agreed, field.totals, nowNanos)) {
          totals.put(term.field(), agreed.totals());
        } else {
          totals.putIfAbsent(term.field(), field.totals);
        }
        holders.put(term, count);
        if (field.startsRefresh(fieldWear)) {
          toRefresh.add(term);
        }
      }
    }
    return new Statistics(totals, holders);
  }

  /** On the same numbers from every coordinator, a leaf need not score a repeat's hits again. */
  private static boolean standsFor(
      WordTable.Totals agreed, Statistics.Field latest, long nowNanos) {
    return nowNanos - agreed.countedNanos() < MAX_AGE_NANOS
        && latest.driftSince(agreed.totals()) < MAX_AGREED_DRIFT;
  }

  /** The term's holders, or -1. */
  private static long fromTable(
      WordTable.@Nullable Count count, Statistics.Field totals, long nowNanos) {
    return count != null
            && nowNanos - count.countedNanos() < MAX_AGE_NANOS
            && totals.driftSince(count.totals()) < MAX_DRIFT
        ? count.holders()
        : -1;
  }

  /** The term's holders, or -1. */
  private long fromSurveys(
      Query.Term term, Statistics.Field totals, Set<Query.Term> toRefresh, long nowNanos) {
    Entry entry = terms.get(new TermOf(collection, term));
    if (entry == null) {
      return -1;
    }
    double wear =
        Math.max(
            entry.wear(TERM_AGE_PER_DOCUMENT_NANOS, nowNanos),
            totals.driftSince(entry.totals) / MAX_DRIFT);
    if (wear < 1 && entry.startsRefresh(wear)) {
      toRefresh.add(term);
    }
    return wear < 1 ? entry.holders : -1;
  }

  /** Keeps a measurement of all shards, which began at the given time. */
  void store(List<Query.Term> measured, Statistics statistics, long measuredNanos) {
    statistics
        .fields()
        .forEach((name, totals) -> keepNewer(fields, name, totals, 0, measuredNanos));
    fields.forEach((name, entry) -> latestTotals.put(name, entry.totals));
    for (Query.Term term : measured) {
      Statistics.Field totals = statistics.fields().get(term.field());
      if (totals != null && term.text().length() <= MAX_TERM_CHARS) {
        long holders = statistics.documentFrequencies().getOrDefault(term, 0L);
        keepNewer(terms, new TermOf(collection, term), totals, holders, measuredNanos);
      }
    }
    while (terms.size() > MAX_TERMS) {
      terms.pollFirstEntry();
    }
  }

  private static <K> void keepNewer(
      Map<K, Entry> entries, K key, Statistics.Field totals, long holders, long measuredNanos) {
    entries.merge(
        key,
        new Entry(totals, holders, measuredNanos),
        (old, fresh) -> measuredNanos - old.measuredNanos >= 0 ? fresh : old);
  }
}
