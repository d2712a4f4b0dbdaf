package quillstone.engine.match;

import static quillstone.engine.segment.Vectors.INTS;

import jdk.incubator.vector.IntVector;
import org.apache.lucene.util.ArrayUtil;
import quillstone.engine.segment.Positions;
import quillstone.engine.segment.Postings;

/**
 * One word of a phrase, in a few documents at a time. Its <em>starts</em> in a document are the
 * positions at which it would have the phrase begin.
 */
final class PhraseWord {
  static final int MAX_DOCS = 64;

  /** Searching for one position costs about as much as reading so many. */
  private static final int SEARCH_COST = 48;

  /** Room for the widest vector after the last position. */
  private static final int SLACK = 16;

  private final Postings postings;
  private final Positions positions;
  private final int offset;
  private final int[] ranks = new int[MAX_DOCS];
  private final int[] indexes = new int[MAX_DOCS];

  /** Its positions in the document that it has turned to. */
  private int[] own = new int[0];

  PhraseWord(Postings postings, int offset) {
    this.postings = postings;
    this.offset = offset;
    positions = postings.positions();
  }

  int documentCount() {
    return postings.size();
  }

  /** Finds its positions in so many ascending documents, which must all hold it. */
  void locate(int[] docs, int count) {
    var _ = postings.find(docs, count, indexes, ranks);
    positions.prefetch(ranks, count);
  }

  /** Turns to one of the located documents, and returns how many starts it has there. */
  int turnTo(int located) {
    return turnTo(located, Integer.MAX_VALUE);
  }

  /** The same, as if it had no more than so many. */
  int turnTo(int located, int limit) {
    int count = Math.min(limit, positions.seek(ranks[located]));
    var _ = read(count);
    return count;
  }

  int start(int index) {
    return own[index] - offset;
  }

  /** Keeps the starts that it has too in one of the located documents: see {@link Positions}. */
  int retain(int located, int[] starts, int from, int to, int target) {
    int frequency = positions.seek(ranks[located]);
    if (frequency > (long) (to - from) * SEARCH_COST) {
      return positions.retain(starts, from, to, offset, target);
    }
    int[] all = read(frequency);
    IntVector.broadcast(INTS, Integer.MAX_VALUE).intoArray(all, frequency);
    int end = target;
    for (int i = from, at = 0; i < to; i++) {
      int wanted = starts[i] + offset;
      while (all[at + INTS.length() - 1] < wanted) {
        at += INTS.length();
      }
      starts[end] = starts[i];
      end += IntVector.fromArray(INTS, all, at).eq(wanted).trueCount();
    }
    return end;
  }

  private int[] read(int count) {
    own = ArrayUtil.growNoCopy(own, count + SLACK);
    positions.read(count, own, 0);
    return own;
  }
}
