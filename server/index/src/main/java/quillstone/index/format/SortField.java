package quillstone.index.format;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.LongToIntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefHash;
import quillstone.index.analysis.DocumentAnalyzer;
import quillstone.index.segment.Column;
import quillstone.index.segment.FieldIndex;
import quillstone.index.segment.Segment;
import quillstone.model.schema.Mapping;

/**
 * A field that orders the documents of each shard, so that a filter on it leaves a few ranges of
 * them. No answer depends on the order.
 *
 * @param number its place in the mapping
 */
record SortField(int number, boolean isKeyword, boolean descending) {
  /** Each value of the first field cuts a range of dates into one more range of documents. */
  private static final int MAX_KINDS = 8;

  /**
   * Those that the mapping names. Otherwise the first keyword that has a few values in these
   * segments, and then the first date.
   */
  static List<SortField> choose(Mapping mapping, List<Segment> segments) {
    if (!mapping.sort().isEmpty()) {
      return mapping.sort().stream().flatMap(key -> named(mapping, key)).toList();
    }
    Stream<SortField> kind =
        numbersOf(mapping, type -> type == Mapping.Type.KEYWORD)
            .filter(field -> mostValues(field, segments) > 1)
            .filter(field -> mostValues(field, segments) <= MAX_KINDS)
            .mapToObj(field -> new SortField(field, true, false));
    Stream<SortField> date =
        numbersOf(mapping, Mapping.Type::isDate)
            .filter(field -> mostValues(field, segments) > 0)
            .mapToObj(field -> new SortField(field, false, true));
    return Stream.concat(kind.limit(1), date.limit(1)).toList();
  }

  private static Stream<SortField> named(Mapping mapping, Mapping.Sort key) {
    int number = mapping.numberOf(key.field());
    return number < 0
        ? Stream.empty()
        : Stream.of(
            new SortField(
                number, mapping.fields().get(number).type().isTextual(), key.descending()));
  }

  /** For each document, the place of its foremost value. Those that have none come last. */
  int[] ranks(DocOrder order) {
    var texts = new BytesRefHash();
    long[][] values = new long[order.segments().size()][];
    Arrays.setAll(values, source -> valuesIn(order.segments().get(source), texts));
    LongToIntFunction placeOf = isKeyword ? placesOf(texts) : placesOf(values);
    int[] ranks = new int[order.size()];
    Arrays.fill(ranks, Integer.MAX_VALUE);
    for (int source = 0; source < values.length; source++) {
      if (values[source].length > 0) {
        rank(order, source, Arrays.stream(values[source]).mapToInt(placeOf).toArray(), ranks);
      }
    }
    return ranks;
  }

  private void rank(DocOrder order, int source, int[] placesByOrdinal, int[] ranks) {
    Segment segment = order.segments().get(source);
    Column column = requireNonNull(segment.field(number)).column();
    for (int old = 0; old < segment.size(); old++) {
      int doc = order.newDoc(source, old);
      for (int i = column.start(old); doc != DocOrder.DROPPED && i < column.start(old + 1); i++) {
        int place = placesByOrdinal[column.ordinal(i)];
        ranks[doc] = Math.min(ranks[doc], descending ? -place : place);
      }
    }
  }

  /** By ordinal, the number or the keyword's index among the texts. */
  private long[] valuesIn(Segment segment, BytesRefHash texts) {
    FieldIndex field = segment.field(number);
    if (field == null) {
      return new long[0];
    }
    Column column = field.column();
    long[] values = new long[column.valueCount()];
    if (isKeyword) {
      IntFunction<BytesRef> keywords = column.keywordReader();
      for (int ordinal = 0; ordinal < values.length; ordinal++) {
        int index = texts.add(keywords.apply(ordinal));
        values[ordinal] = index < 0 ? ~index : index;
      }
    } else {
      Arrays.setAll(values, column::number);
    }
    return values;
  }

  private static LongToIntFunction placesOf(BytesRefHash texts) {
    int[] places = new int[texts.size()];
    int[] sorted = texts.sort();
    for (int place = 0; place < places.length; place++) {
      places[sorted[place]] = place;
    }
    return index -> places[(int) index];
  }

  private static LongToIntFunction placesOf(long[][] numbers) {
    long[] sorted =
        DocumentAnalyzer.sortedDistinct(Stream.of(numbers).flatMapToLong(Arrays::stream).toArray());
    return number -> Arrays.binarySearch(sorted, number);
  }

  private static IntStream numbersOf(Mapping mapping, Predicate<Mapping.Type> wanted) {
    return IntStream.range(0, mapping.fields().size())
        .filter(field -> wanted.test(mapping.fields().get(field).type()));
  }

  private static int mostValues(int number, List<Segment> segments) {
    int most = 0;
    for (Segment segment : segments) {
      FieldIndex field = segment.field(number);
      most = Math.max(most, field == null ? 0 : field.column().valueCount());
    }
    return most;
  }
}
