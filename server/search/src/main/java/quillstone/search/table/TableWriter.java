package quillstone.search.table;

import org.apache.lucene.util.ArrayUtil;
import quillstone.index.segment.Column;
import quillstone.index.segment.FieldIndex;

/**
 * Adds documents to a table. After it has thrown, it must be given no more. Owned by one thread at
 * a time.
 */
final class TableWriter {
  // A key is dense if one in so many of the table's first documents has it.
  private static final int DENSE_WORD_ONE_IN = 20;
  private static final int DENSE_OTHER_ONE_IN = 8;

  /** So many cache lines are loaded together, ahead of their use. */
  private static final int BATCH = 256;

  private final YoungTable table;
  private final TextKeys texts;
  private final KeyLists lists;
  private final DocumentKeys found = new DocumentKeys();
  private final RowPairs pairs = new RowPairs();

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the loads.
  private int touched;

  TableWriter(YoungTable table) {
    this.table = table;
    texts = table.texts;
    lists = table.lists;
  }

  /** Returns the table's number for a segment's document. */
  int add(SegmentRows source, int local) {
    int doc = table.addDocument(source.segment.shard(local), source.segment.id(local));
    lists.add(table.every, doc, 1, 1);
    for (int number = 0; number < table.fieldCount(); number++) {
      FieldIndex index = source.segment.field(number);
      SegmentRows.Words words = source.words(number);
      if (index == null || index.length(local) <= 0) {
        continue;
      }
      found.clear();
      if (words == null) {
        addNumbers((NumberField) table.field(number), doc, index.column(), local);
      } else {
        var field = (WordField) table.field(number);
        int[] row = words.row(local);
        source.handles[number] = ArrayUtil.grow(source.handles[number], words.termCount());
        for (int term : row) {
          if (term >= 0 && source.handles[number][term] == TextKeys.ABSENT) {
            source.handles[number][term] =
                texts.entryOf(texts.addWord(number, words.text(term), field.isText));
          }
        }
        addRow(field, doc, index.norm(local), row, source.handles[number]);
      }
    }
    return doc;
  }

  private void addNumbers(NumberField field, int doc, Column column, int local) {
    int bucket = 0;
    for (int at = column.start(local); at < column.start(local + 1); at++) {
      bucket = field.bucketOf(column.number(column.ordinal(at)));
      found.add(field.handleOf(bucket));
    }
    table.memory.setByte(field.bytes, doc, found.count > 1 ? NumberField.SEVERAL : bucket);
    for (int i = 0; i < found.count; i++) {
      lists.add(found.handles[i], doc, 1, 1);
    }
  }

  private void addRow(WordField field, int doc, int norm, int[] row, int[] entries) {
    table.memory.setByte(field.bytes, doc, norm);
    for (int term : row) {
      if (term >= 0) {
        found.add(entries[term] & ~TextKeys.PAIRED);
      }
    }
    int words = found.count;
    for (int from = 0; from < found.count; ) {
      from = listPrefixes(from, Math.min(found.count, from + BATCH));
    }
    pairs.find(row, entries);
    int[] handles = pairs.addTo(table.pairs);
    for (int i = 0; i < pairs.count; i++) {
      found.add(handles[i]);
    }
    for (int i = 0; i < found.count; i++) {
      found.frequencies[i] = field.impact(found.frequencies[i], norm);
    }
    for (int from = 0; from < found.count; from += BATCH) {
      post(doc, from, Math.min(found.count, from + BATCH), words);
    }
  }

  private int listPrefixes(int from, int to) {
    int loaded = 0;
    for (int i = from; i < to; i++) {
      loaded += texts.prefixOf(found.handles[i]);
    }
    touched = loaded;
    for (int i = from; i < to; i++) {
      int prefix = texts.prefixOf(found.handles[i]);
      if (prefix != TextKeys.ABSENT) {
        found.add(prefix);
      }
    }
    return to;
  }

  /** The first so many keys are words, and the frequencies have become impacts. */
  private void post(int doc, int from, int to, int words) {
    int loaded = 0;
    for (int i = from; i < to; i++) {
      loaded += lists.touchEnd(found.handles[i]);
    }
    touched = loaded;
    for (int i = from; i < to; i++) {
      int denseOneIn = i < words ? DENSE_WORD_ONE_IN : DENSE_OTHER_ONE_IN;
      lists.add(found.handles[i], doc, found.frequencies[i], denseOneIn);
    }
  }
}
