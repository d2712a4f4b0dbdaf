package quillstone.api.search;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.SerializableString;
import com.fasterxml.jackson.core.io.SerializedString;
import java.io.IOException;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import quillstone.api.document.WriteResult;
import quillstone.http.Response;
import quillstone.model.search.Hit;

/**
 * Writes the hits of a page, or the inner hits of one group.
 *
 * @param sortingIn the same sort as each index reads it, by which its hits are shown
 * @param suffixes what ends the {@code sort} of the hit at each place
 */
record HitWriter(
    SearchPlan plan,
    Sorting sorting,
    Function<SearchRequest, Sorting> sortingIn,
    FieldWriters fieldWriters,
    boolean showsVersions,
    boolean showsRevisions,
    IntFunction<String> suffixes,
    Function<Hit, HitNotes> notes) {
  // Encoded once, since they are written for every hit.
  private static final SerializableString INDEX = new SerializedString("_index");
  private static final SerializableString ID = new SerializedString("_id");
  private static final SerializableString SHARD = new SerializedString("_shard");
  private static final SerializableString VERSION = new SerializedString("_version");
  private static final SerializableString SCORE = new SerializedString("_score");

  /** Writes further fields of a hit. */
  interface Extra {
    void write(JsonGenerator json, Hit hit) throws IOException;
  }

  static void writeTotal(JsonGenerator json, long total, boolean exact) throws IOException {
    json.writeObjectFieldStart("total");
    json.writeNumberField("value", total);
    json.writeStringField("relation", exact ? "eq" : "gte");
    json.writeEndObject();
  }

  /** Writes {@code max_score}, and as {@code hits} all but the first so many. */
  void writeAll(JsonGenerator json, List<Hit> best, int from, @Nullable Extra extra)
      throws IOException {
    json.writeFieldName("max_score");
    writeScore(json, best.isEmpty() || !sorting.bestFirst() ? Float.NaN : best.getFirst().score());
    json.writeArrayFieldStart("hits");
    for (int i = from; i < best.size(); i++) {
      json.writeStartObject();
      writeFields(json, best.get(i), suffixes.apply(i));
      if (extra != null) {
        extra.write(json, best.get(i));
      }
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  private void writeFields(JsonGenerator json, Hit hit, String suffix) throws IOException {
    json.writeFieldName(INDEX);
    json.writeString(plan.nameOf(hit.shard()));
    json.writeFieldName(ID);
    json.writeString(hit.id());
    if (hit.routing() != null) {
      json.writeStringField("_routing", hit.routing());
    }
    if (plan.request().showsShards()) {
      json.writeFieldName(SHARD);
      json.writeString(Integer.toString(hit.shard()));
    }
    if (showsVersions) {
      json.writeFieldName(VERSION);
      json.writeNumber(hit.version());
    }
    if (showsRevisions && hit.revision() != null) {
      WriteResult.writeSeqNo(json, hit.revision().seqNo(), hit.revision().primaryTerm());
    }
    json.writeFieldName(SCORE);
    writeScore(json, hit.score());
    HitFields.Writer fields = fieldWriters.of(hit);
    HitNotes own = notes.apply(hit);
    if (fields != null) {
      fields.write(json, hit.source(), own);
    } else {
      if (hit.source().length > 0) {
        Response.writeRawField(json, "_source", hit.source());
      }
      if (own.hasFields()) {
        json.writeObjectFieldStart("fields");
        own.writeFields(json);
        json.writeEndObject();
      }
    }
    own.writeMatchedQueries(json);
    if (!hit.highlights().isEmpty()) {
      json.writeObjectFieldStart("highlight");
      for (var field : hit.highlights().entrySet()) {
        json.writeFieldName(field.getKey());
        json.writeArray(field.getValue().toArray(String[]::new), 0, field.getValue().size());
      }
      json.writeEndObject();
    }
    sortingIn.apply(plan.requestOf(hit.shard())).writeShown(json, hit.sortValues(), suffix);
  }

  private static void writeScore(JsonGenerator json, float score) throws IOException {
    if (Float.isNaN(score)) {
      json.writeNull();
    } else {
      json.writeNumber(score);
    }
  }
}
