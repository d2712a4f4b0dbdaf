package quillstone.http.search;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;
import quillstone.http.input.Options;
import quillstone.http.query.DateFormat;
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
    Comparator<Bucket> order,
    DateFormat dates)
    implements Aggregation {

  static TermsAggregation parse(String name, Mapping.@Nullable Field field, Options options) {
    Mapping.Type type = field == null ? Mapping.Type.KEYWORD : field.type();
    // These trade accuracy for speed in OpenSearch.
    List.of("shard_size", "execution_hint", "collect_mode").forEach(options::node);
    return new TermsAggregation(
        name,
        field == null ? Optional.empty() : Optional.of(new Facet.ByValue(field.name())),
        type,
        (int) options.number("size", 10, 1, MAX_BUCKETS),
        options.number("min_doc_count", 1, 1, Long.MAX_VALUE),
        Bucket.order(options, Bucket.BY_COUNT.reversed()),
        DateFormat.of(type == Mapping.Type.DATE ? options.text("format") : null));
  }

  @Override
  public String typeName() {
    return switch (type) {
      case TEXT, KEYWORD -> "sterms";
      case DATE, LONG -> "lterms";
      case DOUBLE -> "dterms";
    };
  }

  @Override
  public long shown(FacetCounts counts) {
    return Math.min(size, counts.size());
  }

  @Override
  public void write(JsonGenerator json, FacetCounts counts) throws IOException {
    var best = new PriorityQueue<Bucket>(order.reversed());
    long others = 0;
    for (int i = 0; i < counts.size(); i++) {
      var bucket = new Bucket(i, counts.count(i));
      if (bucket.count() < minCount) {
        continue;
      }
      if (best.size() == size && order.compare(bucket, best.element()) > 0) {
        others += bucket.count();
      } else {
        best.add(bucket);
        others += best.size() > size ? best.remove().count() : 0;
      }
    }
    json.writeNumberField("doc_count_error_upper_bound", 0);
    json.writeNumberField("sum_other_doc_count", others);
    Bucket.writeAll(
        json, best.stream().sorted(order).toList(), rank -> counts.key((int) rank), type, dates);
  }
}
