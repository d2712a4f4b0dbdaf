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
  private final int[] ranks = new int[MAX_DOCS];
  private final int[] frequencies = new int[MAX_DOCS];
  private final long[] marks = new long[MAX_DOCS];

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
    var _ = postings.find(docs, count, frequencies, ranks);
    positions.prefetch(ranks, count);
    for (int i = 0; i < count; i++) {
      frequencies[i] = positions.seek(ranks[i]);
      marks[i] = positions.mark();
    }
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
