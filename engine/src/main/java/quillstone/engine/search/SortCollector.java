package quillstone.engine.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;
import quillstone.engine.match.SegmentSearch;
import quillstone.engine.segment.DocWindow;
import quillstone.engine.segment.FieldIndex;
import quillstone.engine.segment.Segment;
import quillstone.model.schema.Mapping;
import quillstone.model.search.HitOrder;
import quillstone.model.search.Search;
import quillstone.model.search.SortKey;
import quillstone.model.search.Value;

/** The best hits in {@link HitOrder} of a search that names a sort. Its limit is positive. */
final class SortCollector implements HitCollector {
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
    columns = new SortColumn[sort.size()];
  }

  @Override
  public void startSegment(Segment next) {
    segment = next;
    for (int i = 0; i < columns.length; i++) {
      int number = mapping.numberOf(sort.get(i).field());
      FieldIndex field = number < 0 ? null : next.field(number);
      columns[i] = new SortColumn(field == null ? null : field.column(), sort.get(i).descending());
    }
  }

  @Override
  public void collectMatches(SegmentSearch search) {
    narrow(search);
    offerAll(search);
  }

  @Override
  public void collectAmong(SegmentSearch search) {
    narrow(search);
    search.retainMatches();
    offerAll(search);
  }

  @Override
  public List<Candidate> hits() {
    return worstFirst.stream().sorted(order).toList();
  }

  /** Removes in bulk what cannot reach the last hit's first value. */
  private void narrow(SegmentSearch search) {
    Value bar = last == null ? null : last.sortValues().getFirst();
    if (bar instanceof Value.Numeric(long number)) {
      columns[0].narrow(search.window(), number);
    } else if (bar instanceof Value.Score(float score) && firstKey.descending()) {
      search.narrowToScore(score);
    }
  }

  private void offerAll(SegmentSearch search) {
    Segment current = requireNonNull(segment);
    DocWindow window = search.window();
    SortColumn first = columns[0];
    for (int doc = window.next(window.from()); doc >= 0; doc = window.next(doc + 1)) {
      if (first.mayBeWanted(doc)) {
        offer(current, doc, needsScores ? search.score(doc) : Float.NaN);
      }
    }
  }

  private void offer(Segment current, int doc, float score) {
    Value first = value(0, current, doc, score);
    if (last != null && compareFirst(first, last.sortValues()) > 0) {
      columns[0].dropLater();
      return;
    }
    if (after != null && compareFirst(first, after) < 0) {
      columns[0].dropEarlier();
      return;
    }
    var all = new Value[columns.length];
    all[0] = first;
    for (int i = 1; i < all.length; i++) {
      all[i] = value(i, current, doc, score);
    }
    List<Value> values = Arrays.asList(all);
    if ((after == null || hitOrder.compareValues(values, after) > 0)
        && beatsLast(current, doc, values)) {
      worstFirst.add(new Candidate(current, doc, current.id(doc), score, values));
      if (worstFirst.size() > limit) {
        worstFirst.remove();
      }
      last = worstFirst.size() == limit ? worstFirst.element() : null;
    }
  }

  private int compareFirst(Value first, List<Value> others) {
    return HitOrder.compareValue(first, others.getFirst(), firstKey.descending());
  }

  private boolean beatsLast(Segment current, int doc, List<Value> values) {
    if (last == null) {
      return true;
    }
    int comparison = hitOrder.compareValues(values, last.sortValues());
    return (comparison != 0 ? comparison : current.compareId(doc, last.id())) < 0;
  }

  private Value value(int key, Segment current, int doc, float score) {
    return switch (sort.get(key).field()) {
      case SortKey.SCORE -> new Value.Score(score);
      case SortKey.ID -> new Value.Text(new String(current.id(doc), UTF_8));
      default -> columns[key].value(doc);
    };
  }
}
