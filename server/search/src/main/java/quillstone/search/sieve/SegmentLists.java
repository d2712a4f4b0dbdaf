package quillstone.search.sieve;

import static quillstone.search.program.QueryProgram.PAIR;

import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import quillstone.index.io.Prefetcher;
import quillstone.index.segment.FieldIndex;
import quillstone.index.segment.HashedTerm;
import quillstone.index.segment.Postings;
import quillstone.index.segment.SegmentView;
import quillstone.search.program.QueryProgram;

/**
 * The lists of a program's words in some segments. A word is looked up in a segment only once it is
 * needed there. Owned by one thread, for one sifting.
 */
final class SegmentLists {
  private final QueryProgram program;
  private final List<SegmentView> views;
  private final Prefetcher prefetcher;
  private final @Nullable HashedTerm[] texts;

  /** For each word, a bit for each view in which it has been looked up. */
  private final int[] sought;

  /** For each word, and within that each view. */
  private final @Nullable Postings[] found;

  SegmentLists(QueryProgram program, List<SegmentView> views, Prefetcher prefetcher) {
    this.program = program;
    this.views = views;
    this.prefetcher = prefetcher;
    texts = new HashedTerm[program.words];
    sought = new int[program.words];
    found = new Postings[program.words * views.size()];
  }

  @Nullable FieldIndex field(int node, int view) {
    return views.get(view).segment().field(program.field[node]);
  }

  /** Overlaps the cache misses of looking up some steps' words in the views with these bits. */
  void prefetch(SievePlan plan, int fromStep, int toStep, int viewBits) {
    var terms = new HashedTerm[toStep - fromStep];
    for (int round = 0; round < FieldIndex.PREFETCH_STEPS; round++) {
      for (int step = fromStep, count = 0; step < toStep; step++) {
        int node = plan.node(step);
        terms[count++] = textOf(program.word[node]);
        if (step + 1 == toStep || program.field[plan.node(step + 1)] != program.field[node]) {
          for (int rest = viewBits; rest != 0; rest &= rest - 1) {
            FieldIndex field = field(node, Integer.numberOfTrailingZeros(rest));
            if (field != null) {
              field.prefetch(terms, count, round, prefetcher);
            }
          }
          count = 0;
        }
      }
      prefetcher.load();
    }
  }

  /** That of a word, or of its pair where the segment has pairs. Null if it is empty. */
  @Nullable Postings listOf(int node, int view, FieldIndex field) {
    int word = program.word[node];
    Postings first = postingsOf(word, view, field);
    if (first == null || program.kind[node] != PAIR || !field.isCommon(first)) {
      return first;
    }
    Postings second = postingsOf(word + 1, view, field);
    if (second == null) {
      return null;
    }
    return field.isCommon(second) ? field.pair(first, second) : first;
  }

  private @Nullable Postings postingsOf(int word, int view, FieldIndex field) {
    int slot = word * views.size() + view;
    if ((sought[word] & (1 << view)) == 0) {
      sought[word] |= 1 << view;
      found[slot] = field.postings(textOf(word));
    }
    return found[slot];
  }

  private HashedTerm textOf(int word) {
    HashedTerm text = texts[word];
    if (text == null) {
      int start = program.wordStart[word];
      text = new HashedTerm(new BytesRef(program.text, start, program.wordStart[word + 1] - start));
      texts[word] = text;
    }
    return text;
  }
}
