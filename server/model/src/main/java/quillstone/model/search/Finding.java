package quillstone.model.search;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quillstone.model.wire.Tag;

/** What a task found in some set of shards. */
public sealed interface Finding {
  /** The most text in one finding, well within what the network carries. */
  long MAX_TEXT_BYTES = 100 << 20;

  /** The most that the counts of a search's facets may take: about half a million names. */
  long MAX_FACET_BYTES = 16 << 20;

  /** The heap that any search may hold. What it needs beyond that, it shares with the others. */
  long SMALL_BYTES = 64 << 10;

  /** About the heap of one hit without its text. */
  long ITEM_BYTES = 150;

  /**
   * The best hits, in {@link HitOrder}.
   *
   * @param total live matches: all of them if {@code totalExact}, and otherwise a lower bound
   * @param facets for each facet of the search, the count of every bucket that has a match
   */
  @Tag(1)
  record Ranked(List<Hit> hits, long total, boolean totalExact, List<FacetCounts> facets)
      implements Finding {
    /** The answer to a {@link Task.Read}. */
    public static Ranked of(List<Hit> hits) {
      return new Ranked(hits, hits.size(), true, List.of());
    }

    private static final int FEW_HITS = 4;

    /** The same, with this added to the number of each hit's shard. */
    public Ranked shifted(int by) {
      return by == 0
          ? this
          : withHits(hits.stream().map(hit -> hit.inShard(hit.shard() + by)).toList());
    }

    public Ranked withHits(List<Hit> others) {
      return new Ranked(others, total, totalExact, facets);
    }

    @Override
    public long textBytes() {
      long bytes = 0;
      for (Hit hit : hits) {
        bytes += hit.textBytes();
      }
      return bytes;
    }

    @Override
    public long heapBytes() {
      return hits.size() * ITEM_BYTES + textBytes() + bytesOf(facets);
    }

    private Finding plus(Ranked other, Search search) {
      List<FacetCounts> allFacets = facets.isEmpty() ? facets : new ArrayList<>(facets.size());
      for (int i = 0; i < facets.size(); i++) {
        allFacets.add(
            facets.get(i).plus(other.facets.get(i)).first(Facet.limitOf(search.facets().get(i))));
      }
      if (bytesOf(allFacets) > MAX_FACET_BYTES) {
        return Rejected.TOO_MANY_VALUES;
      }
      return new Ranked(
          best(hits, other.hits, search),
          total + other.total,
          totalExact && other.totalExact,
          allFacets);
    }

    private static long bytesOf(List<FacetCounts> facets) {
      long bytes = 0;
      for (FacetCounts counts : facets) {
        bytes += counts.heapBytes();
      }
      return bytes;
    }

    private static List<Hit> best(List<Hit> a, List<Hit> b, Search search) {
      var order = new HitOrder(search.sort());
      Collapse collapse = search.collapse();
      return collapse == null || b.isEmpty()
          ? best(a, b, order, search.limit())
          : collapse.first(search.limit(), best(a, b, order, Integer.MAX_VALUE), Collapse::groupOf);
    }

    private static List<Hit> best(List<Hit> a, List<Hit> b, Comparator<Hit> order, int limit) {
      boolean addsNothing =
          b.isEmpty()
              || (a.size() == limit && limit > 0 && order.compare(a.getLast(), b.getFirst()) <= 0);
      if (addsNothing && a.size() <= limit) {
        return a; // As it is for most leaves of a wide cluster.
      }
      if (b.size() <= FEW_HITS && a.size() <= limit) {
        return withInserted(a, b, order, limit);
      }
      int size = Math.min(limit, a.size() + b.size());
      var merged = new ArrayList<Hit>(size);
      int i = 0;
      int j = 0;
      while (merged.size() < size) {
        boolean fromA = j == b.size() || (i < a.size() && order.compare(a.get(i), b.get(j)) <= 0);
        merged.add(fromA ? a.get(i++) : b.get(j++));
      }
      return merged;
    }

    /** Reads few of the many hits, which have left the cache since the last leaf answered. */
    private static List<Hit> withInserted(
        List<Hit> many, List<Hit> few, Comparator<Hit> order, int limit) {
      var merged = new ArrayList<Hit>(many.size() + few.size());
      merged.addAll(many);
      for (Hit hit : few) {
        int found = Collections.binarySearch(merged, hit, order);
        merged.add(found < 0 ? -found - 1 : found + 1, hit);
        if (merged.size() > limit) {
          merged.removeLast();
        }
      }
      return merged;
    }
  }

  @Tag(2)
  record Measured(Statistics statistics) implements Finding {}

