package quillstone.api.search;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import quillstone.model.search.Coverage;
import quillstone.model.search.Shortfall;

/** The fields by which a response says what it covers. */
final class CoverageFields {
  private CoverageFields() {}

  /**
   * Writes {@code timed_out} and {@code _shards}, which stock clients see, and {@code coverage}.
   */
  static void write(JsonGenerator json, Coverage coverage) throws IOException {
    write(json, coverage, SkippedSearches.NONE);
  }

  /**
   * A shard with a skipped search has answered, but counts as failed, and makes the answer partial.
   */
  static void write(JsonGenerator json, Coverage coverage, SkippedSearches skipped)
      throws IOException {
    boolean partial = coverage.partial();
    json.writeBooleanField("timed_out", partial);
    writeShards(
        json,
        coverage.shardCount(),
        Math.max(0, coverage.covered().size() - skipped.shardCount()),
        skipped);
    json.writeObjectFieldStart("coverage");
    json.writeBooleanField("partial", partial || skipped.count() > 0);
    json.writeStringField("covered", coverage.covered().toString());
    json.writeStringField("missing", partial ? coverage.missing().toString() : "");
    if (!coverage.unfinished().isEmpty()) {
      json.writeStringField("restoring", coverage.unfinished().toString());
    }
    if (coverage.unconfirmedNames()) {
      json.writeBooleanField("may_lack_indices", true);
    }
    if (skipped.count() > 0) {
      json.writeNumberField("skipped_searches", skipped.count());
    }
    json.writeEndObject();
    if (coverage.shortfall() != null) {
      writeWhy(json, coverage.shortfall());
    }
  }

  private static void writeWhy(JsonGenerator json, Shortfall why) throws IOException {
    json.writeObjectFieldStart("shortfall");
    json.writeStringField("round", why.round());
    json.writeStringField("cause", why.cause());
    json.writeObjectFieldStart("nodes");
    for (Shortfall.Node node : why.nodes()) {
      json.writeStringField(node.id().name(), node.state());
    }
    json.writeEndObject();
    json.writeNumberField("had_millis", why.hadMillis());
    json.writeEndObject();
  }

  static void writeShards(JsonGenerator json, int total, int successful) throws IOException {
    writeShards(json, total, successful, SkippedSearches.NONE);
  }

  private static void writeShards(
      JsonGenerator json, int total, int successful, SkippedSearches skipped) throws IOException {
    json.writeObjectFieldStart("_shards");
    json.writeNumberField("total", total);
    json.writeNumberField("successful", successful);
    json.writeNumberField("skipped", 0);
    json.writeNumberField("failed", total - successful);
    if (skipped.count() > 0) {
      skipped.writeFailures(json);
    }
    json.writeEndObject();
  }
}
