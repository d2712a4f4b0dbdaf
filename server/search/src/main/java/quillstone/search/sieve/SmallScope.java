package quillstone.search.sieve;

import static jdk.incubator.vector.VectorOperators.GE;
import static jdk.incubator.vector.VectorOperators.ULT;
import static quillstone.index.segment.Vectors.INTS;

import java.util.Arrays;
import java.util.List;
import jdk.incubator.vector.IntVector;
import quillstone.index.segment.DocWindow;
import quillstone.index.segment.PostingBatch;
import quillstone.index.segment.Postings;
import quillstone.index.segment.SegmentView;
import quillstone.model.cluster.ShardSet;

/**
 * The documents of some shards in some segments, each with a <em>place</em> in one short row, and a
 * sum for each place. Owned by one thread, and reused.
 */
final class SmallScope {
  /** Seeking one range costs about as much as reading so many postings. */
  private static final int POSTINGS_PER_SEEK = 100;

  /** For each view: its ascending ranges, each a start and an end. */
  final int[][] ranges = new int[SegmentSieve.MAX_VIEWS][];

  /** For each view its first place, and then the end. */
  private final int[] firstPlaces = new int[SegmentSieve.MAX_VIEWS + 1];

  /** As those of {@link Candidates}. One counts only if it is touched, so none is cleared. */
  private final int[] sums = new int[SegmentSieve.MAX_DOCS];

  private final long[] touched = new long[SegmentSieve.MAX_DOCS / Long.SIZE];

  /** Returns a bit for each view that has any such documents, or -1 if they are too many. */
  int cover(List<SegmentView> views, ShardSet shards) {
    int occupied = 0;
    int places = 0;
    for (int view = 0; view < views.size(); view++) {
      int[] own = views.get(view).segment().ranges(shards);
      for (int i = 0; i < own.length; i += 2) {
        places += own[i + 1] - own[i];
      }
      ranges[view] = own;
      firstPlaces[view + 1] = places;
      occupied |= own.length == 0 ? 0 : 1 << view;
    }
    return places <= sums.length ? occupied : -1;
  }

  /** Whether a list is sooner read whole than range by range. */
  boolean readsWhole(int view, Postings list) {
    return list.size() <= POSTINGS_PER_SEEK * (ranges[view].length / 2);
  }

  void clearSums(int views) {
    Arrays.fill(touched, 0, Math.ceilDiv(firstPlaces[views], Long.SIZE), 0);
  }

  /** Keeps a batch's postings that lie in a view's ranges, with places for their documents. */
  void toPlaces(int view, PostingBatch batch) {
    int[] own = ranges[view];
    int kept = 0;
    for (int at = 0, size = batch.size; at < size; at += INTS.length()) {
      var docs = IntVector.fromArray(INTS, batch.docs, at);
      var places = IntVector.broadcast(INTS, -1);
      for (int i = 0, first = firstPlaces[view]; i < own.length; i += 2) {
        var offsets = docs.sub(own[i]);
        places = places.blend(offsets.add(first), offsets.compare(ULT, own[i + 1] - own[i]));
        first += own[i + 1] - own[i];
      }
      var inside = places.compare(GE, 0).and(Candidates.LANES.lt(size - at));
      places.compress(inside).intoArray(batch.docs, kept);
      IntVector.fromArray(INTS, batch.impacts, at).compress(inside).intoArray(batch.impacts, kept);
      kept += inside.trueCount();
    }
    batch.size = kept;
  }

  /** Adds units, which the batch has for impacts, to its places, which then meet these clauses. */
  void add(PostingBatch batch, int clauses) {
    for (int i = 0; i < batch.size; i++) {
      int place = batch.docs[i];
      long word = touched[place >> 6];
      sums[place] = ((sums[place] & -((int) (word >> place) & 1)) + batch.impacts[i]) | clauses;
      touched[place >> 6] = word | (1L << place);
    }
  }

  /** Makes ascending candidates of the touched places, each a view above a document. */
  void takeCandidates(int views, int need, int clauses, Candidates out) {
    out.size = 0;
    out.makeRoom(firstPlaces[views] + Long.SIZE);
    for (int word = 0; word * Long.SIZE < firstPlaces[views]; word++) {
      out.size = DocWindow.appendDocs(touched[word], word, out.docs, out.size);
    }
    for (int i = 0; i < out.size; i++) {
      out.sums[i] = sums[out.docs[i]];
    }
    out.retain(need, clauses);
    for (int view = 0, i = 0; i < out.size; view++) {
      int[] own = ranges[view];
      for (int edge = 0, first = firstPlaces[view];
          i < out.size && out.docs[i] < firstPlaces[view + 1];
          edge += 2) {
        int shift = (view << SegmentSieve.DOC_BITS) + own[edge] - first;
        first += own[edge + 1] - own[edge];
        while (i < out.size && out.docs[i] < first) {
          out.docs[i++] += shift;
        }
      }
    }
  }
}
