package quillstone.index.segment;

import java.util.function.IntFunction;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import quillstone.model.search.Value;

/**
 * Each document's values in a keyword, date or number field. The segment numbers the different
 * values from 0, and calls those numbers ordinals. A document has each of its keywords once. Its
 * numbers ascend, and repeat as they do in its source, since a sum counts every copy.
 */
public interface Column {
  int valueCount();

  /** Whether ordinals are in the order of their values. They are not in the write buffer. */
  boolean isOrdered();

  /** A document's ordinals are at the indexes from its start up to the next document's. */
  int start(int doc);

  int ordinal(int index);

  /** The value of an ordinal of a date or number field. */
  long number(int ordinal);

  Value value(int ordinal);

  /**
   * Reads a keyword field's values by ordinal, for one thread. It is quickest when they ascend, and
   * each is good until the next.
   */
  IntFunction<BytesRef> keywordReader();

  /** The documents with a date or number from min to max, both included. */
  NumberRange range(long min, long max);

  /** Null unless long stretches of documents are in the order of this column. */
  default @Nullable Zones zones() {
    return null;
  }
}
