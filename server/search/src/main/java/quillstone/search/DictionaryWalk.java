package quillstone.search;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.FieldIndex;
import quillstone.index.segment.TermCursor;
import quillstone.model.schema.Mapping;
import quillstone.model.search.WordCounts;

/**
 * Reads some ranges of terms in the text fields of some segments. Most segments have few of the
 * common words, so this costs a fraction of looking each word up in each.
 */
final class DictionaryWalk {
  private static final int TERMS_PER_STEP = 1024;

  /** From a term up to another. */
  record Range(BytesRef from, BytesRef to) {}

  /** Hears of each term in the ranges, and perhaps of those between them, in no special order. */
  interface Visitor {
    void visit(String field, TermCursor term, HolderCounter segment);
  }

  private record Dictionary(
      HolderCounter segment, String name, FieldIndex field, List<Range> ranges) {}

  private final Visitor visitor;
  private final Queue<Dictionary> unread = new ArrayDeque<>();
  private int nextRange;
  private @Nullable TermCursor cursor;

  DictionaryWalk(Mapping mapping, HolderCounter[] segments, List<Range> ranges, Visitor visitor) {
    this.visitor = visitor;
    List<String> names = WordCounts.fieldsOf(mapping);
    for (HolderCounter segment : segments) {
      List<Range> read =
          segment.hasSortedTerms() || ranges.isEmpty()
              ? ranges
              : List.of(new Range(ranges.getFirst().from, ranges.getLast().to));
      for (String name : names) {
        FieldIndex field = segment.field(mapping.numberOf(name));
        if (field != null) {
          unread.add(new Dictionary(segment, name, field, read));
        }
      }
    }
  }

  /** Reads some more. False once there is no more. */
  boolean step() {
    for (int i = 0; i < TERMS_PER_STEP && !unread.isEmpty(); i++) {
      Dictionary open = unread.element();
      if (cursor != null && cursor.next()) {
        visitor.visit(open.name, cursor, open.segment);
      } else if (nextRange < open.ranges.size()) {
        Range range = open.ranges.get(nextRange++);
        cursor = open.field.terms(range.from, range.to);
      } else {
        cursor = null;
        nextRange = 0;
        unread.remove();
      }
    }
    return !unread.isEmpty();
  }
}
