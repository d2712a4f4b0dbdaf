package quillstone.api.search;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.apache.lucene.util.LongHeap;
import org.jspecify.annotations.Nullable;
import quillstone.api.input.Options;
import quillstone.api.query.DateMath;
import quillstone.model.schema.DateFormat;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Facet;
import quillstone.model.search.FacetCounts;

/** {@code terms}. Its counts are exact. */
record TermsAggregation(
    String name,
    Optional<Facet> facet,
    Mapping.Type type,
    int size,
    long minCount,
    BucketOrder order,
    DateFormat dates)
    implements Aggregation {

  static TermsAggregation parse(String name, Mapping.@Nullable Field field, Options options) {
    Mapping.Type type = field == null ? Mapping.Type.KEYWORD : field.type();
    // These trade accuracy for speed in OpenSearch.
    List.of("shard_size", "execution_hint", "collect_mode").forEach(options::node);
    return new TermsAggregation(
        name,
        field == null ? Optional.empty() : Optional.of(new Facet.ByValue(field.name()).in(type)),
        type,
        (int) options.number("size", 10, 1, MAX_BUCKETS),
        options.number("min_doc_count", 1, 1, Long.MAX_VALUE),
        BucketOrder.parse(options, BucketOrder.COMMONEST_FIRST),
        DateMath.format(type.isDate() ? options.text("format") : null, field));
  }

  @Override
  public String typeName() {
    return switch (type) {
      case TEXT, KEYWORD -> "sterms";
      case DATE, DATE_NANOS, LONG, BOOLEAN -> "lterms";
      case DOUBLE -> "dterms";
    };
  }

  @Override
  public Choice choose(FacetCounts counts) {
    var best = new LongHeap(Math.min(size, counts.size() + 1));
    long all = 0;
    for (int i = 0; i < counts.size(); i++) {
      if (counts.count(i) >= minCount) {
        all += counts.count(i);
        best.insertWithOverflow(order.merit(i, counts.count(i)));
      }
    }
    long least = best.size() == 0 ? Long.MAX_VALUE : best.top();
    FacetCounts kept =
        counts.filter(i -> counts.count(i) >= minCount && order.merit(i, counts.count(i)) >= least);
    return new Choice(kept, all - Arrays.stream(kept.counts()).sum(), kept.size());
  }

  @Override
  public void write(JsonGenerator json, Choice choice) throws IOException {
    FacetCounts counts = choice.counts();
    var buckets = new ArrayList<Bucket>(counts.size());
    for (int i = 0; i < counts.size(); i++) {
      buckets.add(new Bucket(i, counts.count(i)));
    }
    buckets.sort(order);
    json.writeNumberField("doc_count_error_upper_bound", 0);
    json.writeNumberField("sum_other_doc_count", choice.others());
    Bucket.writeAll(json, buckets, rank -> counts.key((int) rank), type, dates);
  }
}
