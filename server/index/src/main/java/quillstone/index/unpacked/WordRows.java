package quillstone.index.unpacked;

import org.apache.lucene.util.ArrayUtil;
import quillstone.index.segment.FieldIndex;
import quillstone.index.segment.HashedTerm;
import quillstone.index.segment.Positions;
import quillstone.index.segment.Postings;
import quillstone.index.segment.TermCursor;

/**
 * A text field turned back into rows of words, from its positions. The words that have pairs are
 * numbered from 1, in order, and every other place is 0. Owned by one thread.
 */
final class WordRows {
  private final FieldIndex field;
  private final int documents;
  private final IntAllocator scratch;
  private final IntMemory memory;
  private final Runnable poll;

  /** For each document and one more, where its row starts. Each row ends with a 0. */
  private final int[] starts;

  private final int[] docs;
  private int[] positions = new int[0];

  /** For each word and one more, where its occurrences start: each a document and a place. */
  private final int[] occurrences;

  private WordRows(
      FieldIndex field, int documents, int words, IntAllocator scratch, Runnable poll) {
    this.field = field;
    this.documents = documents;
    this.scratch = scratch;
    this.poll = poll;
    memory = scratch.memory;
    starts = new int[documents + 1];
    docs = new int[documents + Long.SIZE];
    occurrences = new int[words + 2];
  }

  static WordRows of(
      FieldIndex field, int documents, int words, IntAllocator scratch, Runnable poll) {
    var rows = new WordRows(field, documents, words, scratch, poll);
    rows.readOccurrences();
    return rows;
  }

  /** Lays the rows out. False if two words share a position, so that one has no single follower. */
  boolean fill() {
    for (int doc = 0; doc < documents; doc++) {
      starts[doc] = scratch.allocate(starts[doc] + 1L);
    }
    int taken = 0;
    for (int word = 1; word < occurrences.length - 1; word++) {
      poll.run();
      for (int at = occurrences[word]; at < occurrences[word + 1]; at += 2) {
        int place = starts[memory.get(at)] + memory.get(at + 1);
        memory.set(at + 1, place);
        taken |= memory.get(place);
        memory.set(place, word);
      }
    }
    return taken == 0;
  }

  /**
   * The first of a word's occurrences. Each takes two ints, and the next word's come after them.
   */
  int firstOccurrence(int word) {
    return occurrences[word];
  }

  int doc(int occurrence) {
    return memory.get(occurrence);
  }

  /** Good once {@link #findFollowers} has run for its word. */
  int follower(int occurrence) {
    return memory.get(occurrence + 1);
  }

  /** In a loop of its own, the cache misses overlap. */
  void findFollowers(int word) {
    for (int at = occurrences[word]; at < occurrences[word + 1]; at += 2) {
      memory.set(at + 1, memory.get(memory.get(at + 1) + 1));
    }
  }

  /** Until the rows are laid out, a document's start is the length of its row. */
  private void readOccurrences() {
    int word = 1;
    for (TermCursor terms = field.sortedTerms(); terms.next(); ) {
      poll.run();
      Postings postings = terms.postings();
      if (PairUnpacker.isPaired(new HashedTerm(terms.term()), postings, documents)) {
        occurrences[word++] = scratch.allocate(0);
        read(postings);
      }
    }
    occurrences[word] = scratch.allocate(0);
  }

  private void read(Postings postings) {
    postings.readDocs(docs);
    Positions reader = postings.positions();
    for (int rank = 0; rank < postings.size(); rank++) {
      int count = reader.seek(rank);
      positions = ArrayUtil.growNoCopy(positions, count + IntMemory.LINE_INTS);
      reader.read(count, positions, 0);
      int doc = docs[rank];
      starts[doc] = Math.max(starts[doc], positions[count - 1] + 1);
      for (int i = 0, at = scratch.allocate(2L * count); i < count; i++, at += 2) {
        memory.set(at, doc);
        memory.set(at + 1, positions[i]);
      }
    }
  }
}
