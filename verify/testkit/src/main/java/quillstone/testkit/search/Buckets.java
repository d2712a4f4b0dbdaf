package quillstone.testkit.search;

import java.math.BigDecimal;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.IsoFields;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import quillstone.model.schema.Mapping;
import quillstone.model.search.BucketDetail;
import quillstone.model.search.CompositeKeys;
import quillstone.model.search.DistinctValues;
import quillstone.model.search.Facet;
import quillstone.model.search.FacetCounts;
import quillstone.model.search.HistogramSteps;
import quillstone.model.search.HitOrder;
import quillstone.model.search.NumberSummary;
import quillstone.model.search.Query;
import quillstone.model.search.Value;

/** Counts documents for a facet. */
record Buckets(BiPredicate<Query, ParsedDocument> matches) {
  FacetCounts count(Facet facet, List<ParsedDocument> documents) {
    List<Value> values =
        documents.stream().flatMap(each -> counted(each.field(facet.field()).keys())).toList();
    return switch (facet) {
      case Facet.Total _ -> FacetCounts.whole(documents.size());
      case Facet.Summary(_, Mapping.Type type) ->
          FacetCounts.whole(values.size(), summary(type, values));
      case Facet.Extremes(_, Mapping.Type type) -> {
        NumberSummary all = summary(type, values);
        yield FacetCounts.whole(documents.size(), new NumberSummary(0, all.min(), all.max(), 0, 0));
      }
      case Facet.Distinct(_, int exactUpTo) ->
          FacetCounts.whole(values.size(), distinct(exactUpTo, values));
      case Facet.Filtered(Query filter, Facet inner) ->
          count(inner, documents.stream().filter(each -> matches.test(filter, each)).toList());
      case Facet.Composite composite -> combined(composite, null, documents);
      case Facet.Nested(Facet.Composite outer, Facet inner) -> combined(outer, inner, documents);
      case Facet.Nested(Facet outer, Facet inner) ->
          count(outer, documents)
              .withDetails(
                  byBucket(outer, documents).values().stream()
                      .map(own -> detailOf(inner, count(inner, own)))
                      .toList());
      default -> {
        var counts = new LinkedHashMap<Value, Long>();
        byBucket(facet, documents).forEach((key, own) -> counts.put(key, (long) own.size()));
        yield FacetCounts.of(counts);
      }
    };
  }

  /** A number counts as often as a document has it, and a keyword once. */
  private static Stream<Value> counted(List<Value> own) {
    return own.stream().allMatch(Value.Numeric.class::isInstance)
        ? own.stream()
        : own.stream().distinct();
  }

  private static BucketDetail detailOf(Facet inner, FacetCounts counts) {
    return inner instanceof Facet.Summary
        ? counts.details().stream().findFirst().orElse(NumberSummary.EMPTY)
        : new BucketDetail.Inner(counts);
  }

  private static Map<Value, List<ParsedDocument>> byBucket(
      Facet facet, List<ParsedDocument> documents) {
    var buckets =
        new TreeMap<Value, List<ParsedDocument>>((a, b) -> HitOrder.compareValue(a, b, false));
    for (ParsedDocument document : documents) {
      keysOf(facet, document)
          .forEach(key -> buckets.computeIfAbsent(key, _ -> new ArrayList<>()).add(document));
    }
    return buckets;
  }

  private static List<Value> keysOf(Facet facet, ParsedDocument document) {
    if (facet instanceof Facet.OrMissing(Facet present, Value key)) {
      List<Value> keys = keysOf(present, document);
      return keys.isEmpty() ? List.of(key) : keys;
    }
    return document.field(facet.field()).keys().stream()
        .map(
            value ->
                value instanceof Value.Numeric(long number)
                    ? new Value.Numeric(keyOf(facet, number, ZoneOffset.UTC))
                    : value)
        .distinct()
        .toList();
  }

