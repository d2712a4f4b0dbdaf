package quillstone.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.Bisection;
import quillstone.index.segment.DocWindow;
import quillstone.index.segment.IdOrder;
import quillstone.index.segment.Segment;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Collapse;
import quillstone.model.search.HitOrder;
import quillstone.model.search.ScoreFloor;
import quillstone.model.search.Search;
import quillstone.model.search.SortKey;
import quillstone.model.search.Task;
import quillstone.model.search.Value;
import quillstone.search.HitCollector.Candidate;
import quillstone.search.account.SearchAccount;
import quillstone.search.match.SegmentSearch;
import quillstone.search.match.WindowFilter;

/**
 * The best hits in {@link HitOrder} of a search that names a sort, or that refines its order by
 * score. Its limit is positive. It compares values only for the write buffer, and for the hits that
 * a {@link SegmentSorter} leaves.
 */
final class SortCollector implements HitCollector {
  private static final SortKey TIE_BREAK = new SortKey(SortKey.ID, false);

  /** About the heap of one key of one hit without its text: its value, and its place in a row. */
  private static final int KEY_BYTES = 64;

  /** A hit's group takes as much heap as so many keys. */
  private static final int KEYS_PER_GROUP = 4;

  private final SearchAccount account;
  private final Mapping mapping;
  private final List<SortKey> sort;
  private final SortKey firstKey;
  private final @Nullable List<Value> after;
  private final int limit;
  private final boolean needsScores;

  /** A blend is no value of a column, so it has no place, and segments are read as a buffer is. */
  private final boolean blends;

  private final HitOrder hitOrder;
  private final Comparator<Candidate> order;
  private final SortColumn[] columns;
  private final @Nullable Collapse collapse;
  private final WindowScores scores;

  /** Null if the search names a sort. Otherwise its hits carry no value for their one key. */
  private final @Nullable ScoreFloor floor;

  /** The field of the collapse in the segment at hand. */
  private @Nullable SortColumn groups;

  /** Hits of the write buffer that wait to be sorted into {@link #hits}. */
  private final List<Candidate> pending = new ArrayList<>();

  private List<Candidate> hits = List.of();
  private @Nullable Segment segment;

  /** Null for the write buffer. */
  private @Nullable SegmentSorter sorter;

  /** What a match must beat: null until there are enough. */
  private @Nullable Candidate last;

  /** What is charged for the text of the values in {@link #hits} and {@link #pending}. */
  private long valueBytes;

  /** The largest segment so far, for which a sorter may make one bitmap. */
  private int mostDocs;

  SortCollector(Task.Rank task, WindowFilter.Factory filters) {
    Search search = task.search();
    account = filters.account();

    mapping = filters.collection().mapping();
    floor = search.sort().isEmpty() ? task.floor() : null;
    sort = floor == null ? search.sort() : List.of(new SortKey(SortKey.SCORE, true));
    collapse = search.collapse();
    scores = WindowScores.of(task, filters);
    account.charge(
        (long) KEY_BYTES
            * search.limit()
            * (sort.size() + (collapse == null ? 0 : KEYS_PER_GROUP)));
    firstKey = sort.getFirst();
    after = search.after();
    limit = search.limit();
    needsScores = sort.stream().anyMatch(key -> key.field().equals(SortKey.SCORE));
    blends = sort.stream().anyMatch(key -> key.blend() != null);
    hitOrder = new HitOrder(sort);
    order =
        Comparator.comparing(Candidate::sortValues, hitOrder::compareValues)
            .thenComparing((a, b) -> a.segment().compareId(a.doc(), idOf(b)));
    columns = new SortColumn[sort.size() + 1];
  }