  /**
   * The live holders of every word of a {@link Task.Tally} that has any, up to some word.
   *
   * @param totals of the fields that were counted, in the order of the counts
   * @param parts to be added up. Each is merged with one of about its size, so that hundreds of
   *     leaves take few passes over their words
   * @param end the first word that some shard has not counted, or null if the slice is done. The
   *     parts may go further, and are incomplete there
   */
  @Tag(6)
  @SuppressWarnings("ArrayRecordComponent") // No two are compared.
  record Tallied(
      Map<String, Statistics.Field> totals, List<WordCounts> parts, byte @Nullable [] end)
      implements Finding {
    @Override
    public long heapBytes() {
      return parts.stream().mapToLong(WordCounts::heapBytes).sum();
    }

    /** Adds the words before the end that have so many holders in some field. */
    public void addTo(WordCounts.Builder table, long least) {
      WordCounts none = WordCounts.none(totals.size());
      WordCounts smaller =
          parts.reversed().stream()
              .limit(Math.max(0, parts.size() - 1))
              .reduce((a, b) -> a.plus(b, end))
              .orElse(none);
      table.addSums(parts.isEmpty() ? none : parts.getFirst(), smaller, end, least);
    }

    private Finding plus(Tallied other) {
      if (parts.isEmpty() || other.parts.isEmpty()) {
        return parts.isEmpty() ? other : this;
      }
      if (!List.copyOf(totals.keySet()).equals(List.copyOf(other.totals.keySet()))) {
        return new Rejected("the mapping is changing");
      }
      var sums = new LinkedHashMap<>(totals);
      other.totals.forEach((name, field) -> sums.merge(name, field, Statistics.Field::plus));
      boolean endsFirst =
          end != null && (other.end == null || Arrays.compareUnsigned(end, other.end) <= 0);
      byte[] firstEnd = endsFirst ? end : other.end;
      var stack = new ArrayList<>(parts);
      for (WordCounts part : other.parts) {
        while (!stack.isEmpty() && 3L * stack.getLast().size() <= 4L * part.size()) {
          part = stack.removeLast().plus(part, firstEnd);
        }
        stack.add(part);
      }
      return new Tallied(sums, stack, firstEnd);
    }
  }

  /**
   * The task is past a limit of work, such as too many facet buckets. No replica would do better.
   */
  @Tag(3)
  record Rejected(String reason) implements Finding {
    /** The one limit that passes with time. */
    public static final Rejected BUSY =
        new Rejected(
            "more costly searches like this one are running than can finish in time:"
                + " send fewer at once, or give a longer timeout");

    /** See {@link Search#outdatedBy}. Its caller plans the search again. */
    public static final Rejected OUTDATED =
        new Rejected("the index has gained a field or a term during the search: send it again");

    public static final Rejected TOO_MUCH_TEXT =
        new Rejected(
            ("the hits carry more than %d MiB of text: lower size, ask for less of _source,"
                    + " or sort by shorter keywords")
                .formatted(MAX_TEXT_BYTES >> 20));

    public static final Rejected TOO_MANY_VALUES =
        new Rejected(
            ("the matches have more than %d MiB of different values to count:"
                    + " narrow the query, use a longer interval, or ask for fewer aggregations")
                .formatted(MAX_FACET_BYTES >> 20));
  }

  /** About how much of the documents' text it carries. */
  default long textBytes() {
    return 0;
  }

  /** About how much heap it takes, where that may be much. */
  default long heapBytes() {
    return 0;
  }

  /** The finding of a task over no shards. */
  static Finding empty(Task task) {
    return switch (task) {
      case Task.Rank rank ->
          new Ranked(
              List.of(),
              0,
              true,
              Collections.nCopies(rank.search().facets().size(), FacetCounts.EMPTY));
      case Task.Read _ -> Ranked.of(List.of());
      case Task.Measure _, Task.Expand _ -> new Measured(Statistics.NONE);
      case Task.Tally _ -> new Tallied(Map.of(), List.of(), null);
    };
  }

  /** Joins the findings of one task over two disjoint sets of shards. */
  static Finding merge(Task task, Finding a, Finding b) {
    if (a instanceof Rejected || b instanceof Rejected) {
      return a instanceof Rejected ? a : b;
    }
    return switch (task) {
      case Task.Rank rank -> ((Ranked) a).plus((Ranked) b, rank.search());
      case Task.Read _ -> {
        var hits = new ArrayList<>(((Ranked) a).hits);
        hits.addAll(((Ranked) b).hits);
        yield Ranked.of(hits);
      }
      case Task.Measure _, Task.Expand _ ->
          new Measured(((Measured) a).statistics.plus(((Measured) b).statistics));
      case Task.Tally _ -> ((Tallied) a).plus((Tallied) b);
    };
  }
}
