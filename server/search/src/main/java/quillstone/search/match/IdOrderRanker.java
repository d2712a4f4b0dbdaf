package quillstone.search.match;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import quillstone.index.segment.DocWindow;
import quillstone.index.segment.IdOrder;
import quillstone.index.segment.Segment;

/**
 * Ranks a segment whose matches are many and all tie, by trying its documents in order of id until
 * there are enough. The cost then depends on the hits that are wanted, and not on the segment.
 */
final class IdOrderRanker {
  /** A try, in which every read misses the cache, costs as much as this many bits of a window. */
  private static final int DOCS_PER_TRY = 512;

  /** The same in matches, whose ranks a window has to read. */
  private static final int MATCHES_PER_TRY = 12;

  /** What passing a hit through the heap costs, with those that it later loses to. */
  private static final int TRIES_PER_HIT = 6;

  private static final int CHUNK_BITS = 8;
  private static final int CHUNK = 1 << CHUNK_BITS;

  private final Matcher root;
  private final Segment segment;
  private final IdOrder order;
  private final IntPredicate isSearched;
  private final List<ScoredDoc> hits = new ArrayList<>();

  /** Each document of a chunk, above its place in the chunk. */
  private final int[] entries = new int[CHUNK];

  /** By place in the chunk, the document if it matches, and otherwise -1. */
  private final int[] matches = new int[CHUNK];

  IdOrderRanker(Matcher root, Segment segment, IdOrder order, IntPredicate isSearched) {
    this.root = root;
    this.segment = segment;
    this.order = order;
    this.isSearched = isSearched;
  }

  /**
   * False, with nothing offered, if the matches prove too rare or not to tie.
   *
   * @param searchedDocs how many of the segment's documents lie in the wanted shards
   */
  boolean rank(TopScores top, int searchedDocs) {
    int first = top.firstRankNotShown(segment, root.maxScore);
    if (first < 0) {
      return false;
    }
    int end = top.endOfWantedRanks(segment, root.maxScore);
    double density = Math.min(1, root.estimate / (double) segment.size());
    double budget =
        searchedDocs * (1.0 / DOCS_PER_TRY + density / MATCHES_PER_TRY)
            + (double) TRIES_PER_HIT * top.limit();
    double triesPerMatch = segment.size() / (density * searchedDocs);
    for (int rank = first; rank < end && hits.size() < top.limit(); ) {
      double tries = Math.min(end - rank, (top.limit() - hits.size()) * triesPerMatch);
      int size = (int) Math.min(Math.min(CHUNK, end - rank), 1.25 * tries + 2);
      if (rank - first + tries > (rank == first ? budget : 2 * budget) || !tryChunk(rank, size)) {
        return false;
      }
      rank += size;
      triesPerMatch = (rank - first) / (hits.size() + 0.5);
    }
    // A document that was not tried, or that an earlier page seemed to have, may score less.
    if (hits.size() < top.limit() && root.maxScore > top.barScore()) {
      return false;
    }
    top.settle(hits);
    return true;
  }

  /** A matcher takes ascending documents of one window. False if some match does not tie. */
  private boolean tryChunk(int firstRank, int size) {
    int count = 0;
    for (int place = 0; place < size; place++) {
      int doc = order.doc(firstRank + place);
      entries[count] = (doc << CHUNK_BITS) | place;
      count += isSearched.test(doc) ? 1 : 0;
    }
    Arrays.sort(entries, 0, count);
    Arrays.fill(matches, 0, size, -1);
    DocBatch batch = DocBatch.ofThread();
    for (int from = 0, to = 0; from < count; from = to) {
      for (; to < count && windowOf(entries[to]) == windowOf(entries[from]); to++) {
        batch.docs[to - from] = entries[to] >> CHUNK_BITS;
      }
      batch.size = to - from;
      root.score(batch, Precision.EXACT);
      for (int i = from; i < to; i++) {
        if (batch.scores[i - from] == root.maxScore) {
          matches[entries[i] % CHUNK] = entries[i] >> CHUNK_BITS;
        } else if (batch.scores[i - from] != Matcher.NO_MATCH) {
          return false;
        }
      }
    }
    for (int place = 0; place < size; place++) {
      if (matches[place] >= 0) {
        hits.add(new ScoredDoc(segment, matches[place], root.maxScore));
      }
    }
    return true;
  }

  private static int windowOf(int entry) {
    return (entry >> CHUNK_BITS) / DocWindow.MAX_DOCS;
  }
}
