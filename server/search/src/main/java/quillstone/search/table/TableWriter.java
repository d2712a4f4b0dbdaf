package quillstone.search.table;

import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import quillstone.index.segment.Column;
import quillstone.index.segment.FieldIndex;

/**
 * Adds documents to a table: first their rows, and from those their postings. After it has thrown,
 * it must be given no more. Owned by one thread at a time.
 */
final class TableWriter {
  // A key is dense if one in so many of the table's first documents has it.
  private static final int DENSE_WORD_ONE_IN = 20;
  private static final int DENSE_OTHER_ONE_IN = 8;

  /** So many cache lines are loaded together, ahead of their use. */
  private static final int BATCH = 128;

  private final YoungTable table;
  private final KeyTable keys;
  private final KeyLists lists;
  private final DocumentKeys found = new DocumentKeys();
  private int[] row = new int[0];
  private byte[] text = new byte[0];

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the loads.
  private int touched;

  TableWriter(YoungTable table) {
    this.table = table;
    keys = table.keys;
    lists = table.lists;
  }

  /**
   * Stores the rows of a segment's document, and returns its number in the table.
   *
   * @param handles for each field, those of the segment's terms that are known so far
   */
  int store(SegmentRows source, int local, int[][] handles) {
    int doc = table.addDocument(source.segment.shard(local), source.segment.id(local));
    for (int number = 0; number < handles.length; number++) {
      FieldIndex index = source.segment.field(number);
      SegmentRows.Words words = source.words(number);
      if (index == null || index.length(local) <= 0) {
        continue;
      }
      TableField field = table.field(number);
      if (words == null) {
        storeNumbers((NumberField) field, doc, index.column(), local);
      } else {
        handles[number] = ArrayUtil.grow(handles[number], words.termCount());
        table.memory.setByte(field.bytes, doc, index.norm(local));
        storeWords(number, doc, words, words.row(local), handles[number]);
      }
    }
    return doc;
  }

  /** Adds a stored document to its keys' lists, or else only has them expect it. */
  void post(int doc, boolean expectOnly) {
    for (int number = 0; number < table.mapping.fields().size(); number++) {
      found.clear();
      int words =
          switch (table.field(number)) {
            case WordField field -> listWords(field, doc);
            case NumberField field -> listBuckets(field, doc);
          };
      if (expectOnly) {
        expectFound();
      } else {
        toImpacts(table.field(number), doc);
        for (int from = 0; from < found.count; from += BATCH) {
          addFound(doc, from, Math.min(found.count, from + BATCH), words);
        }
      }
    }
  }

  private void storeWords(
      int number, int doc, SegmentRows.Words words, int[] terms, int[] handles) {
    var field = (WordField) table.field(number);
    row = ArrayUtil.growNoCopy(row, terms.length);
    for (int i = 0; i < terms.length; i++) {
      int term = terms[i];
      if (term >= 0 && handles[term] == KeyTable.ABSENT) {
        handles[term] = addWord(number, words.text(term), field.isText);
      }
      row[i] = term < 0 ? term : handles[term];
    }
    field.storeRow(doc, row, terms.length);
  }

  private int addWord(int field, BytesRef word, boolean withPrefixes) {
    text = ArrayUtil.growNoCopy(text, word.length + 2 * Long.BYTES);
    System.arraycopy(word.bytes, word.offset, text, 0, word.length);
    return keys.addWord(field, text, word.length, withPrefixes);
  }

  private void storeNumbers(NumberField field, int doc, Column column, int local) {
    int start = column.start(local);
    int count = column.start(local + 1) - start;
    row = ArrayUtil.growNoCopy(row, 2 * count);
    for (int i = 0; i < count; i++) {
      long value = column.number(column.ordinal(start + i));
      row[2 * i] = (int) (value >> Integer.SIZE);
      row[2 * i + 1] = (int) value;
      table.memory.setByte(
          field.bytes, doc, count > 1 ? NumberField.SEVERAL : field.bucketOf(value));
    }
    field.storeRow(doc, row, 2 * count);
  }

  /** Returns how many of the keys, which come first, are words. */
  private int listWords(WordField field, int doc) {
    int address = field.row(doc);
    int length = field.lengthOf(address);
    row = ArrayUtil.growNoCopy(row, length);
    table.memory.read(address, row, length);
    for (int i = 0; i < length; i++) {
      if (row[i] >= 0) {
        found.add(row[i]);
      }
    }
    int words = found.count;
    for (int from = 0; from < found.count; ) {
      from = listPrefixes(from, Math.min(found.count, from + BATCH));
    }
    for (int from = 1; field.hasPairs && from < length; from += BATCH) {
      listPairs(from, Math.min(length, from + BATCH));
    }
    return words;
  }

  private int listPrefixes(int from, int to) {
    int loaded = 0;
    for (int i = from; i < to; i++) {
      loaded += keys.prefixOf(found.handles[i]);
    }
    touched = loaded;
    for (int i = from; i < to; i++) {
      int prefix = keys.prefixOf(found.handles[i]);
      if (prefix != KeyTable.ABSENT) {
        found.add(prefix);
      }
    }
    return to;
  }

  private void listPairs(int from, int to) {
    int loaded = 0;
    for (int i = from; i < to; i++) {
      loaded += keys.touchPair(row[i - 1], row[i]);
    }
    touched = loaded;
    for (int i = from; i < to; i++) {
      if ((row[i - 1] | row[i]) >= 0) {
        found.add(keys.addPair(row[i - 1], row[i]));
      }
    }
  }

  private int listBuckets(NumberField field, int doc) {
    int address = field.row(doc);
    for (int at = 0; at < field.lengthOf(address); at += 2) {
      found.add(field.handleOf(field.bucketOf(field.valueAt(address + at))));
    }
    return 0;
  }

  private void expectFound() {
    for (int i = 0; i < found.count; i++) {
      lists.expect(found.handles[i]);
    }
  }

  /** Replaces the frequencies. */
  private void toImpacts(TableField field, int doc) {
    if (field instanceof WordField words) {
      int norm = words.norm(doc);
      for (int i = 0; i < found.count; i++) {
        found.frequencies[i] = words.impact(found.frequencies[i], norm);
      }
    } else {
      Arrays.fill(found.frequencies, 0, found.count, 1);
    }
  }

  private void addFound(int doc, int from, int to, int words) {
    int loaded = 0;
    for (int i = from; i < to; i++) {
      loaded += lists.touchEnd(found.handles[i]);
    }
    touched = loaded;
    int denseWord = table.size() / DENSE_WORD_ONE_IN;
    int denseOther = table.size() / DENSE_OTHER_ONE_IN;
    for (int i = from; i < to; i++) {
      lists.add(found.handles[i], doc, found.frequencies[i], i < words ? denseWord : denseOther);
    }
  }
}
