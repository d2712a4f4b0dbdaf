package quillstone.search.sieve;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import org.apache.lucene.internal.hppc.IntObjectHashMap;
import org.apache.lucene.util.BytesRef;
import quillstone.index.segment.Column;
import quillstone.index.segment.FieldIndex;
import quillstone.index.segment.Positions;
import quillstone.index.segment.Postings;
import quillstone.model.search.Query;
import quillstone.search.match.PhraseCounter;
import quillstone.search.program.QueryProgram;
import quillstone.search.table.TableView;

/** Reads from the segments what a table leaves in doubt, for one ranking. */
final class SegmentChecks {
  /** Gives a node's frequency in each of so many ascending documents of one segment. */
  private interface Counter {
    float[] count(int[] docs, int count);
  }

  private final TableSearch search;
  private final QueryProgram program;
  private final IntObjectHashMap<Counter> counters = new IntObjectHashMap<>();

  SegmentChecks(TableSearch search, QueryProgram program) {
    this.search = search;
    this.program = program;
  }

  /** Sets a leaf's frequency in each of so many live documents, which hold all of its words. */
  void count(int node, int[] docs, int count, float[] frequencies) {
    TableView view = search.view();
    long[] sorted = new long[count];
    for (int i = 0; i < count; i++) {
      sorted[i] = ((long) view.place(docs[i]) << Integer.SIZE) | i;
    }
    Arrays.sort(sorted);
    int[] locals = new int[PhraseCounter.MAX_DOCS];
    for (int from = 0, to = 0; from < count; from = to) {
      int first = docs[(int) sorted[from]];
      for (; to < count && view.viewOf(docs[(int) sorted[to]]) == view.viewOf(first); to++) {
        locals[to - from] = view.local(docs[(int) sorted[to]]);
      }
      float[] found = counterOf(node, first).count(locals, to - from);
      for (int i = from; i < to; i++) {
        frequencies[(int) sorted[i]] = found[i - from];
      }
    }
  }

  private Counter counterOf(int node, int doc) {
    int key = search.view().viewOf(doc) * QueryProgram.MAX_NODES + node;
    Counter counter = counters.get(key);
    if (counter == null) {
      FieldIndex field = requireNonNull(search.view().segment(doc).field(program.field[node]));
      counter =
          switch (program.source[node]) {
            case Query.Phrase phrase -> phrase(field, phrase, program.word[node]);
            case Query.Range range ->
                (docs, count) -> countValues(field.column(), range, docs, count);
            case null, default -> term(postings(field, program.word[node]));
          };
      counters.put(key, counter);
    }
    return counter;
  }

  private Counter phrase(FieldIndex field, Query.Phrase phrase, int firstWord) {
    var words = new Postings[phrase.terms().size()];
    for (int i = 0; i < words.length; i++) {
      words[i] = postings(field, firstWord + i);
    }
    return PhraseCounter.of(search.account(), phrase, words)::count;
  }

  private static Counter term(Postings postings) {
    Positions positions = postings.positions();
    return (docs, count) -> {
      float[] frequencies = new float[count];
      for (int i = 0; i < count; i++) {
        frequencies[i] = positions.seek(postings.rank(docs[i]));
      }
      return frequencies;
    };
  }

  private static float[] countValues(Column column, Query.Range range, int[] docs, int count) {
    float[] inside = new float[count];
    for (int i = 0; i < count; i++) {
      for (int at = column.start(docs[i]); at < column.start(docs[i] + 1); at++) {
        long value = column.number(column.ordinal(at));
        inside[i] += range.min() <= value && value <= range.max() ? 1 : 0;
      }
    }
    return inside;
  }

  private Postings postings(FieldIndex field, int word) {
    int start = program.wordStart[word];
    return requireNonNull(
        field.postings(new BytesRef(program.text, start, program.wordStart[word + 1] - start)));
  }
}
