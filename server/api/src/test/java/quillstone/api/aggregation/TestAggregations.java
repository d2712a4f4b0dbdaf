package quillstone.api.aggregation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import quillstone.api.input.Options;
import quillstone.api.query.QueryParser;
import quillstone.model.schema.Json;
import quillstone.model.schema.Mapping;
import quillstone.model.search.FacetCounts;

/** Reads one aggregation of the default mapping, and shows these counts by it. */
final class TestAggregations {
  private TestAggregations() {}

  static JsonNode shown(String aggregation, FacetCounts counts) {
    byte[] body = ("{'aggs':{'a':" + aggregation + "}}").replace('\'', '"').getBytes(UTF_8);
    var parsed =
        SearchAggregations.parse(
            Mapping.DEFAULT,
            new QueryParser(Mapping.DEFAULT, 0),
            0,
            false,
            Options.parse("body", body));
    var out = new ByteArrayOutputStream();
    try {
      try (JsonGenerator json = Json.FACTORY.createGenerator(out)) {
        json.writeStartObject();
        requireNonNull(parsed.choose(List.of(counts), _ -> {}, _ -> _ -> {})).fields().write(json);
        json.writeEndObject();
      }
      return Options.parse("reply", out.toByteArray()).requiredNode("a");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
