package quillstone.cli.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.io.JsonEOFException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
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
import quillstone.records.signing.ListChain;
import quillstone.records.signing.ReceiptDigest;
import quillstone.records.signing.SignedJson;

/** An exported list of takedowns. It has a receipt on each line, and ends with a {@link Seal}. */
final class TakedownList {
  private static final int FORMAT = ListChain.LIST_FORMAT;

  /** A field given twice could show a reader one value, and the signature's check another. */
  static final ObjectMapper JSON =
      new ObjectMapper(Json.FACTORY.copy())
          .enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  /**
   * One line.
   *
   * @param signed false if it says so
   * @param line the line itself
   */
  record Entry(String id, boolean signed, String line, String place) {}

  /**
   * Says that the list is whole.
   *
   * @param origin null in a list of the first release
   * @param asOf it has every takedown acknowledged before this time
   * @param fields the line itself
   * @param digest of the receipts as they were read
   */
  record Seal(
      String collection,
      @Nullable Origin origin,
      Instant asOf,
      long receipts,
      JsonNode fields,
      String digest) {
    boolean isSigned() {
      return fields.has(SignedJson.SIGNATURE);
    }

    void requireSignedBy(String file, String publicKey) throws IOException {
      if (!isSigned()) {
        throw new IOException(
            file
                + " is unsigned: an earlier release exported it, or its signature has been removed");
      }
      TakedownList.requireSignedBy(file, fields, publicKey);
      if (!digest.equals(fields.path("digest").asText())) {
        throw altered(file);
      }
    }
  }

  /** Takes the lines one by one. */
  interface Reader {
    void take(Entry entry) throws IOException;
  }

  private TakedownList() {}

  /** Fails at the first bad line. Gives null unless the file is a whole exported list. */
  static @Nullable Seal read(Path file, Reader reader) throws IOException {
    return read(new TextLines(file), reader);
  }

  /** The same for lines, which it closes. */
  static @Nullable Seal read(TextLines lines, Reader reader) throws IOException {
    var digest = new ReceiptDigest();
    long receipts = 0;
    Seal seal = null;
    try (lines) {
      try {
        for (String line = lines.next(); line != null; line = lines.next()) {
          if (line.isBlank()) {
            continue;
          }
          if (seal != null) {
            throw new BadLineException("the exported list has already ended");
          }
          JsonNode fields = fieldsOf(line);
          if (fields.has("as_of")) {
            seal = seal(fields, receipts, digest.text());
          } else {
            reader.take(entry(fields, line, lines.place()));
            digest.add(fields);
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

  /** For the last line of a list, or a receipt by itself. */
  static void requireSignedBy(String file, JsonNode signed, String publicKey) throws IOException {
    if (!isUnicode(signed) || !SignedJson.isSignedBy(signed, publicKey)) {
      throw publicKey.equals(signed.at("/origin/public_key").asText())
          ? altered(file)
          : new IOException(file + " is signed with another key than the cluster's, " + publicKey);
    }
  }

  private static JsonNode fieldsOf(String line) throws BadLineException, JacksonException {
    String layout = "a list has each receipt on one line of its own";
    JsonNode fields;
    try {
      fields = JSON.readTree(line);
    } catch (JsonEOFException _) {
      throw new BadLineException(
          "the file is cut short here, or has been laid out anew: " + layout);
    }
    if (fields.isArray()) {
      throw new BadLineException("this is a JSON array, and " + layout);
    }
    if (line.contains("\\u") && !isUnicode(fields)) {
      throw new BadLineException("it is not valid Unicode, so it has been changed");
    }
    return fields;
  }

  /** Half of a surrogate pair would pass for the question mark that UTF-8 makes of it. */
  private static boolean isUnicode(JsonNode fields) {
    return UTF_8.newEncoder().canEncode(fields.toString());
  }

  private static IOException altered(String file) {
    return new IOException(
        file + " does not match its signature: it has been changed since it was signed");
  }

  private static Entry entry(JsonNode fields, String line, String place) throws BadLineException {
    String id = fields.path("_id").textValue();
    if (id == null || !Names.isId(id)) {
      throw new BadLineException(
          "expected an id of 1 to " + Names.ID_BYTES + " bytes, alone or as {\"_id\": \"...\"}");
    }
    return new Entry(id, fields.path("signed").asBoolean(true), line, place);
  }

  private static Seal seal(JsonNode fields, long receipts, String digest)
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
        receipts,
        fields,
        digest);
  }
}
