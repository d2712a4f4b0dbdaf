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
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.api.input.Options;
import quillstone.api.input.SourceChoice;
import quillstone.api.mapping.UnmappedFields;
import quillstone.api.query.DateMath;
import quillstone.api.query.FieldExpansion;
import quillstone.api.query.OpenNames;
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
 *
 * <p>It holds nothing for each field, since a short request has one of these for each of its
 * searches and indices, and a pattern may fit thousands.
 *
 * @param specs as the request has them
 * @param extra the name of one more field, which is no date
 */
record HitFields(JsonNode specs, @Nullable String extra, SourceChoice shown) {
  /** Every key of a source is tried against every path, so beyond this it is sent whole. */
  private static final int MAX_FETCHED_PATHS = 64;

  private record Spec(String pattern, @Nullable DateFormat format) {
    static Spec of(JsonNode node) {
      Options spec = Options.ofShorthand("fields", node, "field");
      String pattern = spec.required("field");
      String format = spec.text("format");
      spec.finish();
      return new Spec(pattern, format == null ? null : DateMath.format(format, null));
    }
  }

  /** A field, and how its dates are written. */
  record Shown(Field field, DateFormat dates) {}

  /** Null if the search asks for none. */
  static @Nullable HitFields parse(Mapping mapping, Options body, SourceChoice shown) {
    var expansion = new FieldExpansion(mapping);
    boolean any = false;
    for (JsonNode node : body.nodes("fields")) {
      Spec spec = Spec.of(node);
      List<Field> fitting = expansion.fitting(spec.pattern);
      if (fitting.isEmpty()) {
        UnmappedFields.requireIgnored(mapping, spec.pattern);
      }
      expansion.takeOpenNames().forEach(OpenNames::note);
      for (Field field : fitting) {
        if (spec.format != null && !field.type().isDate()) {
          throw ApiException.badRequest("[" + field.name() + "] takes no [format]: it is no date");
        }
        any = true;
      }
    }
    return any ? new HitFields(body.requiredNode("fields"), null, shown) : null;
  }

  HitFields with(Field field) {
    return new HitFields(specs, field.name(), shown);
  }

  /** What the shards are to send of each source. */
  SourceChoice fetched(Mapping mapping) {
    if (shown.wanted() && shown.includes().isEmpty()) {
      return SourceChoice.ALL;
    }
    // Values also stand at the paths that are copied to their fields.
    Set<String> valuePaths = mapping.fieldsByPath(fieldsOf(formatsIn(mapping))::contains).keySet();
    List<String> paths =
        Stream.concat(shown.includes().stream(), valuePaths.stream()).distinct().toList();
    return paths.size() > MAX_FETCHED_PATHS
        ? SourceChoice.ALL
        : new SourceChoice(true, paths, List.of());
  }

  private static Set<Field> fieldsOf(Map<String, Shown> formats) {
    return formats.values().stream().map(Shown::field).collect(Collectors.toSet());
  }

  private Map<String, Shown> formatsIn(Mapping mapping) {
    var expansion = new FieldExpansion(mapping);
    var formats = new LinkedHashMap<String, Shown>();
    for (JsonNode node : specs.isArray() ? specs : List.of(specs)) {
      Spec spec = Spec.of(node);
      expansion
          .named(spec.pattern)
          .forEach(
              (name, field) ->
                  formats.put(
                      name, new Shown(field, spec.format == null ? field.dates() : spec.format)));
    }
    Field another = extra == null ? null : mapping.field(extra);
    if (another != null) {
      formats.putIfAbsent(another.name(), new Shown(another, DateFormat.DEFAULT));
    }
    return formats;
  }

  /** What writes them for the hits of one index. */
  Writer writerFor(Mapping mapping) {
    Map<String, Shown> formats = formatsIn(mapping);
    return new Writer(
        formats,
        shown.wanted() ? new SourceFilter(shown.includes(), shown.excludes()) : null,
        new SourceParser(mapping, fieldsOf(formats)::contains));
  }

  /** It takes some 300 bytes for each field. Its filter is null if no source is shown. */
  record Writer(Map<String, Shown> formats, @Nullable SourceFilter filter, SourceParser parser) {
    /** Writes a hit's {@code _source}, if that is wanted, and its {@code fields}, if it has any. */
    void write(JsonGenerator json, byte[] source, HitNotes notes) throws IOException {
      if (filter != null) {
        Response.writeRawField(json, "_source", filter.apply(source));
      }
      var values = new Values();
      parser.parseStored(source, values);
      if (values.byField.isEmpty() && !notes.hasFields()) {
        return;
      }
      json.writeObjectFieldStart("fields");
      notes.writeFields(json);
      for (var entry : formats.entrySet()) {
        List<Value> found = values.byField.get(entry.getValue().field);
        if (found != null) {
          json.writeArrayFieldStart(entry.getKey());
          for (Value value : found) {
            writeValue(json, entry.getValue().field.type(), entry.getValue().dates, value);
          }
          json.writeEndArray();
        }
      }
      json.writeEndObject();
    }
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
    public void query(Field field, Mapping mapping, byte[] json) {}

    @Override
    public void number(Field field, long value) {
      byField.computeIfAbsent(field, _ -> new ArrayList<>()).add(new Value.Numeric(value));
    }
  }
}
