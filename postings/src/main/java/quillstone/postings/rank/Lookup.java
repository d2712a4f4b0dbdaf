package quillstone.postings.rank;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import quillstone.postings.segment.Postings;
import quillstone.postings.segment.Segment;
import quillstone.postings.segment.Word;

/** One word of a query, looked up at most once in each segment. */
final class Lookup {
  private final Word word;
  private final Postings.@Nullable OfTerm[] bySegment;

  Lookup(Word word, int segments) {
    this.word = word;
    bySegment = new Postings.OfTerm[segments];
  }

  /** Looks up all words in all segments, with their cache misses overlapped. */
  static void resolve(Lookup[] lookups, Segment[] segments, Workspace workspace) {
    int[] hashes = new int[lookups.length];
    Arrays.setAll(hashes, i -> lookups[i].word.hash());
    int touched = 0;
    for (int step = 0; step < Segment.TOUCH_STEPS; step++) {
      for (Segment segment : segments) {
        touched += segment.touchWords(hashes, step);
      }
    }
    workspace.touched += touched;
    for (int segment = 0; segment < segments.length; segment++) {
      for (Lookup lookup : lookups) {
        lookup.bySegment[segment] = segments[segment].find(lookup.word);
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
