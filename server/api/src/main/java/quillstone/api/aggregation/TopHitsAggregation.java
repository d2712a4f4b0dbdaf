package quillstone.api.aggregation;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.BytesRef;
import quillstone.http.Response;
import quillstone.model.search.Facet;

/**
 * {@code top_hits}. It only counts a bucket's documents: further searches find them.
 *
 * @param place its own among the search's
 */
public record TopHitsAggregation(int place, int facet, JsonNode options) implements Aggregation {
  /**
   * Gives what writes the hits of each bucket that is shown. It is asked in the same order always.
   */
  public interface Finder {
    Response.JsonWriter hitsOf(Wanted bucket);
  }

  /**
   * One bucket's hits.
   *
   * @param keys those of the buckets around them, the outermost first
   */
  public record Wanted(int place, List<BytesRef> keys, long count) {}

  static TopHitsAggregation parse(AggregationScope scope, JsonNode options) {
    List<TopHitsAggregation> all = scope.shared().topHits;
    all.add(new TopHitsAggregation(all.size(), scope.count(new Facet.Total()), options));
    return all.getLast();
  }

  @Override
  public String typeName() {
    return "top_hits";
  }

  @Override
  public Response.JsonWriter choose(Counts counts) {
    long count = Arrays.stream(counts.of(facet).counts()).sum();
    return counts.finder().hitsOf(new Wanted(place, counts.keys(), count));
  }
}
