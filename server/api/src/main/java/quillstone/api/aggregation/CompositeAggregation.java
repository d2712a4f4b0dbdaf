package quillstone.api.aggregation;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import quillstone.api.input.Options;
import quillstone.http.ApiException;
import quillstone.http.Response;
import quillstone.model.search.CompositeKeys;
import quillstone.model.search.Facet;
import quillstone.model.search.FacetCounts;
import quillstone.model.search.Value;

/** {@code composite}: one page of all the combinations of some sources' buckets. */
record CompositeAggregation(
    String name, int place, Facet.Composite facet, List<KeySource> sources, Siblings inner)
    implements Aggregation {
  private static final int MAX_SOURCES = 8;

  static CompositeAggregation parse(
      AggregationScope scope, String name, Options options, @Nullable JsonNode within) {
    if (!scope.buckets().isEmpty()) {
      throw ApiException.badRequest("[composite] cannot be within buckets other than a filter's");
    }
    List<JsonNode> nodes = options.nodes("sources");
    if (nodes.isEmpty() || nodes.size() > MAX_SOURCES) {
      throw options.invalid("sources", "from 1 to " + MAX_SOURCES + " sources");
    }
    List<KeySource> sources = nodes.stream().map(node -> KeySource.parse(scope, node)).toList();
    if (sources.stream().map(KeySource::name).distinct().count() < sources.size()) {
      throw ApiException.badRequest("each of the [sources] needs a name of its own");
    }
    var after = new ArrayList<Value>();
    JsonNode given = options.node("after");
    if (given != null) {
      if (given.size() != sources.size()
          || !sources.stream().allMatch(source -> given.has(source.name()))) {
        throw options.invalid("after", "an object with a value for each of the sources");
      }
      sources.forEach(source -> after.add(source.read(options.object("after"))));
    }
    var facet =
        new Facet.Composite(
            sources.stream().map(KeySource::source).toList(),
            after,
            (int) options.number("size", 10, 1, MAX_BUCKETS));
    scope.shared().pages = true;
    return new CompositeAggregation(
        name, scope.count(facet), facet, sources, Siblings.parse(scope.within(facet), within));
  }

  @Override
  public String typeName() {
    return "composite";
  }

  @Override
  public Response.JsonWriter choose(Counts counts) {
    FacetCounts found = counts.of(place);
    var buckets = new ArrayList<Response.JsonWriter>();
    List<Value> last = List.of();
    for (int i = 0; i < Math.min(found.size(), facet.size()); i++) {
      BytesRef key = found.keyBytes(i);
      counts.show(
          name, 1, key.length + sources.stream().mapToLong(each -> each.name().length()).sum());
      List<Value> values = CompositeKeys.valuesOf(facet.sources(), key);
      long count = found.count(i);
      Response.JsonWriter fields = inner.chooseWithin(counts, key);
      buckets.add(
          json -> {
            json.writeStartObject();
            writeKey(json, "key", values);
            json.writeNumberField("doc_count", count);
            fields.write(json);
            json.writeEndObject();
          });
      last = values;
    }
    List<Value> after = last;
    return json -> {
      if (!after.isEmpty()) {
        writeKey(json, "after_key", after);
      }
      Bucket.writeEach(json, buckets, /* keyed= */ false);
    };
  }

  private void writeKey(JsonGenerator json, String field, List<Value> values) throws IOException {
    json.writeObjectFieldStart(field);
    for (int i = 0; i < values.size(); i++) {
      sources.get(i).write(json, values.get(i), field.equals("after_key"));
    }
    json.writeEndObject();
  }
}