  private FacetCounts combined(
      Facet.Composite facet, @Nullable Facet inner, List<ParsedDocument> documents) {
    var buckets = new TreeMap<List<Value>, List<ParsedDocument>>((a, b) -> compare(facet, a, b));
    for (ParsedDocument document : documents) {
      List<List<Value>> keys = List.of(List.of());
      for (Facet.Source source : facet.sources()) {
        List<Value> own = keysOf(source.buckets(), document);
        List<Value> parts =
            own.isEmpty() && source.keepsMissing() ? List.of(new Value.Missing()) : own;
        keys =
            keys.stream()
                .flatMap(
                    key ->
                        parts.stream()
                            .map(part -> Stream.concat(key.stream(), Stream.of(part)).toList()))
                .toList();
      }
      keys.forEach(key -> buckets.computeIfAbsent(key, _ -> new ArrayList<>()).add(document));
    }
    var page =
        (facet.after().isEmpty() ? buckets : buckets.tailMap(facet.after(), false))
            .entrySet().stream().limit(facet.size()).toList();
    var counts = new FacetCounts.Builder(false, page.size());
    page.forEach(
        it ->
            counts.add(CompositeKeys.of(facet.sources(), it.getKey()).bytes, it.getValue().size()));
    return inner == null
        ? counts.build()
        : counts
            .build()
            .withDetails(
                page.stream().map(it -> detailOf(inner, count(inner, it.getValue()))).toList());
  }

  private static int compare(Facet.Composite facet, List<Value> some, List<Value> others) {
    for (int i = 0; i < some.size(); i++) {
      Facet.Source source = facet.sources().get(i);
      int order = HitOrder.compareValue(some.get(i), others.get(i), source.descending());
      boolean lacks =
          some.get(i) instanceof Value.Missing || others.get(i) instanceof Value.Missing;
      if (order != 0) {
        return lacks && source.missingFirst() ? -order : order;
      }
    }
    return 0;
  }

  private static NumberSummary summary(Mapping.Type type, List<Value> values) {
    List<Double> reals =
        values.stream()
            .map(value -> NumberSummary.realOf(type, ((Value.Numeric) value).value()))
            .toList();
    DoubleSummaryStatistics all = reals.stream().mapToDouble(real -> real).summaryStatistics();
    BigDecimal sum = reals.stream().map(BigDecimal::new).reduce(BigDecimal.ZERO, BigDecimal::add);
    return new NumberSummary(values.size(), all.getMin(), all.getMax(), sum.doubleValue(), 0);
  }

  private static BucketDetail distinct(int exactUpTo, List<Value> values) {
    var all = new DistinctValues.Builder(exactUpTo);
    for (Value value : values) {
      if (value instanceof Value.Numeric(long number)) {
        all.add(number);
      } else {
        all.add(DistinctValues.numberOf(new BytesRef(FacetCounts.keyOf(value))));
      }
    }
    return all.build();
  }

  private static long keyOf(Facet facet, long number, ZoneId zone) {
    return switch (facet) {
      case Facet.ByValue _ -> number;
      case Facet.ByCalendar(_, Facet.Unit unit) -> startOf(unit, number, zone);
      case Facet.ByInterval(_, long interval) -> number - Math.floorMod(number, interval);
      case Facet.OfNanos(Facet inner) -> keyOf(inner, number / 1_000_000, zone);
      case Facet.InZone(Facet.ByCalendar inner, String name, long offset) ->
          keyOf(inner, number - offset, ZoneId.of(name)) + offset;
      default -> HistogramSteps.of(facet).bucketOf(number);
    };
  }

  private static long startOf(Facet.Unit unit, long millis, ZoneId zone) {
    LocalDate day = LocalDate.ofInstant(Instant.ofEpochMilli(millis), zone);
    LocalDate first =
        switch (unit) {
          case DAY -> day;
          case WEEK -> day.with(DayOfWeek.MONDAY);
          case MONTH -> day.withDayOfMonth(1);
          case QUARTER -> day.with(IsoFields.DAY_OF_QUARTER, 1);
          case YEAR -> day.withDayOfYear(1);
        };
    return first.atStartOfDay(zone).toInstant().toEpochMilli();
  }
}
