package quillstone.index.format;

import static java.util.Objects.requireNonNull;

import java.util.function.IntFunction;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import quillstone.index.io.PackedArray;
import quillstone.index.io.Section;
import quillstone.index.io.SectionInput;
import quillstone.index.segment.Bisection;
import quillstone.index.segment.Column;
import quillstone.index.segment.NumberRange;
import quillstone.index.segment.Zones;
import quillstone.model.search.Value;

/** A column of a {@link WrittenSegment}. A keyword's ordinal is its place in the dictionary. */
final class WrittenColumn implements Column {
  private final Section section;
  private final @Nullable TermDictionary keywords;

  /** Whether every document has exactly one value, so that no starts are stored. */
  private final boolean oneEach;

  private final PackedArray starts;
  private final PackedArray ordinals;
  private final int numberCount;
  private final long numbers;
  private final RangeBitmaps ranges;
  private final @Nullable Zones zones;

  WrittenColumn(
      Section section,
      int documents,
      @Nullable TermDictionary keywords,
      @Nullable Zones zones,
      SectionInput directory) {
    this.zones = zones;
    this.section = section;
    this.keywords = keywords;
    oneEach = directory.readVInt() == 1;
    starts = PackedArray.read(section, directory);
    ordinals = PackedArray.read(section, directory);
    numberCount = directory.readVInt();
    numbers = directory.readVLong();
    ranges = new RangeBitmaps(section, documents, directory);
  }

  @Override
  public int valueCount() {
    return keywords == null ? numberCount : keywords.size();
  }

  @Override
  public boolean isOrdered() {
    return true;
  }

  @Override
  public int start(int doc) {
    return oneEach ? doc : starts.getInt(doc);
  }

  @Override
  public int ordinal(int index) {
    return ordinals.getInt(index);
  }

  @Override
  public long number(int ordinal) {
    return section.getLong(numbers + (long) ordinal * Long.BYTES);
  }

  @Override
  public Value value(int ordinal) {
    return keywords == null
        ? new Value.Numeric(number(ordinal))
        : new Value.Text(keywords.reader().apply(ordinal).utf8ToString());
  }

  @Override
  public IntFunction<BytesRef> keywordReader() {
    return requireNonNull(keywords).reader();
  }

  @Override
  public NumberRange range(long min, long max) {
    int end = max == Long.MAX_VALUE ? numberCount : countBelow(max + 1);
    return ranges.between(countBelow(min), end, this);
  }

  @Override
  public @Nullable Zones zones() {
    return zones;
  }

  /** Brings the ordinals of so many documents into the cache. */
  void touch(int[] docs, int count) {
    (oneEach ? ordinals : starts).touch(docs, count);
  }

  private int countBelow(long number) {
    return Bisection.first(0, numberCount, ordinal -> number(ordinal) >= number);
  }
}
