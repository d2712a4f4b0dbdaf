package quillstone.cli.load;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quillstone.api.input.Names;
import quillstone.cli.text.TextLines.BadLineException;
import quillstone.model.schema.Json;

/**
 * What one record of a file asks to have stored. The record is the source itself, or a hit with
 * {@code _id}, {@code _source} and perhaps {@code _routing}, as elasticdump writes them.
 */
record FileDocument(String id, @Nullable String routing, String source) {
  private static final String HIT_ID = "_id";
  private static final Set<String> BULK_ACTIONS = Set.of("index", "create", "update", "delete");

  /** With no {@code idField}, the id is a source's {@code id} or a hit's {@code _id}. */
  static FileDocument of(String record, @Nullable String idField) throws IOException {
    try (JsonParser json = Json.FACTORY.createParser(record.toCharArray())) {
      if (json.nextToken() != JsonToken.START_OBJECT) {
        throw new BadLineException("expected a JSON object");
      }
      return read(json, record, idField);
    } catch (JacksonException e) {
      throw notJson(e);
    }
  }

  static BadLineException notJson(JacksonException e) {
    return new BadLineException("expected one JSON object: " + e.getOriginalMessage());
  }

  private static FileDocument read(JsonParser json, String record, @Nullable String idField)
      throws IOException {
    String wanted = requireNonNullElse(idField, "id");
    String hitId = null;
    String hitSource = null;
    String hitRouting = null;
    boolean isAction = false;
    while (json.nextToken() == JsonToken.FIELD_NAME) {
      String key = json.currentName();
      JsonToken value = json.nextToken();
      if (key.equals(HIT_ID)) {
        hitId = idAt(json);
      } else if (key.equals(wanted)) {
        return checked(wanted, idAt(json), record);
      } else if (key.equals("_routing")) {
        hitRouting = json.getValueAsString();
      }
      int start = (int) json.currentTokenLocation().getCharOffset();
      json.skipChildren();
      if (value == JsonToken.START_OBJECT && key.equals("_source")) {
        hitSource = record.substring(start, (int) json.currentTokenLocation().getCharOffset() + 1);
      }
      isAction |= value == JsonToken.START_OBJECT && BULK_ACTIONS.contains(key);
    }
    if (json.nextToken() != null) {
      throw new BadLineException("more JSON follows the end of the record");
    }
    if (hitId != null && (wanted.equals(HIT_ID) || (hitSource != null && idField == null))) {
      return checked(HIT_ID, hitId, requireNonNullElse(hitSource, record)).routed(hitRouting);
    }
    if (hitSource != null) {
      return of(hitSource, idField).routed(hitRouting);
    }
    throw new BadLineException(
        isAction
            ? "this is an action of a bulk request, and no document: post the file to /_bulk"
            : "there is no \"" + wanted + "\" field: name the id's field with --id-field");
  }

  /** Empty for a value that is no id. */
  private static String idAt(JsonParser json) throws IOException {
    return json.hasToken(JsonToken.VALUE_NUMBER_INT) || json.hasToken(JsonToken.VALUE_STRING)
        ? json.getText()
        : "";
  }

  private static FileDocument checked(String idField, String id, String source)
      throws BadLineException {
    if (id.isEmpty()) {
      throw new BadLineException(
          "\"" + idField + "\" must be text or a whole number, and not empty");
    }
    if (!Names.isId(id)) {
      // Encoding would turn half a surrogate pair into "?", which is another id.
      throw new BadLineException(
          "an id must be valid Unicode of 1 to " + Names.ID_BYTES + " bytes");
    }
    return new FileDocument(id, null, source);
  }

  private FileDocument routed(@Nullable String named) {
    return new FileDocument(id, named, source);
  }
}
