package quillstone.api.search;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/**
 * What the coordinator has found out about a hit that is a saved search.
 *
 * @param slots by the name of a member of {@code fields}, the places of the documents that it
 *     matches
 * @param clauses likewise, the names of its own clauses that match
 * @param matchedQueries the names of the {@code percolate} clauses that found it
 */
record HitNotes(
    Map<String, List<Integer>> slots,
    Map<String, List<String>> clauses,
    List<String> matchedQueries) {
  static final HitNotes NONE = new HitNotes(Map.of(), Map.of(), List.of());

  boolean hasFields() {
    return !slots.isEmpty();
  }

  /** Writes members of the hit's {@code fields}. */
  void writeFields(JsonGenerator json) throws IOException {
    for (var field : slots.entrySet()) {
      json.writeFieldName(field.getKey());
      json.writeArray(
          field.getValue().stream().mapToInt(slot -> slot).toArray(), 0, field.getValue().size());
    }
    for (var field : clauses.entrySet()) {
      writeTexts(json, field.getKey(), field.getValue());
    }
  }

  void writeMatchedQueries(JsonGenerator json) throws IOException {
    if (!matchedQueries.isEmpty()) {
      writeTexts(json, "matched_queries", matchedQueries);
    }
  }

  private static void writeTexts(JsonGenerator json, String name, List<String> texts)
      throws IOException {
    json.writeFieldName(name);
    json.writeArray(texts.toArray(String[]::new), 0, texts.size());
  }
}
