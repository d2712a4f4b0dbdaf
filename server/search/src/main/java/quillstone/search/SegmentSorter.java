package quillstone.search;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.DocWindow;
import quillstone.index.segment.IdOrder;
import quillstone.index.segment.NumberRange;
import quillstone.model.search.Value;
import quillstone.search.SortColumn.Kind;
import quillstone.search.match.SegmentSearch;
import quillstone.search.match.TieBar;

/**
 * The first hits of a sort in one written segment, found without reading a value or an id. A hit is
 * a <em>row</em>: its {@linkplain SortColumn place} for each key, and then for its id.
 */
final class SegmentSorter {
  /** So many documents are looked at sooner than their ties are taken out in bulk. */
  private static final int FEW_DOCS = 256;

  /** Reading a keyword's postings costs as much as looking at this many documents. */
  private static final int DOCS_PER_KEYWORD = 4;

  /** The sort's keys, and then the ascending id that breaks ties. */
  private final SortColumn[] columns;

  private final IdOrder ids;
  private final BestRows best;
  private final WindowScores scores;

  /** The key that is the score, or -1. */
  private final int scoreKey;

  /** A hit must come after this row, and before {@link #bar}. */
  private final long[] after;

  private long[] bar;
  private long[] row;

  /** If the first key is a keyword, the documents that could once pass the bar by it. */
  private @Nullable DocWindow contenders;

  /**
   * Makes a sorter with no hits.
   *
   * @param after the values of the last hit of earlier pages
   * @param last the values and the id of the hit to beat
   */
  SegmentSorter(
      SortColumn[] columns,
      IdOrder ids,
      BestRows best,
      WindowScores scores,
      @Nullable List<Value> after,
      @Nullable List<Value> last) {
    this.columns = columns;
    this.ids = ids;
    this.best = best;
    this.scores = scores;
    scoreKey = Arrays.stream(columns).map(column -> column.kind).toList().indexOf(Kind.SCORE);
    this.after = after == null ? rowOf(List.of(), -SortColumn.LAST) : rowOf(after, SortColumn.LAST);
    bar = rowOf(last == null ? List.of() : last, SortColumn.LAST + 1);
    row = new long[columns.length];
  }

  /** Removes in bulk most of the window's documents that cannot be hits. */
  void narrow(SegmentSearch search) {
    SortColumn first = columns[0];
    DocWindow window = search.window();
    if (first.kind == Kind.ID) {
      ids.retain(window, first.fromIndex(after[0], bar[0]), first.toIndex(after[0], bar[0]));
    } else if (bar[0] < SortColumn.LAST && first.kind == Kind.NUMBER && !first.missingFirst) {
      narrowByPlaces(window, bar[0]);
      if (columns[1].kind == Kind.ID && window.count() > FEW_DOCS) {
        removeLosingTies(window);
      }
    } else if (contenders != null) {
      window.retainAll(window.spareCopyOf(contenders));
    } else if (bar[0] < SortColumn.LAST && first.kind == Kind.SCORE && first.descending) {
      scores.narrow(search, first.scoreAt(bar[0]));
    }
  }

  /** Takes the hits of a window that holds only matches, and leaves the window undefined. */
  void collect(SegmentSearch search) {
    SortColumn first = columns[0];
    if (first.kind == Kind.KEYWORD
        && !first.missingFirst
        && contenders == null
        && bar[0] < SortColumn.LAST) {
      int keywords = first.toIndex(after[0], bar[0]) - first.fromIndex(after[0], bar[0]);
      if ((long) keywords * DOCS_PER_KEYWORD + FEW_DOCS < search.window().count()) {
        contenders = first.withKeywordBetween(after[0], bar[0]);
        narrow(search);
      }
    }
    scores.startWindow(search);
    if (scoreKey == 0 && first.descending) {
      scores.scoreAbove(search, new ScoreBar(), (doc, score) -> offer(search, doc, score));
    } else if (scoreKey == 0) {
      scores.scoreAll(search, (doc, score) -> offer(search, doc, score));
    } else if (search.goesBackward()) {
      search.window().forEachBackward(doc -> offer(search, doc, Float.NaN));
    } else {
      search.window().forEach(doc -> offer(search, doc, Float.NaN));
    }
  }

  /** Gives up the hits, the best first, with a score of NaN if the sort has none. */
  void forEach(SegmentSearch.ScoreSink sink) {
    SortColumn byId = columns[columns.length - 1];
    for (long[] hit : best.drain()) {
      long place = hit[columns.length - 1];
      sink.accept(
          ids.doc(byId.fromIndex(place, place)),
          scoreKey < 0 ? Float.NaN : columns[scoreKey].scoreAt(hit[scoreKey]));
    }
  }

  private long[] rowOf(List<Value> values, long otherwise) {
    long[] places = new long[columns.length];
    Arrays.setAll(places, i -> i < values.size() ? columns[i].placeOf(values.get(i)) : otherwise);
    return places;
  }

  private void narrowByPlaces(DocWindow window, long last) {
    narrow(window, columns[0].between(after[0], last));
  }

  private static void narrow(DocWindow window, @Nullable NumberRange range) {
    if (range == null) {
      window.clear();
    } else {
      range.narrow(window);
    }
  }

  /** A document that does not beat the bar's number can only win by its id. */
  private void removeLosingTies(DocWindow window) {
    int fromRank = columns[1].fromIndex(-SortColumn.LAST, bar[1]);
    int toRank = columns[1].toIndex(-SortColumn.LAST, bar[1]);
    NumberRange tied = columns[0].between(bar[0], bar[0]);
    long tiesHere =
        tied == null
            ? 0
            : (long) tied.estimate() * (window.to() - window.from()) / columns[0].documents();
    if (toRank - fromRank < Math.min(window.count(), tiesHere)) {
      DocWindow better = window.spareCopyOf(window);
      narrowByPlaces(better, bar[0] - 1);
      DocWindow earlier = better.spareCopyOf(window);
      ids.retain(earlier, fromRank, toRank);
      earlier.addAll(better);
      window.retainAll(earlier);
    }
  }

  /** Reads only as many keys as it takes to turn the document away. */
  private void offer(SegmentSearch search, int doc, float queryScore) {
    float score = Float.NaN;
    boolean tiesWithAfter = true;
    boolean tiesWithBar = true;
    for (int key = 0; key < columns.length; key++) {
      if (key == scoreKey) {
        score = scores.score(doc, key == 0 ? queryScore : search.score(doc));
      }
      long place = columns[key].place(doc, score);
      if ((tiesWithBar && place > bar[key]) || (tiesWithAfter && place < after[key])) {
        return;
      }
      tiesWithBar &= place == bar[key];
      tiesWithAfter &= place == after[key];
      row[key] = place;
    }
    row = best.add(row, doc);
    long[] last = best.last();
    bar = last == null ? bar : last;
  }

  /** The bar of a sort that has the best score first. */
  private final class ScoreBar implements TieBar {
    @Override
    public float score() {
      return bar[0] < SortColumn.LAST ? columns[0].scoreAt(bar[0]) : 0;
    }

    @Override
    public void retainWinners(DocWindow window) {
      if (bar[1] < SortColumn.LAST && columns[1].kind == Kind.NUMBER && !columns[1].missingFirst) {
        SegmentSorter.narrow(window, columns[1].between(-SortColumn.LAST, bar[1]));
      }
    }
  }
}
