package quillstone.search.table;

import java.util.List;
import java.util.stream.LongStream;
import org.apache.lucene.internal.hppc.LongHashSet;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.Column;
import quillstone.index.segment.FieldIndex;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Statistics;

/**
 * Sizes a table for some segments and a third as much again. Nothing in a table moves, so it counts
 * the different keys beforehand, among those whose hash falls in a small share.
 */
final class TableCensus {
  /** A small table may grow to three times its size, but by no more than this. */
  private static final int SMALL_GROWTH = 1 << 14;

  private static final int MIN_GROWTH = 256;
  private static final int MIN_SLOTS = 1 << 12;
  private static final double LOAD_AT_CAPACITY = 0.75;
  private static final int SAMPLED_WORDS = 1 << 16;
  private static final int SAMPLED_NUMBERS = 1 << 12;

  /**
   * A word's entry in its row, its postings as a word, in a pair and in prefixes, and their room.
   */
  private static final int MAX_INTS_PER_WORD = 48;

  private final Mapping mapping;
  private final Statistics statistics;
  private final List<SegmentRows> segments;
  private final int liveDocs;
  private final int sampleOneIn;
  private final LongHashSet texts = new LongHashSet();
  private final LongHashSet pairs = new LongHashSet();
  private final long[] fieldWords;
  private final long[] fieldDocs;
  private long docs;
  private long words;
  private long numbers;

  /** The statistics give the average lengths that searches will have, of the fields they name. */
  TableCensus(Mapping mapping, Statistics statistics, List<SegmentRows> segments, int liveDocs) {
    this.mapping = mapping;
    this.statistics = statistics;
    this.segments = segments;
    this.liveDocs = liveDocs;
    fieldWords = new long[mapping.fields().size()];
    fieldDocs = new long[fieldWords.length];
    for (SegmentRows rows : segments) {
      docs += rows.segment.size();
      words += SegmentRows.countWords(mapping, rows.segment, 0, rows.segment.size());
    }
    sampleOneIn = Integer.highestOneBit((int) (1 + words / SAMPLED_WORDS));
    for (SegmentRows rows : segments) {
      for (int field = 0; field < fieldWords.length; field++) {
        SegmentRows.Words own = rows.words(field);
        FieldIndex index = rows.segment.field(field);
        if (own != null) {
          count(field, own, rows.segment.size());
        } else if (index != null) {
          numbers += index.column().start(rows.segment.size());
        }
      }
    }
  }

  int capacity() {
    return liveDocs + Math.max(liveDocs / 3, Math.min(2 * liveDocs + MIN_GROWTH, SMALL_GROWTH));
  }

  int textSlots() {
    return slotsFor(texts);
  }

  int pairSlots() {
    return slotsFor(pairs);
  }

  /** Addresses cost nothing until they are used. */
  long mostInts() {
    long perField = 2L * capacity() + 2048;
    return (long) KeyTable.TEXT_SLOT_INTS * textSlots()
        + (long) KeyTable.PAIR_SLOT_INTS * pairSlots()
        + (fieldWords.length + 2) * perField
        + (long) (MAX_INTS_PER_WORD * growth() * (words + numbers + MIN_SLOTS));
  }

  float averageLength(int field) {
    String name = mapping.fields().get(field).name();
    Statistics.Field known = statistics.fields().get(name);
    return known != null && known.terms() > 0
        ? statistics.averageLength(name)
        : Math.max(1, fieldWords[field] / (float) Math.max(1, fieldDocs[field]));
  }

  /** Some of a date or number field's values. */
  long[] sortedSample(int field) {
    LongStream.Builder sample = LongStream.builder();
    for (SegmentRows rows : segments) {
      FieldIndex index = rows.segment.field(field);
      int step = (int) (1 + docs / SAMPLED_NUMBERS);
      for (int doc = 0; index != null && doc < rows.segment.size(); doc += step) {
        Column column = index.column();
        int count = column.start(doc + 1) - column.start(doc);
        if (count > 0) {
          sample.add(column.number(column.ordinal(column.start(doc) + doc % count)));
        }
      }
    }
    return sample.build().sorted().toArray();
  }

  private double growth() {
    return Math.clamp((double) capacity() / Math.max(1, docs), 1, 4);
  }

  private int slotsFor(LongHashSet sampled) {
    return (int) (MIN_SLOTS + growth() * sampled.size() * sampleOneIn / LOAD_AT_CAPACITY);
  }

  private void count(int field, SegmentRows.Words own, int size) {
    boolean isText = mapping.fields().get(field).type() == Mapping.Type.TEXT;
    int[] hashes = new int[own.termCount()];
    for (int term = 0; term < hashes.length; term++) {
      hashes[term] = countKeys(field, own.text(term), isText);
    }
    for (int doc = 0; doc < size; doc++) {
      int[] row = own.row(doc);
      fieldDocs[field] += Math.min(1, row.length);
      fieldWords[field] += countPairs(row, isText ? hashes : null);
    }
  }

  /** Returns how many words the row has. */
  private int countPairs(int[] row, int @Nullable [] hashes) {
    int count = 0;
    for (int i = 0; i < row.length; i++) {
      count += ~row[i] >>> 31;
      if (hashes != null && i > 0 && (row[i - 1] | row[i]) >= 0) {
        sample(pairs, KeyTable.hash(hashes[row[i - 1]], hashes[row[i]]));
      }
    }
    return count;
  }

  /** Counts a word with its prefixes and pieces, and returns a hash of it. */
  private int countKeys(int field, BytesRef text, boolean isText) {
    long hash = field;
    for (int length = 1; length <= text.length; length++) {
      hash = KeyTable.hash(hash, text.bytes[text.offset + length - 1]);
      if (isText && length >= KeyTable.MIN_PREFIX && length <= KeyTable.MAX_PREFIX) {
        sample(texts, hash);
      }
      if (length % KeyTable.PIECE_BYTES == 0 && length < text.length) {
        sample(texts, ~hash);
      }
    }
    hash = KeyTable.hash(hash, Integer.MAX_VALUE);
    sample(texts, hash);
    return Long.hashCode(hash);
  }

  private void sample(LongHashSet sampled, long hash) {
    if (((hash >>> Integer.SIZE) & (sampleOneIn - 1)) == 0) {
      sampled.add(hash);
    }
  }
}
