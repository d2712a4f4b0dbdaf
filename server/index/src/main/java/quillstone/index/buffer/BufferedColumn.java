package quillstone.index.buffer;

import static java.util.Objects.requireNonNull;

import java.util.function.IntFunction;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import quillstone.index.analysis.TermList;
import quillstone.index.segment.Column;
import quillstone.index.segment.NumberRange;
import quillstone.model.search.Value;

/**
 * A column of the write buffer, with ordinals in order of arrival.
 *
 * @param keywords null for a date or number
 */
record BufferedColumn(
    int docs,
    int[] starts,
    int[] ordinals,
    @Nullable TermList keywords,
    long[] numbers,
    int numberCount)
    implements Column {
  @Override
  public int valueCount() {
    return keywords == null ? numberCount : keywords.size();
  }

  @Override
  public boolean isOrdered() {
    return false;
  }

  @Override
  public int start(int doc) {
    return starts[doc];
  }

  @Override
  public int ordinal(int index) {
    return ordinals[index];
  }

  @Override
  public long number(int ordinal) {
    return numbers[ordinal];
  }

  @Override
  public Value value(int ordinal) {
    return keywords == null
        ? new Value.Numeric(numbers[ordinal])
        : new Value.Text(keywords.textOf(ordinal, new BytesRef()).utf8ToString());
  }

  @Override
  public IntFunction<BytesRef> keywordReader() {
    var text = new BytesRef();
    return ordinal -> requireNonNull(keywords).textOf(ordinal, text);
  }

  @Override
  public NumberRange range(long min, long max) {
    return new NumberRange() {
      @Override
      public int estimate() {
        return docs;
      }

      @Override
      public boolean contains(int doc) {
        for (int i = starts[doc]; i < starts[doc + 1]; i++) {
          long number = numbers[ordinals[i]];
          if (min <= number && number <= max) {
            return true;
          }
        }
        return false;
      }
    };
  }
}
