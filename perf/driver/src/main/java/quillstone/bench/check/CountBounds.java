package quillstone.bench.check;

import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import quillstone.bench.check.SearchAnswer.Bucket;
import quillstone.bench.workload.Document;
import quillstone.bench.workload.TextQuery.Page;

/** The least and the most that a query's total and facets can be. Safe for any thread. */
final class CountBounds {
  private static final class Range {
    final LongAdder least = new LongAdder();
    final LongAdder most = new LongAdder();

    void add(boolean certain) {
      least.add(certain ? 1 : 0);
      most.increment();
    }

    Optional<String> problem(String what, long count) {
      return least.sum() <= count && count <= most.sum()
          ? Optional.empty()
          : Optional.of(what + " is " + count + ", and should be from " + least + " to " + most);
    }
  }

  private final Range total = new Range();
  private final Map<String, Range> sources = new ConcurrentHashMap<>();

  /** By the millisecond at which the year starts, as a histogram names its buckets. */
  private final Map<String, Range> years = new ConcurrentHashMap<>();

  /** Adds a document that matches, or may. Its source and date are the same in every revision. */
  void add(Document document, boolean certain) {
    total.add(certain);
    rangeOf(sources, document.source()).add(certain);
    Integer day = document.publishedDay();
    if (day != null) {
      long first = LocalDate.ofEpochDay(day).withDayOfYear(1).toEpochDay();
      rangeOf(years, Long.toString(TimeUnit.DAYS.toMillis(first))).add(certain);
    }
  }

  Optional<String> problem(SearchAnswer answer) {
    return total
        .problem("the total", answer.total())
        .or(() -> problem("source", sources, answer.sources(), Page.SOURCES))
        .or(() -> problem("year", years, answer.years(), Integer.MAX_VALUE));
  }

  private static Optional<String> problem(
      String facet, Map<String, Range> ranges, List<Bucket> listed, int size) {
    for (Bucket bucket : listed) {
      Range range = rangeOf(ranges, bucket.key());
      Optional<String> problem = range.problem(facet + " " + bucket.key(), bucket.count());
      if (problem.isPresent()) {
        return problem;
      }
    }
    return ranges.entrySet().stream()
        .map(each -> new Bucket(each.getKey(), each.getValue().least.sum()))
        .filter(due -> due.count() > 0 && (listed.size() < size || due.precedes(listed.getLast())))
        .filter(due -> listed.stream().noneMatch(bucket -> bucket.key().equals(due.key())))
        .findAny()
        .map(due -> facet + " " + due.key() + " is missing, with " + due.count() + " or more");
  }

  private static Range rangeOf(Map<String, Range> ranges, String key) {
    Range range = ranges.get(key);
    return range != null ? range : ranges.computeIfAbsent(key, _ -> new Range());
  }
}
