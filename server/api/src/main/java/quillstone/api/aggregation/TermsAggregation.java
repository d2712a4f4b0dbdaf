package quillstone.api.aggregation;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.LongHeap;
import org.jspecify.annotations.Nullable;
import quillstone.api.input.Options;
import quillstone.http.Response;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Facet;
import quillstone.model.search.FacetCounts;
import quillstone.model.search.Value;

/**
 * {@code terms}. Its counts are exact.
 *
 * @param measure of a sub-aggregation, the lowest first, before the order has its say
 */
record TermsAggregation(
    String name,
    int facet,
    KeyFormat format,
    int size,
    long minCount,
    @Nullable Predicate<BytesRef> included,
    @Nullable ToDoubleFunction<Counts> measure,
    BucketOrder order,
    Siblings inner)
    implements Aggregation {
  private static final Mapping.Field INDEX = Mapping.Field.of("_index", Mapping.Type.KEYWORD);

  /** A bucket's key is read only once it is known to be shown. */
  private static final Value UNREAD = new Value.Missing();

  private record Measured(int index, double measure, long merit) {}

  /** NaN, the mean of no values, comes last. */
  private static final Comparator<Measured> BEST_FIRST =
      Comparator.comparingDouble(Measured::measure).thenComparingLong(each -> -each.merit);

  static TermsAggregation parse(
      AggregationScope scope, String name, Options options, @Nullable JsonNode within) {
    Mapping.Field field = fieldOf(scope, options);
    var format = KeyFormat.parse(scope, options, field);
    // These trade accuracy for speed in OpenSearch.
    List.of("shard_size", "execution_hint", "collect_mode", "shard_min_doc_count")
        .forEach(options::node);
    var _ = options.choice("show_term_doc_count_error", "false");
    Facet facet = facetOf(scope, field);
    if (options.node("missing") != null && !field.equals(INDEX)) {
      facet = new Facet.OrMissing(facet, format.readMissingKey(options));
    }
    int place = scope.count(facet);
    Siblings inner =
        within == null ? Siblings.NONE : Siblings.parseSortable(scope.within(facet), within);
    List<JsonNode> rules = options.nodes("order");
    ToDoubleFunction<Counts> measure = rules.isEmpty() ? null : measureOf(rules.getFirst(), inner);
    return new TermsAggregation(
        name,
        place,
        format,
        (int) options.number("size", 10, 1, Integer.MAX_VALUE),
        options.number("min_doc_count", 1, 1, Long.MAX_VALUE),
        IncludedTerms.parse(scope, options, field),
        measure,
        measure == null
            ? BucketOrder.parse(rules, BucketOrder.COMMONEST_FIRST)
            : BucketOrder.parse(rules.subList(1, rules.size()), BucketOrder.BY_KEY),
        inner);
  }

  /** One that no index maps has the type of what stands in for its values. */
  static Mapping.Field fieldOf(AggregationScope scope, Options options) {
    if (options.required("field").equals(INDEX.name())) {
      return INDEX;
    }
    Mapping.Field field = scope.field(options, Mapping.Type.KEYWORD);
    JsonNode missing = options.node("missing");
    return missing != null
            && missing.isNumber()
            && scope.queries().searched().field(field.name()) == null
        ? Mapping.Field.of(
            field.name(), missing.isIntegralNumber() ? Mapping.Type.LONG : Mapping.Type.DOUBLE)
        : field;
  }

  /** No document has the field {@code _index}, so all are in the bucket of their index's name. */
  static Facet facetOf(AggregationScope scope, Mapping.Field field) {
    Facet values = new Facet.ByValue(field.name()).in(field.type());
    return field.equals(INDEX)
        ? new Facet.OrMissing(values, new Value.Text(scope.queries().indexName()))
        : values;
  }

  private static @Nullable ToDoubleFunction<Counts> measureOf(JsonNode node, Siblings inner) {
    Options rule = Options.of("order", node);
    String by = rule.onlyOtherKey("key");
    int sign = rule.choice(by, "asc", "desc").equals("desc") ? -1 : 1;
    ToDoubleFunction<Counts> measure = inner.measure(by);
    return measure == null ? null : counts -> sign * measure.applyAsDouble(counts);
  }

  @Override
  public String typeName() {
    return switch (format.field().type()) {
      case TEXT, KEYWORD -> "sterms";
      case DATE, DATE_NANOS, LONG, BOOLEAN -> "lterms";
      case DOUBLE -> "dterms";
    };
  }

  @Override
  public Response.JsonWriter choose(Counts counts) {
    FacetCounts all = counts.of(facet);
    Predicate<BytesRef> test = included;
    FacetCounts wanted =
        minCount == 1 && test == null
            ? all
            : all.filter(
                i -> all.count(i) >= minCount && (test == null || test.test(all.keyBytes(i))));
    int[] chosen = measure == null ? first(wanted) : firstBy(measure, wanted, counts);
    long others =
        Arrays.stream(wanted.counts()).sum() - Arrays.stream(chosen).mapToLong(wanted::count).sum();
    BucketSort sort = inner.sort();
    if (sort != null) {
      chosen =
          sort
              .choose(
                  Arrays.stream(chosen)
                      .mapToObj(i -> Bucket.bare(i, UNREAD, wanted.count(i)))
                      .toList(),
                  measure == null ? order : (_, _) -> 0,
                  bucket -> counts.within(wanted.keyBytes((int) bucket.rank())))
              .stream()
              .mapToInt(bucket -> (int) bucket.rank())
              .toArray();
    }
    var buckets = new ArrayList<Bucket>();
    for (int i : chosen) {
      counts.show(name, 1, wanted.keyBytes(i).length);
      Value key = wanted.key(i);
      buckets.add(new Bucket(i, key, wanted.count(i), inner.chooseWithin(counts, key)));
    }
    return json -> {
      json.writeNumberField("doc_count_error_upper_bound", 0);
      json.writeNumberField("sum_other_doc_count", others);
      Bucket.writeAll(
          json,
          measure == null && sort == null ? buckets.stream().sorted(order).toList() : buckets,
          format::writeKey);
    };
  }

  /**
   * In the order of their keys. It makes no object for a bucket: quick enough for an event loop.
   */
  private int[] first(FacetCounts counts) {
    var best = new LongHeap(Math.min(size, counts.size() + 1));
    for (int i = 0; i < counts.size(); i++) {
      best.insertWithOverflow(order.merit(i, counts.count(i)));
    }
    int[] chosen = new int[best.size()];
    for (int i = 0, taken = 0; taken < chosen.length; i++) {
      if (order.merit(i, counts.count(i)) >= best.top()) {
        chosen[taken++] = i;
      }
    }
    return chosen;
  }

  /** In the order in which they are shown. */
  private int[] firstBy(ToDoubleFunction<Counts> by, FacetCounts wanted, Counts counts) {
    var worstFirst = new PriorityQueue<>(BEST_FIRST.reversed());
    for (int i = 0; i < wanted.size(); i++) {
      worstFirst.add(
          new Measured(
              i, by.applyAsDouble(counts.within(wanted.key(i))), order.merit(i, wanted.count(i))));
      if (worstFirst.size() > size) {
        worstFirst.remove();
      }
    }
    return worstFirst.stream().sorted(BEST_FIRST).mapToInt(Measured::index).toArray();
  }
}
