package quillstone.engine.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;
import quillstone.engine.match.SegmentSearch;
import quillstone.engine.segment.IdOrder;
import quillstone.engine.segment.Segment;
import quillstone.model.schema.Mapping;
import quillstone.model.search.HitOrder;
import quillstone.model.search.Search;
import quillstone.model.search.SortKey;
import quillstone.model.search.Value;

/**
 * The best hits in {@link HitOrder} of a search that names a sort. Its limit is positive. It
 * compares values only for the write buffer, and for the hits that a {@link SegmentSorter} leaves.
 */
final class SortCollector implements HitCollector {
  private static final SortKey TIE_BREAK = new SortKey(SortKey.ID, false);

  private final Mapping mapping;
  private final List<SortKey> sort;
  private final SortKey firstKey;
  private final @Nullable List<Value> after;
  private final int limit;
  private final boolean needsScores;
  private final HitOrder hitOrder;
  private final Comparator<Candidate> order;
  private final PriorityQueue<Candidate> worstFirst;
  private final SortColumn[] columns;
  private @Nullable Segment segment;

  /** Null for the write buffer. */
  private @Nullable SegmentSorter sorter;

  /** What a match must beat: null until there are enough. */
  private @Nullable Candidate last;

  SortCollector(Mapping mapping, Search search) {
    this.mapping = mapping;
    sort = search.sort();
    firstKey = sort.getFirst();
    after = search.after();
    limit = search.limit();
    needsScores = sort.stream().anyMatch(key -> key.field().equals(SortKey.SCORE));
    hitOrder = new HitOrder(sort);
    order =
        Comparator.comparing(Candidate::sortValues, hitOrder::compareValues)
            .thenComparing(Candidate::id, Arrays::compareUnsigned);
    worstFirst = new PriorityQueue<>(order.reversed());
    columns = new SortColumn[sort.size() + 1];
  }

  @Override
  public boolean startSegment(Segment next, SegmentSearch search) {
    finishSegment();
    segment = next;
    Arrays.setAll(
        columns, i -> new SortColumn(mapping, i < sort.size() ? sort.get(i) : TIE_BREAK, next));
    return false;
  }

  @Override
  public void collectMatches(SegmentSearch search) {
    narrow(search);
    offerAll(search);
  }

  @Override
  public void collectAmong(SegmentSearch search) {
    narrow(search);
    if (!search.window().isEmpty()) {
      search.retainMatches();
      offerAll(search);
    }
  }

  @Override
  public List<Candidate> hits() {
    finishSegment();
    return worstFirst.stream().sorted(order).toList();
  }

  private void finishSegment() {
    if (sorter != null) {
      sorter.forEach(this::offer);
      sorter = null;
    }
  }

  private void narrow(SegmentSearch search) {
    IdOrder ids = requireNonNull(segment).idOrder();
    if (ids != null) {
      if (sorter == null) {
        sorter = new SegmentSorter(columns, ids, limit, after, last == null ? null : keysOf(last));
      }
      sorter.narrow(search);
      return;
    }
    Value bar = last == null ? null : last.sortValues().getFirst();
    if (bar instanceof Value.Numeric(long number)) {
      columns[0].retainUpTo(search.window(), number);
    } else if (bar instanceof Value.Score(float score) && firstKey.descending()) {
      search.narrowToScore(score);
    }
  }

  private static List<Value> keysOf(Candidate hit) {
    var keys = new ArrayList<>(hit.sortValues());
    keys.add(new Value.Text(new String(hit.id(), UTF_8)));
    return keys;
  }

  private void offerAll(SegmentSearch search) {
    if (sorter != null) {
      sorter.collect(search);
    } else if (needsScores) {
      search.scoreWindow(this::offer);
    } else {
      search.window().forEach(doc -> offer(doc, Float.NaN));
    }
  }

  private void offer(int doc, float score) {
    Value first = columns[0].value(doc, score);
    if (last != null
        && HitOrder.compareValue(first, last.sortValues().getFirst(), firstKey.descending()) > 0) {
      return;
    }
    var all = new Value[sort.size()];
    Arrays.setAll(all, i -> i == 0 ? first : columns[i].value(doc, score));
    List<Value> values = Arrays.asList(all);
    Segment current = requireNonNull(segment);
    if ((after == null || hitOrder.compareValues(values, after) > 0)
        && beatsLast(current, doc, values)) {
      worstFirst.add(new Candidate(current, doc, current.id(doc), score, values));
      if (worstFirst.size() > limit) {
        worstFirst.remove();
      }
      last = worstFirst.size() == limit ? worstFirst.element() : null;
    }
  }

  private boolean beatsLast(Segment current, int doc, List<Value> values) {
    if (last == null) {
      return true;
    }
    int comparison = hitOrder.compareValues(values, last.sortValues());
    return (comparison != 0 ? comparison : current.compareId(doc, last.id())) < 0;
  }
}
