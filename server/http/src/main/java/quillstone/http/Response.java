package quillstone.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.core.io.SerializedString;
import java.io.IOException;
import java.io.OutputStream;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.LongSupplier;

/**
 * An answer whose body is yet to be written, straight into the socket's buffer.
 *
 * @param expectedBytes a guess at the body's size, which decides the thread that writes it
 * @param dueNanos the time on the {@link ServerClock} at which a large body is given up for a 429
 */
public record Response(
    int status,
    String contentType,
    Map<String, String> headers,
    long expectedBytes,
    OptionalLong dueNanos,
    Body body) {
  static final String JSON_TYPE = "application/json; charset=UTF-8";
  private static final int SMALL_BYTES = 512;

  private static final JsonFactory JSON =
      JsonFactory.builder()
          .enable(StreamWriteFeature.USE_FAST_DOUBLE_WRITER)
          .disable(StreamWriteFeature.AUTO_CLOSE_TARGET)
          .build();

  /** Writes the bytes. If it throws {@link ApiException}, that is sent instead. */
  public interface Body {
    void writeTo(OutputStream out) throws IOException;
  }

  /** Writes some JSON. */
  public interface JsonWriter {
    void write(JsonGenerator json) throws IOException;
  }

  /** A generator of bytes copies a raw value from this field, and looks at nothing else. */
  private static final class RawJson extends SerializedString {
    RawJson(byte[] utf8) {
      super("");
      _unquotedUTF8Ref = utf8;
    }
  }

  /** A response that may take any time to write. */
  public Response(
      int status, String contentType, Map<String, String> headers, long expectedBytes, Body body) {
    this(status, contentType, headers, expectedBytes, OptionalLong.empty(), body);
  }

  /** A JSON object with these fields. */
  public static Response json(int status, JsonWriter fields) {
    return jsonValue(
        status,
        json -> {
          json.writeStartObject();
          fields.write(json);
          json.writeEndObject();
        });
  }

  public static Response jsonValue(int status, JsonWriter value) {
    Body body =
        out -> {
          try (JsonGenerator json = JSON.createGenerator(out)) {
            value.write(json);
          }
        };
    return new Response(status, JSON_TYPE, Map.of(), SMALL_BYTES, body);
  }

  public static Response acknowledged() {
    return json(200, json -> json.writeBooleanField("acknowledged", true));
  }

  public static Response text(String text) {
    return bytes("text/plain; charset=UTF-8", text.getBytes(UTF_8));
  }

  public static Response jsonText(String json) {
    return bytes(JSON_TYPE, json.getBytes(UTF_8));
  }

  public static Response bytes(String contentType, byte[] bytes) {
    return new Response(200, contentType, Map.of(), bytes.length, out -> out.write(bytes));
  }

  /** Writes a field whose value is JSON that was validated earlier, without parsing it. */
  public static void writeRawField(JsonGenerator json, String name, byte[] value)
      throws IOException {
    json.writeFieldName(name);
    json.writeRawValue(new RawJson(value));
  }

  /** Writes {@code took}. As a search's last field, it counts the time spent on the others. */
  public static void writeTook(JsonGenerator json, LongSupplier millis) throws IOException {
    json.writeNumberField("took", millis.getAsLong());
  }

  public Response expecting(long bytes) {
    return new Response(status, contentType, headers, SMALL_BYTES + bytes, dueNanos, body);
  }

  /** Only for a request that changes nothing, since a 429 says that nothing was done. */
  public Response dueBy(long nanos) {
    return new Response(status, contentType, headers, expectedBytes, OptionalLong.of(nanos), body);
  }

  public Response withHeader(String name, String value) {
    var all = new HashMap<>(headers);
    all.put(name, value);
    return new Response(status, contentType, all, expectedBytes, dueNanos, body);
  }
}
