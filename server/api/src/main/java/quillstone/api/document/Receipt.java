package quillstone.api.document;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;
import quillstone.analysis.InvalidValueException;
import quillstone.model.document.Action;
import quillstone.model.document.Version;
import quillstone.model.document.Write;
import quillstone.model.schema.Json;

/**
 * The record of a takedown, which is stored as its body.
 *
 * @param by the name of the caller's API key
 * @param erased when no node had the document's text any more, or null until that is known
 */
public record Receipt(
    Instant time, String reason, String by, @Nullable Instant erased, Provenance provenance) {
  /** How the cluster knows of the time, the reason and the author. */
  public enum Provenance {
    WITNESSED,
    /** From a list whose signature a restore has checked. */
    VERIFIED,
    /** From any other list, or from a backup. The cluster never signs such a receipt. */
    UNSIGNED
  }

  /** The least external version of a takedown whose receipt says erased. It replaces the first. */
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

  public Receipt(Instant time, String reason, String by, @Nullable Instant erased) {
    this(time, reason, by, erased, Provenance.WITNESSED);
  }

  /** Reads a JSON object with the fields of a receipt, or throws {@link InvalidValueException}. */
  public static Receipt parse(byte[] json) {
    try {
      JsonNode fields = JSON.readTree(json);
      return new Receipt(
          Instant.parse(fields.path("time").asText()),
          fields.path("reason").asText(),
          fields.path("by").asText(),
          fields.hasNonNull("erased") ? Instant.parse(fields.get("erased").asText()) : null,
          provenanceIn(fields));
    } catch (IOException | DateTimeException e) {
      throw new InvalidValueException("not a receipt: " + e.getMessage());
    }
  }

  /** Whether the version is a takedown whose receipt does not say erased. */
  public static boolean isOpen(Version version) {
    return version.hasOpenReceipt();
  }

  /** A takedown's body, without what a closed one notes for the cluster's own use. */
  static byte[] forClients(Version version, byte[] body) {
    return isOpen(version) ? body : parse(body).toBytes();
  }

  private static Provenance provenanceIn(JsonNode fields) {
    if (!fields.path("signed").asBoolean(true)) {
      return Provenance.UNSIGNED;
    }
    return fields.has("restored") ? Provenance.VERIFIED : Provenance.WITNESSED;
  }

  /** That another cluster erased the text says nothing of this one's disks. */
  public Receipt asRestored(boolean fromVerifiedList) {
    boolean vouchedFor = fromVerifiedList && provenance != Provenance.UNSIGNED;
    return new Receipt(
        time, reason, by, null, vouchedFor ? Provenance.VERIFIED : Provenance.UNSIGNED);
  }

  public Receipt withErased(@Nullable Instant when) {
    return new Receipt(time, reason, by, when, provenance);
  }

  /** The write that takes the id down with this receipt. */
  public Write takedown(String id) {
    return new Write(Action.TAKEDOWN, id, erased == null ? 0 : ERASED_VERSION, toBytes());
  }

  private byte[] toBytes() {
    try {
      return JSON.writeValueAsBytes(toJson());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public ObjectNode toJson() {
    ObjectNode json =
        JSON.createObjectNode()
            .put("time", time.toString())
            .put("reason", reason)
            .put("by", by)
            .put("erased", erased == null ? null : erased.toString());
    return switch (provenance) {
      case WITNESSED -> json;
      case VERIFIED -> json.put("restored", true);
      case UNSIGNED -> json.put("restored", true).put("signed", false);
    };
  }
}
