package quillstone.postings.segment;

import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.ShardSet;

/** Documents that can be searched. Immutable and thread-safe. It knows nothing of deletions. */
public sealed interface Segment extends Rows permits PackedSegment, TailSegment {
  /** With more, a list entry would have too few left for its signature. */
  int DOCUMENT_BITS = 18;

  int MAX_DOCUMENTS = 1 << DOCUMENT_BITS;

  /** How many pointers in a row a look-up may follow. */
  int TOUCH_STEPS = 3;

  Keys keys();

  @Override
  default int shard(int document) {
    return keys().shard(document);
  }

  /** The word's postings, or null if no document holds it. */
  Postings.@Nullable OfTerm find(Word word);

  /**
   * Postings that include every document with the phrase, at no less than the phrase's impact, as
   * well as one of its words can tell. Null if there is no such document.
   *
   * @param words what {@link #find} gave for each word
   */
  @Nullable Postings phrasePart(int field, Postings.OfTerm[] words, int index);

  /** Postings that include every document with a value in the range, or null if there is none. */
  @Nullable Postings range(int field, long min, long max);

  /** How a text field's impacts were worked out. */
  Impacts impacts(int field);

  Totals totals();

  ShardMask mask(ShardSet shards);

  long bytesUsed();

  /**
   * Loads the memory that {@link #find} will read for words with these hashes, and returns some of
   * it. Java has no prefetch instruction, but the misses of a tight loop of loads overlap as well.
   *
   * @param step below {@link #TOUCH_STEPS}. Each step follows the pointers that the last loaded.
   * @param notes room for a number for each hash, which is kept from step to step
   */
  int touchWords(int[] hashes, int step, int[] notes);

  /** Like {@link #touchWords}, for a document's label and row, in steps 0 and 1. */
  int touchDocument(int document, int step);
}
