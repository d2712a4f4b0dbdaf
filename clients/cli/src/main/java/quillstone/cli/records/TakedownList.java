package quillstone.cli.records;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import quillstone.api.input.Names;
import quillstone.cli.text.Terminal;
import quillstone.cli.text.TextLines;
import quillstone.cli.text.TextLines.BadLineException;
import quillstone.model.schema.Json;
import quillstone.records.backup.Origin;

/** An exported list of takedowns. It has a receipt on each line, and ends with a {@link Seal}. */
final class TakedownList {
  private static final int FORMAT = 1;
  private static final ObjectMapper JSON =
      new ObjectMapper(Json.FACTORY.copy()).enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  /**
   * One line.
   *
   * @param reason null if the line gives none
   * @param line the line itself
   */
  record Entry(String id, @Nullable String reason, String line, String place) {}

  /**
   * Says that the list is whole.
   *
   * @param origin null in a list of the first release
   * @param asOf it has every takedown acknowledged before this time
   */
  record Seal(String collection, @Nullable Origin origin, Instant asOf, long receipts) {
    String line() {
      ObjectNode fields =
          JSON.createObjectNode().put("format", FORMAT).put("collection", collection);
      if (origin != null) {
        fields.set("origin", JSON.valueToTree(origin));
      }
      return fields.put("as_of", asOf.toString()).put("receipts", receipts).toString();
    }
  }

  /** Takes the lines one by one. */
  interface Reader {
    void take(Entry entry) throws IOException;
  }

  private TakedownList() {}

  /** Fails at the first bad line. Gives null unless the file is a whole exported list. */
  static @Nullable Seal read(Path file, Reader reader) throws IOException {
    long receipts = 0;
    Seal seal = null;
    try (var lines = new TextLines(file)) {
      try {
        for (String line = lines.next(); line != null; line = lines.next()) {
          if (line.isBlank()) {
            continue;
          }
          if (seal != null) {
            throw new BadLineException("the exported list has already ended");
          }
          JsonNode fields = JSON.readTree(line);
          if (fields.has("as_of")) {
            seal = seal(fields, receipts);
          } else {
            reader.take(entry(fields, line, lines.place()));
            receipts++;
          }
        }
      } catch (BadLineException | JacksonException | DateTimeException e) {
        String why = e instanceof JacksonException bad ? bad.getOriginalMessage() : e.getMessage();
        throw new IOException(Terminal.safe(lines.place() + ": " + why), e);
      }
    }
    return seal;
  }

  private static Entry entry(JsonNode fields, String line, String place) throws BadLineException {
    String id = fields.path("_id").textValue();
    if (id == null || !Names.isId(id)) {
      throw new BadLineException(
          "expected an id of 1 to " + Names.ID_BYTES + " bytes, alone or as {\"_id\": \"...\"}");
    }
    return new Entry(id, fields.path("reason").textValue(), line, place);
  }

  private static Seal seal(JsonNode fields, long receipts)
      throws BadLineException, JacksonException {
    if (fields.path("format").asInt() != FORMAT) {
      throw new BadLineException(
          "the list is in format %s, and this program reads only format %d"
              .formatted(fields.get("format"), FORMAT));
    }
    if (fields.path("receipts").asLong() != receipts) {
      throw new BadLineException(
          "the list was exported with "
              + fields.get("receipts")
              + " receipts, but has "
              + receipts);
    }
    return new Seal(
        fields.path("collection").asText(),
        fields.has("origin") ? JSON.treeToValue(fields.get("origin"), Origin.class) : null,
        Instant.parse(fields.path("as_of").asText()),
        receipts);
  }
}
