package quillstone.engine.search;

import com.carrotsearch.hppc.LongIntHashMap;
import com.carrotsearch.hppc.cursors.LongIntCursor;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import quillstone.engine.segment.Column;
import quillstone.engine.segment.DocWindow;
import quillstone.engine.segment.FieldIndex;
import quillstone.engine.segment.Segment;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Facet;
import quillstone.model.search.Finding;
import quillstone.model.search.Value;

/** Counts one facet's buckets. */
final class FacetCounter {
  private static final long DAY_MILLIS = TimeUnit.DAYS.toMillis(1);

  private final Facet facet;
  private final int field;
  private final SearchMemory memory;
  private final Map<Value, Long> counts = new HashMap<>();
  private final LongIntHashMap inSegment = new LongIntHashMap();
  private @Nullable Column column;

  FacetCounter(Mapping mapping, Facet facet, SearchMemory memory) {
    this.facet = facet;
    this.memory = memory;
    field = mapping.numberOf(facet.field());
  }

  void startSegment(Segment segment) {
    endSegment();
    FieldIndex index = field < 0 ? null : segment.field(field);
    column = index == null ? null : index.column();
  }

  void count(DocWindow matches) {
    Column values = column;
    if (values != null) {
      int before = inSegment.size();
      matches.forEach(doc -> count(values, doc));
      memory.add((inSegment.size() - before) * Finding.ITEM_BYTES);
    }
  }

  Map<Value, Long> counts() {
    endSegment();
    return counts;
  }

  private void count(Column values, int doc) {
    int start = values.start(doc);
    int end = values.start(doc + 1);
    if (facet instanceof Facet.ByValue || end - start == 1) {
      for (int i = start; i < end; i++) {
        inSegment.addTo(bucketOf(values, values.ordinal(i)), 1);
      }
    } else {
      IntStream.range(start, end)
          .mapToLong(i -> bucketOf(values, values.ordinal(i)))
          .distinct()
          .forEach(bucket -> inSegment.addTo(bucket, 1));
    }
  }

  private void endSegment() {
    for (LongIntCursor bucket : inSegment) {
      Value key =
          column != null && facet instanceof Facet.ByValue
              ? column.value((int) bucket.key)
              : new Value.Numeric(bucket.key);
      counts.merge(key, (long) bucket.value, Long::sum);
    }
    inSegment.clear();
  }

  private long bucketOf(Column values, int ordinal) {
    return switch (facet) {
      case Facet.ByValue _ -> ordinal;
      case Facet.ByInterval(_, long interval) ->
          values.number(ordinal) - Math.floorMod(values.number(ordinal), interval);
      case Facet.ByCalendar(_, Facet.Unit unit) ->
          startOf(unit, LocalDate.ofEpochDay(Math.floorDiv(values.number(ordinal), DAY_MILLIS)))
                  .toEpochDay()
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
}
