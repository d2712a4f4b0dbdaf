package quillstone.api.search;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What the coordinator has found out about a hit that is a saved search. Its fields are spelled out
 * only as they are written, since they may be millions.
 *
 * @param matchedQueries the names of the {@code percolate} clauses that found it
 */
record HitNotes(List<Slots> slots, List<String> matchedQueries) {
  static final HitNotes NONE = new HitNotes(List.of(), List.of());

  private static final String OF_NAMES = "_matched_queries";

  /** A slot's number, and the signs after it. */
  private static final int SLOT_BYTES = 4;

  private static final int FIELD_FRAME_BYTES = 6;

  /**
   * The places of one clause's documents that it matches.
   *
   * @param field their name among the hit's fields
   * @param named those among them that its own clauses of each name match
   */
  record Slots(String field, BitSet all, Map<String, BitSet> named) {
    /** About what is written of them. */
    long textBytes() {
      long bytes =
          (long) field.length() + FIELD_FRAME_BYTES + (long) SLOT_BYTES * all.cardinality();
      for (var name : named.entrySet()) {
        bytes += (name.getKey().length() + 3L) * name.getValue().cardinality();
      }
      long frameBytes = (long) field.length() + OF_NAMES.length() + SLOT_BYTES + FIELD_FRAME_BYTES;
      return bytes + frameBytes * withNames().cardinality();
    }

    private BitSet withNames() {
      var some = new BitSet();
      named.values().forEach(some::or);
      return some;
    }

    private void write(JsonGenerator json) throws IOException {
      json.writeFieldName(field);
      json.writeArray(all.stream().toArray(), 0, all.cardinality());
      var names = new TreeMap<Integer, List<String>>();
      named.forEach(
          (name, places) ->
              places.stream()
                  .forEach(slot -> names.computeIfAbsent(slot, _ -> new ArrayList<>()).add(name)));
      for (var ofSlot : names.entrySet()) {
        writeTexts(json, field + "_" + ofSlot.getKey() + OF_NAMES, ofSlot.getValue());
      }
    }
  }

  boolean hasFields() {
    return !slots.isEmpty();
  }

  long textBytes() {
    long bytes = 0;
    for (int i = 0; i < slots.size(); i++) {
      bytes += slots.get(i).textBytes();
    }
    for (int i = 0; i < matchedQueries.size(); i++) {
      bytes += matchedQueries.get(i).length();
    }
    return bytes;
  }

  /** Writes members of the hit's {@code fields}. */
  void writeFields(JsonGenerator json) throws IOException {
    for (Slots each : slots) {
      each.write(json);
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
