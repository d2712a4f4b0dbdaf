package quillstone.api.input;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefHash;
import org.jspecify.annotations.Nullable;
import quillstone.model.schema.Json;

/**
 * Lays one valid JSON object over another. It passes once over the source and keeps nothing of it,
 * and it keeps no object for a key of the changes, since either may have a million keys.
 */
final class JsonMerge {
  /** What is noted of each member: where its key begins, and where its value begins and ends. */
  private static final int OFFSETS = 3;

  private static final int ROOT = -1;

  private final byte[] source;
  private final byte[] changes;
  private final ByteArrayOutputStream out;

  /** Numbers the members of the changes that have been reached, by their parent and their key. */
  private final BytesRefHash members = new BytesRefHash();

  private final BitSet merged = new BitSet();
  private int[] offsets = new int[0];
  private boolean changed;

  private JsonMerge(byte[] source, byte[] changes, int mostBytes) {
    this.source = source;
    this.changes = changes;
    this.out = new ByteArrayOutputStream(mostBytes);
  }

  /** Takes the changes from a range of bytes. Gives null if they change nothing. */
  static byte @Nullable [] apply(byte[] source, byte[] changes, int from, int to) {
    var merge = new JsonMerge(source, changes, source.length + to - from);
    try (JsonParser json = Json.VALIDATED.createParser(source)) {
      json.nextToken();
      merge.object(json, ROOT, from, to);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return merge.changed ? merge.out.toByteArray() : null;
  }

  /** Writes the object of the source at whose start the parser is, with those changes. */
  private void object(JsonParser json, int parent, int from, int to) throws IOException {
    int first = members.size();
    note(parent, from, to);
    int end = members.size();
    out.write('{');
    int start = out.size();
    for (String key = json.nextFieldName(); key != null; key = json.nextFieldName()) {
      writeKey(source, tokenStart(json), out.size() > start);
      int member = members.find(nameOf(parent, key));
      json.nextToken();
      if (member < 0) {
        int valueStart = tokenStart(json);
        out.write(source, valueStart, skipValue(json, source, 0) - valueStart);
      } else {
        merged.set(member);
        replace(json, member);
      }
    }
    for (int added = merged.nextClearBit(first);
        added < end;
        added = merged.nextClearBit(added + 1)) {
      writeKey(changes, offsets[OFFSETS * added], out.size() > start);
      out.write(changes, startOf(added), endOf(added) - startOf(added));
      changed = true;
    }
    out.write('}');
  }

  private void replace(JsonParser json, int member) throws IOException {
    if (json.hasToken(JsonToken.START_OBJECT) && changes[startOf(member)] == '{') {
      object(json, member, startOf(member), endOf(member));
    } else {
      int oldStart = tokenStart(json);
      int oldEnd = skipValue(json, source, 0);
      changed = changed || !hasTheTokensOf(member, oldStart, oldEnd);
      out.write(changes, startOf(member), endOf(member) - startOf(member));
    }
  }

  private void note(int parent, int from, int to) throws IOException {
    try (JsonParser json = Json.VALIDATED.createParser(changes, from, to - from)) {
      json.nextToken();
      for (String key = json.nextFieldName(); key != null; key = json.nextFieldName()) {
        int at = OFFSETS * members.add(nameOf(parent, key));
        offsets = ArrayUtil.grow(offsets, at + OFFSETS);
        offsets[at] = from + tokenStart(json);
        json.nextToken();
        offsets[at + 1] = from + tokenStart(json);
        offsets[at + 2] = skipValue(json, changes, from);
      }
    }
  }

  private int startOf(int member) {
    return offsets[OFFSETS * member + 1];
  }

  private int endOf(int member) {
    return offsets[OFFSETS * member + 2];
  }

  /** The key's chars as they are: no encoder of text would keep half a surrogate pair. */
  private static BytesRef nameOf(int parent, String key) {
    byte[] name = new byte[Integer.BYTES + Character.BYTES * key.length()];
    ByteBuffer.wrap(name).putInt(parent).asCharBuffer().put(key);
    return new BytesRef(name);
  }

  private boolean hasTheTokensOf(int member, int oldStart, int oldEnd) throws IOException {
    try (JsonParser old = Json.VALIDATED.createParser(source, oldStart, oldEnd - oldStart);
        JsonParser value =
            Json.VALIDATED.createParser(
                changes, startOf(member), endOf(member) - startOf(member))) {
      while (old.nextToken() != null) {
        if (old.currentToken() != value.nextToken() || !old.getText().equals(value.getText())) {
          return false;
        }
      }
      return true;
    }
  }

  private void writeKey(byte[] bytes, int start, boolean followsAnother) {
    if (followsAnother) {
      out.write(',');
    }
    out.write(bytes, start, Json.endOfString(bytes, start) - start);
    out.write(':');
  }

  /** Gives the end of the current value, where the parser began at {@code base}. */
  private static int skipValue(JsonParser json, byte[] bytes, int base) throws IOException {
    return json.hasToken(JsonToken.VALUE_STRING)
        ? Json.endOfString(bytes, base + tokenStart(json))
        : base + (int) json.skipChildren().currentLocation().getByteOffset();
  }

  private static int tokenStart(JsonParser json) {
    return (int) json.currentTokenLocation().getByteOffset();
  }
}
