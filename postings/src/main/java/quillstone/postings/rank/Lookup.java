package quillstone.postings.rank;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import quillstone.postings.segment.Postings;
import quillstone.postings.segment.Segment;
import quillstone.postings.segment.Word;

/** One word of a query, looked up at most once in each segment. */
final class Lookup {
  /** What is touched for this many is still in the first-level cache and TLB when it is read. */
  private static final int SEGMENTS_AT_ONCE = 16;

  private final Word word;
  private final Postings.@Nullable OfTerm[] bySegment;

  Lookup(Word word, int segments) {
    this.word = word;
    bySegment = new Postings.OfTerm[segments];
  }

  /** Looks up all words in all segments, with their cache misses overlapped. */
  static void resolve(Lookup[] lookups, Segment[] segments) {
    int[] hashes = new int[lookups.length];
    Arrays.setAll(hashes, i -> lookups[i].word.hash());
    int[][] notes = new int[Math.min(segments.length, SEGMENTS_AT_ONCE)][hashes.length];
    for (int first = 0; first < segments.length; first += SEGMENTS_AT_ONCE) {
      int end = Math.min(segments.length, first + SEGMENTS_AT_ONCE);
      int touched = 0;
      for (int step = 0; step < Segment.TOUCH_STEPS; step++) {
        for (int segment = first; segment < end; segment++) {
          touched += segments[segment].touchWords(hashes, step, notes[segment - first]);
        }
      }
      Workspace.get().touched += touched;
      for (Lookup lookup : lookups) {
        for (int segment = first; segment < end; segment++) {
          lookup.bySegment[segment] = segments[segment].find(lookup.word);
        }
      }
    }
  }

  int field() {
    return word.field();
  }

  Postings.@Nullable OfTerm in(int segment) {
    return bySegment[segment];
  }
}
