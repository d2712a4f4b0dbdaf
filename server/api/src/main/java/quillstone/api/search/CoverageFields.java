package quillstone.api.search;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import quillstone.model.search.Coverage;

/** The fields by which a response says what it covers. */
final class CoverageFields {
  private CoverageFields() {}

  /**
   * Writes {@code timed_out} and {@code _shards}, which stock clients see, and {@code coverage}.
   */
  static void write(JsonGenerator json, Coverage coverage) throws IOException {
    boolean partial = coverage.partial();
    json.writeBooleanField("timed_out", partial);
    writeShards(json, coverage.shardCount(), coverage.covered().size());
    json.writeObjectFieldStart("coverage");
    json.writeBooleanField("partial", partial);
    json.writeStringField("covered", coverage.covered().toString());
    json.writeStringField("missing", partial ? coverage.missing().toString() : "");
    if (!coverage.unfinished().isEmpty()) {
      json.writeStringField("restoring", coverage.unfinished().toString());
    }
    if (coverage.unconfirmedNames()) {
      json.writeBooleanField("may_lack_indices", true);
    }
    json.writeEndObject();
  }

  static void writeShards(JsonGenerator json, int total, int successful) throws IOException {
    json.writeObjectFieldStart("_shards");
    json.writeNumberField("total", total);
    json.writeNumberField("successful", successful);
    json.writeNumberField("skipped", 0);
    json.writeNumberField("failed", total - successful);
    json.writeEndObject();
  }
}
