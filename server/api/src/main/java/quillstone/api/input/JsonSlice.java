package quillstone.api.input;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quillstone.model.schema.Json;

/**
 * One JSON value, as a range of the bytes that a client wrote. It keeps their spelling, and takes
 * none of the memory that a tree of a large document would.
 */
public final class JsonSlice {
  /** Far more than any request has options. */
  private static final int MAX_MEMBERS = 1000;

  private final byte[] bytes;
  private final int from;
  private final int to;

  private JsonSlice(byte[] bytes, int from, int to) {
    this.bytes = bytes;
    this.from = from;
    this.to = to;
  }

  /** The members of the one object that the bytes must hold, in order. */
  public static Map<String, JsonSlice> membersOf(String name, byte[] bytes) {
    return Options.decode(name, bytes, all -> new JsonSlice(all, 0, all.length).members());
  }

  public static byte[] objectOf(Map<String, JsonSlice> members) {
    var out = new ByteArrayOutputStream();
    writeObject(members.keySet(), out, key -> requireNonNull(members.get(key)).writeTo(out));
    return out.toByteArray();
  }

  public boolean isObject() {
    return bytes[from] == '{';
  }

  public boolean isNull() {
    return bytes[from] == 'n';
  }

  public int length() {
    return to - from;
  }

  public byte[] toBytes() {
    return Arrays.copyOfRange(bytes, from, to);
  }

  /**
   * Lays this object over a valid source. Objects are merged key by key, and any other value
   * replaces the old one. Gives null if that changes nothing.
   */
  public byte @Nullable [] mergedInto(byte[] source) {
    return JsonMerge.apply(source, bytes, from, to);
  }

  private Map<String, JsonSlice> members() throws IOException {
    var members = new LinkedHashMap<String, JsonSlice>();
    try (JsonParser json = parser()) {
      if (json.nextToken() != JsonToken.START_OBJECT
          || json.currentLocation().getByteOffset() < 0) {
        throw new JsonParseException(json, "it must be an object, in UTF-8");
      }
      for (String key = json.nextFieldName(); key != null; key = json.nextFieldName()) {
        if (members.size() == MAX_MEMBERS) {
          throw new JsonParseException(json, "it has more than " + MAX_MEMBERS + " options");
        }
        json.nextToken();
        int start = from + (int) json.currentTokenLocation().getByteOffset();
        json.skipChildren().finishToken();
        members.put(
            key, new JsonSlice(bytes, start, from + (int) json.currentLocation().getByteOffset()));
      }
      if (json.nextToken() != null) {
        throw new JsonParseException(json, "more follows the first value");
      }
    }
    return members;
  }

  private JsonParser parser() throws IOException {
    return Json.FACTORY.createParser(bytes, from, to - from);
  }

  private void writeTo(ByteArrayOutputStream out) {
    out.write(bytes, from, to - from);
  }

  private static void writeObject(
      Set<String> keys, ByteArrayOutputStream out, Consumer<String> writeValue) {
    out.write('{');
    int start = out.size();
    for (String key : keys) {
      if (out.size() > start) {
        out.write(',');
      }
      out.writeBytes(quoted(key));
      out.write(':');
      writeValue.accept(key);
    }
    out.write('}');
  }

  /** A generator escapes half a surrogate pair, which no encoder of text would keep. */
  private static byte[] quoted(String key) {
    var out = new ByteArrayOutputStream();
    try (JsonGenerator json = Json.FACTORY.createGenerator(out)) {
      json.writeString(key);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return out.toByteArray();
  }
}