  @Override
  public boolean startSegment(Segment next, SegmentSearch search) {
    settle();
    segment = next;
    scores.startSegment(next);
    if (next.size() > mostDocs) {
      account.charge(DocWindow.bytesOf(next.size() - mostDocs));
      mostDocs = next.size();
    }
    Arrays.setAll(
        columns,
        i -> new SortColumn(mapping, i < sort.size() ? sort.get(i) : TIE_BREAK, next, account));
    if (columns[0].runsAgainstDocuments()) {
      search.goBackward();
    }
    groups =
        collapse == null
            ? null
            : new SortColumn(mapping, new SortKey(collapse.field(), false), next, account);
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
    settle();
    if (floor == null) {
      return hits;
    }
    var wanted = new ArrayList<Candidate>(hits.size());
    for (Candidate hit : hits) {
      if (floor.admits(hit.score(), floor.lastId() == null ? "" : new String(idOf(hit), UTF_8))) {
        wanted.add(
            new Candidate(
                hit.segment(),
                hit.doc(),
                hit.score(),
                hit.sortValues().subList(1, hit.sortValues().size())));
      }
    }
    return wanted;
  }

  private void settle() {
    if (sorter == null) {
      pending.sort(order);
    } else {
      sorter.forEach((doc, score) -> keep(candidate(doc, score)));
      sorter = null;
    }
    if (!pending.isEmpty()) {
      hits =
          collapse == null
              ? Bisection.merge(hits, pending, order, limit)
              : collapse.first(
                  limit,
                  Bisection.merge(hits, pending, order, 2 * limit),
                  hit -> hit.sortValues().getLast());
      last = hits.size() == limit ? hits.getLast() : null;
      pending.clear();
      long keptBytes = hits.stream().mapToLong(SortCollector::valueBytesOf).sum();
      account.refund(valueBytes - keptBytes);
      valueBytes = keptBytes;
    }
  }

  private void keep(Candidate hit) {
    long bytes = valueBytesOf(hit);
    valueBytes += bytes;
    account.charge(bytes);
    pending.add(hit);
  }

  private static long valueBytesOf(Candidate hit) {
    return Character.BYTES * Value.textBytes(hit.sortValues());
  }

  private void narrow(SegmentSearch search) {
    IdOrder ids = requireNonNull(segment).idOrder();
    if (ids != null && !blends) {
      if (sorter == null) {
        BestRows rows =
            collapse == null
                ? new BestRows.Ungrouped(limit)
                : new GroupedRows(limit, collapse.hitsPerGroup(), requireNonNull(groups)::group);
        sorter = new SegmentSorter(columns, ids, rows, scores, after, keysToBeat());
      }
      sorter.narrow(search);
      return;
    }
    Value bar = last == null ? null : last.sortValues().getFirst();
    if (bar instanceof Value.Numeric(long number)
        && !firstKey.missingFirst()
        && firstKey.blend() == null) {
      columns[0].retainUpTo(search.window(), number);
    } else if (bar instanceof Value.Score(float score) && firstKey.descending()) {
      scores.narrow(search, score);
    }
  }

  private @Nullable List<Value> keysToBeat() {
    if (last == null) {
      return floor == null || floor.score() == 0 ? null : List.of(new Value.Score(floor.score()));
    }
    var keys = new ArrayList<>(last.sortValues().subList(0, sort.size()));
    keys.add(new Value.Text(new String(idOf(last), UTF_8)));
    return keys;
  }

  private void offerAll(SegmentSearch search) {
    if (sorter != null) {
      sorter.collect(search);
    } else if (needsScores) {
      scores.startWindow(search);
      scores.scoreAll(search, (doc, score) -> offer(doc, scores.score(doc, score)));
    } else {
      search.window().forEach(doc -> offer(doc, Float.NaN));
    }
  }

  private void offer(int doc, float score) {
    Value first = columns[0].value(doc, score);
    if (last != null && firstKey.compare(first, last.sortValues().getFirst()) > 0) {
      return;
    }
    Candidate hit = candidate(doc, score);
    if ((after == null || hitOrder.compareValues(hit.sortValues(), after) > 0)
        && (last == null || order.compare(hit, last) < 0)) {
      keep(hit);
      if (pending.size() == limit) {
        settle();
      }
    }
  }

  private Candidate candidate(int doc, float score) {
    var values = new ArrayList<Value>(columns.length);
    for (int i = 0; i < sort.size(); i++) {
      values.add(columns[i].value(doc, score));
    }
    if (groups != null) {
      values.add(groups.group(doc) < 0 ? new Value.Missing() : groups.value(doc, score));
    }
    return new Candidate(requireNonNull(segment), doc, score, values);
  }

  private static byte[] idOf(Candidate hit) {
    return hit.segment().id(hit.doc());
  }
}
