package quillstone.postings.segment;

import org.jspecify.annotations.Nullable;

/** Documents that can be searched. Immutable and thread-safe. It knows nothing of deletions. */
public sealed interface Segment extends Rows permits PackedSegment, TailSegment {
  /** A list entry has 16 bits for its document. */
  int MAX_DOCUMENTS = 1 << 16;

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

  /** No document of this shard or a higher one comes before the one returned. */
  int startOf(int shard);

  /** No document of this shard or a lower one comes at or after the one returned. */
  int endOf(int shard);

  long bytesUsed();

  /**
   * Loads the memory that {@link #find} will read at this step, 0 or 1, and returns some of it.
   * Java has no prefetch instruction, but the misses of a tight loop of loads overlap just as well.
   */
  int touchWord(Word word, int step);

  /** Like {@link #touchWord}, for {@link #read}. */
  int touchRow(int document, int step);
}
