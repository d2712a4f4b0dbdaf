package quillstone.api.search;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.api.input.Options;
import quillstone.api.input.SourceChoice;
import quillstone.api.mapping.UnmappedFields;
import quillstone.api.query.DateMath;
import quillstone.api.query.FieldExpansion;
import quillstone.http.ApiException;
import quillstone.http.Response;
import quillstone.model.schema.DateFormat;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.Mapping.Field;
import quillstone.model.schema.SourceFilter;
import quillstone.model.schema.SourceParser;
import quillstone.model.search.Value;

/**
 * A search's {@code fields}: each hit's values as the mapping reads them. They are taken from its
 * source, so the shards send what both need, and the {@code _source} that is shown is cut here.
 */
final class HitFields {
  /** Every key of a source is tried against every path, so beyond this it is sent whole. */
  private static final int MAX_FETCHED_PATHS = 64;

  private final Map<Field, DateFormat> formats;

  /** Where their values stand in a source, with those that are copied to them. */
  private final List<String> valuePaths;

  private final SourceChoice shown;
  private final SourceFilter filter;
  private final SourceParser parser;

  private HitFields(Mapping mapping, Map<Field, DateFormat> formats, SourceChoice shown) {
    this.formats = formats;
    this.shown = shown;
    filter = new SourceFilter(shown.includes(), shown.excludes());
    parser = new SourceParser(mapping, formats::containsKey);
    valuePaths = List.copyOf(mapping.fieldsByPath(formats::containsKey).keySet());
  }

  /** Null if the search asks for none. */
  static @Nullable HitFields parse(Mapping mapping, Options body, SourceChoice shown) {
    List<JsonNode> specs = body.nodes("fields");
    if (specs.isEmpty()) {
      return null;
    }
    var expansion = new FieldExpansion(mapping);
    var formats = new LinkedHashMap<Field, DateFormat>();
    for (JsonNode node : specs) {
      Options spec = Options.ofShorthand("fields", node, "field");
      String pattern = spec.required("field");
      String format = spec.text("format");
      spec.finish();
      List<Field> fitting = expansion.fitting(pattern);
      if (fitting.isEmpty()) {
        UnmappedFields.requireIgnored(mapping, pattern);
      }
      DateFormat named = format == null ? null : DateMath.format(format, null);
      for (Field field : fitting) {
        if (named != null && !field.type().isDate()) {
          throw ApiException.badRequest("[" + field.name() + "] takes no [format]: it is no date");
        }
        formats.put(field, named == null ? field.dates() : named);
      }
    }
    return formats.isEmpty() ? null : new HitFields(mapping, formats, shown);
  }

  /** The same with one more field, which is no date. */
  HitFields with(Mapping mapping, Field field) {
    var all = new LinkedHashMap<>(formats);
    all.putIfAbsent(field, DateFormat.DEFAULT);
    return new HitFields(mapping, all, shown);
  }

  /** What the shards are to send of each source. */
  SourceChoice fetched() {
    List<String> paths =
        Stream.concat(shown.includes().stream(), valuePaths.stream()).distinct().toList();
    return (shown.wanted() && shown.includes().isEmpty()) || paths.size() > MAX_FETCHED_PATHS
        ? SourceChoice.ALL
        : new SourceChoice(true, paths, List.of());
  }

  /** Writes a hit's {@code _source}, if that is wanted, and its {@code fields}, if it has any. */
  void write(JsonGenerator json, byte[] source) throws IOException {
    if (shown.wanted()) {
      Response.writeRawField(json, "_source", filter.apply(source));
    }
    var values = new Values();
    parser.parseStored(source, values);
    if (values.byField.isEmpty()) {
      return;
    }
    json.writeObjectFieldStart("fields");
    for (var entry : formats.entrySet()) {
      List<Value> found = values.byField.get(entry.getKey());
      if (found != null) {
        json.writeArrayFieldStart(entry.getKey().name());
        for (Value value : found) {
          writeValue(json, entry.getKey().type(), entry.getValue(), value);
        }
        json.writeEndArray();
      }
    }
    json.writeEndObject();
  }

  static void writeValue(JsonGenerator json, Mapping.Type type, DateFormat dates, Value value)
      throws IOException {
    if (value instanceof Value.Text(String text)) {
      json.writeString(text);
    } else if (value instanceof Value.Numeric(long number)) {
      switch (type) {
        case DATE ->
            json.writeString(DateMath.printed(dates, Instant.ofEpochMilli(number), ZoneOffset.UTC));
        case DATE_NANOS ->
            json.writeString(
                DateMath.printed(dates, Instant.EPOCH.plusNanos(number), ZoneOffset.UTC));
        case BOOLEAN -> json.writeBoolean(number != 0);
        case TEXT, KEYWORD, LONG, DOUBLE -> Sorting.writeNumber(json, type, number);
      }
    }
  }

  private static final class Values implements SourceParser.Sink {
    final Map<Field, List<Value>> byField = new LinkedHashMap<>();

    @Override
    public void text(Field field, String value) {
      byField.computeIfAbsent(field, _ -> new ArrayList<>()).add(new Value.Text(value));
    }

    @Override
    public void number(Field field, long value) {
      byField.computeIfAbsent(field, _ -> new ArrayList<>()).add(new Value.Numeric(value));
    }
  }
}
