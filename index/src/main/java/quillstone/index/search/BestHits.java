package quillstone.index.search;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import quillstone.index.disk.Held;
import quillstone.index.disk.RowTable;
import quillstone.model.schema.Mapping;
import quillstone.model.search.HitOrder;
import quillstone.model.search.Search;
import quillstone.model.search.SortKey;
import quillstone.model.search.Value;

/** The best matches so far, in {@link HitOrder}. */
final class BestHits {
  private static final SortKey BEST_SCORE_FIRST = new SortKey(SortKey.SCORE, true);

  record Candidate(int shard, Held held, BytesRef id, float score, List<Value> sortValues) {}

  private final Mapping mapping;
  private final Search search;
  private final HitOrder hitOrder;
  private final boolean byScore;
  private final Comparator<Candidate> order;
  private final PriorityQueue<Candidate> worstFirst;
  private float floor;

  /** What a match must beat: null until there are enough. */
  private @Nullable Candidate last;

  BestHits(Mapping mapping, Search search, float givenFloor) {
    this.mapping = mapping;
    this.search = search;
    hitOrder = new HitOrder(search.sort());
    byScore = search.sort().isEmpty() || search.sort().getFirst().equals(BEST_SCORE_FIRST);
    floor = search.sort().isEmpty() ? givenFloor : 0;
    Comparator<Candidate> byValues = (a, b) -> compare(a.score, a.sortValues, b);
    order = byValues.thenComparing(Candidate::id);
    worstFirst = new PriorityQueue<>(order.reversed());
  }

  boolean needsScores() {
    return search.limit() > 0
        && (byScore || search.sort().stream().anyMatch(key -> key.field().equals(SortKey.SCORE)));
  }

  /** Whether a higher score always wins, so that there is a floor. */
  boolean byScore() {
    return byScore;
  }

  /** No match that scores below this is wanted. */
  float floor() {
    return floor;
  }

  List<Candidate> inOrder() {
    return worstFirst.stream().sorted(order).toList();
  }

  InLeaf in(Leaf leaf) throws IOException {
    return new InLeaf(leaf);
  }

  private int compare(float score, List<Value> sortValues, Candidate other) {
    return sortValues.isEmpty()
        ? Float.compare(other.score, score)
        : hitOrder.compareValues(sortValues, other.sortValues);
  }

  /** Takes one leaf's matches, in order of document. */
  final class InLeaf {
    private final Leaf leaf;
    private final SortValues[] keys = new SortValues[search.sort().size()];
    private RowTable.@Nullable Test beatsLastById;

    private InLeaf(Leaf leaf) throws IOException {
      this.leaf = leaf;
      for (int i = 0; i < keys.length; i++) {
        keys[i] = SortValues.of(mapping, search.sort().get(i), leaf);
      }
    }

    void offer(int document, float score) throws IOException {
      if (score < floor) {
        return;
      }
      List<Value> values = keys.length == 0 ? List.of() : valuesIfWanted(document, score);
      if (values == null || (last != null && !beats(last, document, score, values))) {
        return;
      }
      Held held = leaf.held(document);
      worstFirst.add(new Candidate(leaf.shardOf(document), held, held.id(), score, values));
      if (worstFirst.size() > search.limit()) {
        worstFirst.remove();
      }
      if (worstFirst.size() == search.limit()) {
        last = worstFirst.element();
        beatsLastById = null;
        floor = byScore ? last.score : 0;
      }
    }

    /** Most matches lose on the first key, and their other values are never read. */
    private @Nullable List<Value> valuesIfWanted(int document, float score) throws IOException {
      Value first = keys[0].of(document, score);
      boolean descending = search.sort().getFirst().descending();
      if (last != null
          && HitOrder.compareValue(first, last.sortValues.getFirst(), descending) > 0) {
        return null;
      }
      var values = new ArrayList<Value>(keys.length);
      values.add(first);
      for (int i = 1; i < keys.length; i++) {
        values.add(keys[i].of(document, score));
      }
      List<Value> after = search.after();
      return after == null || hitOrder.compareValues(values, after) > 0 ? values : null;
    }

    private boolean beats(Candidate other, int document, float score, List<Value> values)
        throws IOException {
      int comparison = compare(score, values, other);
      if (comparison != 0) {
        return comparison < 0;
      }
      if (beatsLastById == null) {
        beatsLastById = leaf.idsThrough(other.id);
      }
      return beatsLastById.passes(document);
    }
  }
}
