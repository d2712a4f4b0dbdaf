package quillstone.search.match;

import static quillstone.index.segment.Vectors.INTS;

import jdk.incubator.vector.IntVector;
import quillstone.index.segment.Occurrences;
import quillstone.index.segment.Positions;

/**
 * One word of a phrase, in a few documents at a time. Its <em>starts</em> in a document are the
 * positions at which it would have the phrase begin.
 */
final class PhraseWord {
  static final int MAX_DOCS = 64;

  /** About the heap of one word, with its reader of positions. */
  static final int BYTES = 700;

  /** Searching for one position costs about as much as reading so many. */
  private static final int SEARCH_COST = 24;

  /** Room for the widest vector after the last position. */
  private static final int SLACK = 16;

  private final Workspace space;
  private final Occurrences postings;
  private final Positions positions;
  private final int offset;
  private final int[] ranks = new int[MAX_DOCS];
  private final int[] indexes = new int[MAX_DOCS];

  // Where the workspace has its positions in the document that it has turned to, and how many.
  private int first;
  private int frequency;

  PhraseWord(Workspace space, Occurrences postings, int offset) {
    this.space = space;
    this.postings = postings;
    this.offset = offset;
    positions = postings.positions();
  }

  /**
   * Turns all the words to one of the located documents. A word that repeats shares its positions,
   * so together they have no more than the document has.
   *
   * @param originals for each word, the index of the first that is the same
   */
  static void turnAll(PhraseWord[] words, int[] originals, int located) {
    int total = 0;
    for (int i = 0; i < words.length; i++) {
      PhraseWord word = words[i];
      boolean repeats = originals[i] < i;
      word.first = repeats ? words[originals[i]].first : total;
      word.frequency = repeats ? words[originals[i]].frequency : word.seek(located);
      total += repeats ? 0 : word.frequency;
    }
    Workspace space = words[0].space;
    space.account.poll(total + words.length);
    space.growPositions(total + SLACK);
    for (int i = 0; i < words.length; i++) {
      if (originals[i] == i) {
        words[i].positions.read(words[i].frequency, space.positions, words[i].first);
      }
    }
  }

  int documentCount() {
    return postings.size();
  }

  /** Finds its positions in so many ascending documents, which must all hold it. */
  void locate(int[] docs, int count) {
    space.account.poll(count);
    var _ = postings.find(docs, count, indexes, ranks);
    positions.prefetch(ranks, count);
  }

  /** How many starts it has in the document that {@link #turnAll} has turned it to. */
  int frequency() {
    return frequency;
  }

  /**
   * Turns to one of the located documents, and returns how many starts it has there, up to a limit.
   * They are good until any word is next turned or asked to retain.
   */
  int turnTo(int located, int limit) {
    int count = Math.min(limit, seek(located));
    var _ = read(count);
    return count;
  }

  int start(int index) {
    return space.positions[first + index] - offset;
  }

  /** Keeps the starts that it has too in one of the located documents: see {@link Positions}. */
  int retain(int located, int[] starts, int from, int to, int target) {
    int count = seek(located);
    space.account.poll(to - from);
    if (count > (long) (to - from) * SEARCH_COST) {
      return positions.retain(starts, from, to, offset, target);
    }
    int[] all = read(count);
    IntVector.broadcast(INTS, Integer.MAX_VALUE).intoArray(all, count);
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

  private int seek(int located) {
    return positions.seek(ranks[located]);
  }

  private int[] read(int count) {
    space.account.poll(count);
    space.growPositions(count + SLACK);
    positions.read(count, space.positions, 0);
    return space.positions;
  }
}
