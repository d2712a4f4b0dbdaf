package quillstone.index.search;

import com.carrotsearch.hppc.LongLongHashMap;
import com.carrotsearch.hppc.cursors.LongLongCursor;
import java.io.IOException;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Facet;
import quillstone.model.search.Finding;
import quillstone.model.search.Value;

/** One facet's buckets. */
final class FacetCounts {
  /** OpenSearch's default limit. */
  static final int MAX_BUCKETS = 65_535;

  private static final long DAY_MILLIS = TimeUnit.DAYS.toMillis(1);

  /** Counts one leaf's matches, in order of document. */
  interface InLeaf {
    void count(int document) throws IOException;

    default void finish() throws IOException {}
  }

  private final Facet facet;
  private final String field;
  private final boolean keyword;
  private final Map<Value, Long> texts = new LinkedHashMap<>();
  private final LongLongHashMap numbers = new LongLongHashMap();
  private final HeldMemory memory;
  private int bucketCount;

  FacetCounts(Mapping mapping, Facet facet, HeldMemory memory) {
    this.memory = memory;
    this.facet = facet;
    field =
        switch (facet) {
          case Facet.ByValue(String name) -> name;
          case Facet.ByCalendar(String name, _) -> name;
          case Facet.ByInterval(String name, _) -> name;
        };
    keyword = SortValues.isKeyword(mapping, field);
  }

  InLeaf in(LeafReader reader) throws IOException {
    return keyword
        ? keywords(DocValues.getSortedSet(reader, field))
        : numbers(DocValues.getSortedNumeric(reader, field));
  }

  Map<Value, Long> counts() {
    var counts = new LinkedHashMap<>(texts);
    for (LongLongCursor bucket : numbers) {
      counts.put(new Value.Numeric(bucket.key), bucket.value);
    }
    return counts;
  }

  private InLeaf keywords(SortedSetDocValues values) {
    long leafBytes = values.getValueCount() * Integer.BYTES;
    memory.add(leafBytes);
    int[] byOrdinal = new int[Math.toIntExact(values.getValueCount())];
    return new InLeaf() {
      @Override
      public void count(int document) throws IOException {
        if (values.advanceExact(document)) {
          for (int left = values.docValueCount(); left > 0; left--) {
            byOrdinal[(int) values.nextOrd()]++;
          }
        }
      }

      @Override
      public void finish() throws IOException {
        for (int ordinal = 0; ordinal < byOrdinal.length; ordinal++) {
          if (byOrdinal[ordinal] > 0) {
            var text = new Value.Text(values.lookupOrd(ordinal).utf8ToString());
            texts.merge(text, (long) byOrdinal[ordinal], Long::sum);
            grownTo(texts.size());
          }
        }
        memory.subtract(leafBytes);
      }
    };
  }

  private InLeaf numbers(SortedNumericDocValues values) {
    return document -> {
      int count = values.advanceExact(document) ? values.docValueCount() : 0;
      long previous = 0;
      // The values come in order, so those of one bucket are neighbours.
      for (int i = 0; i < count; i++) {
        long bucket = bucketOf(values.nextValue());
        if (i == 0 || bucket != previous) {
          numbers.addTo(bucket, 1);
          grownTo(numbers.size());
        }
        previous = bucket;
      }
    };
  }

  private long bucketOf(long value) {
    return switch (facet) {
      case Facet.ByValue _ -> value;
      case Facet.ByInterval(_, long interval) -> value - Math.floorMod(value, interval);
      case Facet.ByCalendar(_, Facet.Unit unit) ->
          startOf(unit, LocalDate.ofEpochDay(Math.floorDiv(value, DAY_MILLIS))).toEpochDay()
              * DAY_MILLIS;
    };
  }

  private static LocalDate startOf(Facet.Unit unit, LocalDate day) {
    return switch (unit) {
      case WEEK -> day.with(DayOfWeek.MONDAY);
      case MONTH -> day.withDayOfMonth(1);
      case QUARTER -> LocalDate.of(day.getYear(), day.getMonth().firstMonthOfQuarter(), 1);
      case YEAR -> day.withDayOfYear(1);
    };
  }

  private void grownTo(int buckets) {
    memory.add((buckets - bucketCount) * Finding.ITEM_BYTES);
    bucketCount = buckets;
    if (buckets > MAX_BUCKETS) {
      throw new TooMuchWorkException(
          "the aggregation on [" + field + "] has more than " + MAX_BUCKETS + " buckets");
    }
  }
}
