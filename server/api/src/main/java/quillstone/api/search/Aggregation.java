package quillstone.api.search;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import quillstone.api.input.Options;
import quillstone.api.mapping.UnmappedFields;
import quillstone.http.ApiException;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Facet;
import quillstone.model.search.FacetCounts;

/** One named aggregation. The shards count every bucket, and it chooses which to show. */
sealed interface Aggregation permits TermsAggregation, DateHistogram {
  int MAX_AGGREGATIONS = 16;
  int MAX_BUCKETS = 65_535;

  String name();

  /** What {@code typed_keys} puts before the name. */
  String typeName();

  /** What the shards must count: nothing, if the mapping lacks the field. */
  Optional<Facet> facet();

  /**
   * The buckets that have a match and will be shown.
   *
   * @param others the documents in those that had no room
   * @param shown how many buckets will be written, empty ones included
   */
  record Choice(FacetCounts counts, long others, long shown) {}

  /** One pass over the counts, with no object for a bucket: quick enough for an event loop. */
  Choice choose(FacetCounts counts);

  /** Sorts the buckets, and writes the aggregation's fields. */
  void write(JsonGenerator json, Choice choice) throws IOException;

  static List<Aggregation> parseAll(Mapping mapping, Options body) {
    Options all = body.object(body.node("aggs") == null ? "aggregations" : "aggs");
    var aggregations = new ArrayList<Aggregation>();
    for (String name : all.otherKeys()) {
      if (aggregations.size() == MAX_AGGREGATIONS) {
        throw ApiException.badRequest("a search may have " + MAX_AGGREGATIONS + " aggregations");
      }
      aggregations.add(parse(mapping, all.object(name)));
    }
    return aggregations;
  }

  private static Aggregation parse(Mapping mapping, Options wrapper) {
    if (wrapper.node("aggs") != null || wrapper.node("aggregations") != null) {
      throw ApiException.malformed(
          "sub-aggregations in [" + wrapper.name() + "] are not supported");
    }
    String type = wrapper.onlyOtherKey("aggregation type");
    Options options = wrapper.object(type);
    Aggregation aggregation =
        switch (type) {
          case "terms" -> TermsAggregation.parse(wrapper.name(), field(mapping, options), options);
          case "date_histogram" ->
              DateHistogram.parse(wrapper.name(), field(mapping, options), options);
          default ->
              throw ApiException.malformed("unknown or unsupported aggregation [" + type + "]");
        };
    options.finish();
    return aggregation;
  }

  private static Mapping.@Nullable Field field(Mapping mapping, Options options) {
    String name = options.required("field");
    Mapping.Field field = mapping.field(name);
    if (name.startsWith("_") || (field != null && field.type() == Mapping.Type.TEXT)) {
      throw ApiException.badRequest(
          "cannot aggregate [" + name + "]: use a keyword, date or number field");
    }
    if (field == null) {
      UnmappedFields.requireIgnored(mapping, name);
    }
    return field;
  }
}
