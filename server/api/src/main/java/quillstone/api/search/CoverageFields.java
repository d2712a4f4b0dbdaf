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
    int covered = coverage.covered().size();
    boolean partial = coverage.partial();
    json.writeBooleanField("timed_out", partial);
    json.writeObjectFieldStart("_shards");
    json.writeNumberField("total", coverage.shardCount());
    json.writeNumberField("successful", covered);
    json.writeNumberField("skipped", 0);
    json.writeNumberField("failed", coverage.shardCount() - covered);
    json.writeEndObject();
    json.writeObjectFieldStart("coverage");
    json.writeBooleanField("partial", partial);
    json.writeStringField("covered", coverage.covered().toString());
    json.writeStringField("missing", partial ? coverage.missing().toString() : "");
    json.writeEndObject();
  }
}
