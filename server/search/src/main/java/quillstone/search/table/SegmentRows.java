package quillstone.search.table;

import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import quillstone.index.io.BlockPool;
import quillstone.index.io.Lease;
import quillstone.index.segment.DocumentRows;
import quillstone.index.segment.FieldIndex;
import quillstone.index.segment.Segment;
import quillstone.model.schema.Mapping;

/** A segment's documents as rows of words, for a table to take in. Owned by one thread. */
final class SegmentRows implements AutoCloseable {
  /** One field's rows, as {@link DocumentRows} describes them. */
  interface Words {
    int termCount();

    /** Good until the next call. */
    BytesRef text(int term);

    int[] row(int doc);
  }

  private record Buffered(DocumentRows rows) implements Words {
    @Override
    public int termCount() {
      return rows.terms().list().size();
    }

    @Override
    public BytesRef text(int term) {
      return rows.terms().list().textOf(term, new BytesRef());
    }

    @Override
    public int[] row(int doc) {
      return rows.rows().apply(doc);
    }
  }

  final Segment segment;

  /** For each field, the {@link TextKeys#entryOf} of each term that has been looked up. */
  final int[][] handles;

  private final @Nullable Words[] fields;
  private @Nullable IntMemory scratch;

  /** A write buffer has its rows already. A written segment must then be {@link #invert}ed. */
  SegmentRows(Mapping mapping, Segment segment, int[][] handles) {
    this.handles = handles;
    this.segment = segment;
    fields = new Words[mapping.fields().size()];
    for (int i = 0; i < fields.length; i++) {
      FieldIndex field = textual(mapping, segment, i);
      DocumentRows rows = field == null ? null : field.rows();
      fields[i] = rows == null ? null : new Buffered(rows);
    }
  }

  static int[][] noHandles(Mapping mapping) {
    return new int[mapping.fields().size()][0];
  }

  /** How many words the documents from one up to another have, in all fields. */
  static long countWords(Mapping mapping, Segment segment, int from, int to) {
    long words = 0;
    for (int i = 0; i < mapping.fields().size(); i++) {
      FieldIndex field = textual(mapping, segment, i);
      for (int doc = from; field != null && doc < to; doc++) {
        words += Math.max(0, field.length(doc));
      }
    }
    return words;
  }

  /** Whether any of its documents is too long for a table. */
  static boolean hasTooLongRow(Mapping mapping, Segment segment) {
    for (int i = 0; i < mapping.fields().size(); i++) {
      FieldIndex field = textual(mapping, segment, i);
      for (int doc = 0; field != null && doc < segment.size(); doc++) {
        if (field.length(doc) > TableHeap.MAX_ROW_WORDS) {
          return true;
        }
      }
    }
    return false;
  }

  /** Reads all the postings of the fields that have no rows. The poll may throw to stop it. */
  void invert(Mapping mapping, BlockPool pool, TableHeap heap, Runnable poll) {
    if (hasTooLongRow(mapping, segment)) {
      throw new TableFullException();
    }
    for (int i = 0; i < fields.length; i++) {
      FieldIndex field = textual(mapping, segment, i);
      if (field == null || fields[i] != null) {
        continue;
      }
      if (scratch == null) {
        long ints = InvertedField.OCCURRENCE_INTS * countWords(mapping, segment, 0, segment.size());
        scratch = new IntMemory(pool, Integer.BYTES * ints);
      }
      boolean isText = mapping.fields().get(i).type() == Mapping.Type.TEXT;
      try (Lease lease = pool.lease()) {
        Runnable check =
            () -> {
              poll.run();
              if (lease.isRecalled()) {
                throw new TableFullException();
              }
            };
        var inverted = new InvertedField(field, isText, segment.size(), scratch, check);
        heap.hold(inverted.heapBytes());
        fields[i] = inverted;
      }
    }
  }

  /** Null if the field has no words here. */
  @Nullable Words words(int field) {
    return fields[field];
  }

  @Override
  public void close() {
    if (scratch != null) {
      scratch.close();
      scratch = null;
    }
  }

  private static @Nullable FieldIndex textual(Mapping mapping, Segment segment, int field) {
    return mapping.fields().get(field).type().isTextual() ? segment.field(field) : null;
  }
}
