package quillstone.engine.match;

import quillstone.engine.segment.Positions;
import quillstone.engine.segment.Postings;

/**
 * One word of a phrase, in a few documents at a time. Its <em>starts</em> in a document are the
 * positions at which it would have the phrase begin.
 */
final class PhraseWord {
  static final int MAX_DOCS = 64;

  private final Postings postings;
  private final Positions positions;
  private final int offset;
  private final int[] frequencies = new int[MAX_DOCS];
  private final long[] marks = new long[MAX_DOCS];

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the loads.
  private int touched;

  PhraseWord(Postings postings, int offset) {
    this.postings = postings;
    this.offset = offset;
    positions = postings.positions();
  }

  int documentCount() {
    return postings.size();
  }

  /**
   * Finds its positions in so many documents, which must all hold it. The loops are short, so that
   * the processor overlaps their cache misses.
   */
  void locate(int[] docs, int count) {
    int[] ranks = frequencies;
    for (int i = 0; i < count; i++) {
      ranks[i] = postings.rank(docs[i]);
    }
    int loaded = 0;
    for (int i = 0; i < count; i++) {
      frequencies[i] = positions.seek(ranks[i]);
      marks[i] = positions.mark();
      loaded += positions.at(0);
    }
    touched = loaded;
  }

  /** Turns to one of the located documents, and returns how many starts it has there. */
  int turnTo(int located) {
    positions.reset(marks[located]);
    return frequencies[located];
  }

  int start(int index) {
    return positions.at(index) - offset;
  }
}
