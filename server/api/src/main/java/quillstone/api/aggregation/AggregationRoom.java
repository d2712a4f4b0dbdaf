package quillstone.api.aggregation;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.EnumMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.lucene.util.BytesRef;
import quillstone.analysis.AnalysisDeadline;
import quillstone.http.ApiException;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Facet;
import quillstone.model.search.FacetWeight;

/**
 * Counts what one search's aggregations come to, and stops it before that is built. An aggregation
 * is read again for each filter around it and for each index, and is sent with its own copy of
 * those filters, so a short body can stand for gigabytes. Owned by the thread that parses.
 */
public final class AggregationRoom {
  private static final long MAX_BYTES = 32 << 20;
  private static final int NODE_BYTES = 24;

  /** A key's entry in a set, beyond its node. */
  private static final int KEY_BYTES = 96;

  private static final int BYTES_PER_TERM_OF_WORK = 16;

  private static final ScopedValue<AggregationRoom> CURRENT = ScopedValue.newInstance();

  private final IdentityHashMap<JsonNode, Map<Mapping.Type, Set<BytesRef>>> lists =
      new IdentityHashMap<>(2);
  private List<Facet> facets = List.of();
  private int weighedFacets;
  private long bytes;

  private AggregationRoom() {}

  /** Reads a search, for all its indices, within one room. */
  public static <T> T shared(Supplier<T> parse) {
    return CURRENT.isBound()
        ? parse.get()
        : ScopedValue.where(CURRENT, new AggregationRoom()).call(parse::get);
  }

  static AggregationRoom current() {
    return CURRENT.get();
  }

  /** Starts on an index, whose facets will be added to this list. */
  void watch(List<Facet> ofIndex) {
    facets = ofIndex;
    weighedFacets = 0;
  }

  void chargeNewFacets() {
    while (weighedFacets < facets.size()) {
      charge(FacetWeight.of(facets.get(weighedFacets++)));
    }
  }

  /** For options that are about to be read. The lists of {@code terms} are charged if built. */
  void chargeOptions(String type, JsonNode options) {
    if (!type.equals("terms")) {
      charge(weightOf(options));
      return;
    }
    long own = 0;
    for (var option : options.properties()) {
      boolean isList = option.getKey().equals("include") || option.getKey().equals("exclude");
      own += isList ? NODE_BYTES : weightOf(option.getValue());
    }
    charge(own);
  }

  /** The keys that a list of values stands for. Only dates are read anew, by each format. */
  Set<BytesRef> keysOf(
      JsonNode list,
      Mapping.Type type,
      AggregationScope.Shared owner,
      Supplier<Set<BytesRef>> read) {
    Supplier<Set<BytesRef>> charged =
        () -> {
          long built = weightOf(list) + (long) KEY_BYTES * list.size();
          charge(built);
          owner.listBytes += built;
          return read.get();
        };
    return type.isDate()
        ? charged.get()
        : lists
            .computeIfAbsent(list, _ -> new EnumMap<>(Mapping.Type.class))
            .computeIfAbsent(type, _ -> charged.get());
  }

  private static long weightOf(JsonNode node) {
    long weight = (long) NODE_BYTES + (node.isTextual() ? node.textValue().length() : 0);
    for (var member : node.properties()) {
      weight += member.getKey().length();
    }
    for (JsonNode inner : node) {
      weight += weightOf(inner);
    }
    return weight;
  }

  private void charge(long more) {
    bytes += more;
    if (bytes > MAX_BYTES) {
      throw ApiException.badRequest(
          ("a search's aggregations may come to %d MiB, where each counts with the filters around it,"
                  + " once for each of its [filters] and indices: move a long filter into the [query], or ask for fewer")
              .formatted(MAX_BYTES >> 20));
    }
    AnalysisDeadline.reportTerms((int) (more / BYTES_PER_TERM_OF_WORK));
  }
}
