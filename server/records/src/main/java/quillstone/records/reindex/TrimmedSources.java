package quillstone.records.reindex;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import quillstone.model.schema.Json;
import quillstone.model.schema.SourceFilter;

/** Compares sources without knowing the {@link SourceFilter} that made one of the other. */
final class TrimmedSources {
  private TrimmedSources() {}

  /** A filter keeps all the values of a path, in their order, or none. */
  static boolean mayBePartOf(byte[] part, byte[] whole) {
    return valuesByPath(whole).entrySet().containsAll(valuesByPath(part).entrySet());
  }

  private static Map<String, List<String>> valuesByPath(byte[] source) {
    var values = new HashMap<String, List<String>>();
    try (JsonParser json = Json.VALIDATED.createParser(source)) {
      json.nextToken();
      collect(json, "", values);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return values;
  }

  /** An empty object is no value, since a filter may have emptied it. An empty array is one. */
  private static void collect(JsonParser json, String path, Map<String, List<String>> values)
      throws IOException {
    JsonToken first = json.currentToken();
    boolean isValue = first != JsonToken.START_OBJECT;
    while (first.isStructStart() && !json.nextToken().isStructEnd()) {
      isValue = false;
      if (first == JsonToken.START_OBJECT) {
        String inner = path + "." + json.currentName();
        json.nextToken();
        collect(json, inner, values);
      } else {
        collect(json, path, values);
      }
    }
    if (isValue) {
      values.computeIfAbsent(path, _ -> new ArrayList<>()).add(first + json.getText());
    }
  }
}
