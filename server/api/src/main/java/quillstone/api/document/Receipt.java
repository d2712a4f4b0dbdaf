package quillstone.api.document;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;
import quillstone.model.document.Action;
import quillstone.model.document.Write;
import quillstone.model.schema.InvalidValueException;
import quillstone.model.schema.Json;

/**
 * The record of a takedown, which is stored as its body.
 *
 * @param by the name of the caller's API key
 * @param erased when no node had the document's text any more, or null until that is known
 */
public record Receipt(Instant time, String reason, String by, @Nullable Instant erased) {
  /**
   * The external version of a takedown whose receipt says erased, so that it replaces the first.
   */
  public static final long ERASED_VERSION = 1;

  private static final int REASON_CHARS = 4096;
  private static final ObjectMapper JSON = new ObjectMapper(Json.FACTORY.copy());

  /** Throws {@link InvalidValueException} for a reason that is too long. */
  public Receipt {
    if (reason.length() > REASON_CHARS) {
      throw new InvalidValueException("[reason] may have at most " + REASON_CHARS + " characters");
    }
    time = time.truncatedTo(ChronoUnit.MILLIS);
    erased = erased == null ? null : erased.truncatedTo(ChronoUnit.MILLIS);
  }

  /** Reads a JSON object with the fields of a receipt, or throws {@link InvalidValueException}. */
  public static Receipt parse(byte[] json) {
    try {
      JsonNode fields = JSON.readTree(json);
      return new Receipt(
          Instant.parse(fields.path("time").asText()),
          fields.path("reason").asText(),
          fields.path("by").asText(),
          fields.hasNonNull("erased") ? Instant.parse(fields.get("erased").asText()) : null);
    } catch (IOException | DateTimeException e) {
      throw new InvalidValueException("not a receipt: " + e.getMessage());
    }
  }

  public Receipt withErased(@Nullable Instant when) {
    return new Receipt(time, reason, by, when);
  }

  /** The write that takes the id down with this receipt. */
  public Write takedown(String id) {
    var body = new ByteArrayOutputStream();
    try (JsonGenerator json = JSON.createGenerator(body)) {
      json.writeStartObject();
      writeFields(json);
      json.writeEndObject();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new Write(Action.TAKEDOWN, id, erased == null ? 0 : ERASED_VERSION, body.toByteArray());
  }

  public void writeFields(JsonGenerator json) throws IOException {
    json.writeStringField("time", time.toString());
    json.writeStringField("reason", reason);
    json.writeStringField("by", by);
    json.writeStringField("erased", erased == null ? null : erased.toString());
  }
}
