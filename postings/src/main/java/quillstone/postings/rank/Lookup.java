package quillstone.postings.rank;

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
    for (int step = 0; step < 2; step++) {
      for (Segment segment : segments) {
        for (Lookup lookup : lookups) {
          workspace.touched += segment.touchWord(lookup.word, step);
        }
      }
    }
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
