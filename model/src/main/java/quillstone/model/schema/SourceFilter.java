package quillstone.model.schema;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.apache.lucene.util.BytesRefBuilder;

/**
 * Keeps part of a validated source, as OpenSearch's {@code _source} filtering does. What is kept is
 * copied byte for byte. Thread-safe.
 *
 * @param includes paths to keep with all that is under them, where * is any text; empty keeps all
 * @param excludes paths to drop, which win over the includes
 */
public record SourceFilter(List<String> includes, List<String> excludes) {
  public byte[] apply(byte[] source) {
    if (includes.isEmpty() && excludes.isEmpty()) {
      return source;
    }
    try (JsonParser json = Json.FACTORY.createParser(source)) {
      var copy = new Copy(source, json);
      json.nextToken();
      var _ = copy.children("", includes.isEmpty());
      return copy.out.toBytesRef().bytes;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Whether a pattern names the path or, as a key may hold dots, one of its parents. */
  private static boolean covers(List<String> patterns, String path) {
    for (int end = path.length(); end >= 0; end = path.lastIndexOf('.', end - 1)) {
      String parent = path.substring(0, end);
      for (String pattern : patterns) {
        if (Glob.matches(pattern, parent)) {
          return true;
        }
      }
    }
    return false;
  }

  private final class Copy {
    private final BytesRefBuilder out = new BytesRefBuilder();
    private final byte[] source;
    private final JsonParser json;

    Copy(byte[] source, JsonParser json) {
      this.source = source;
      this.json = json;
    }

    /** Writes the current object or array, and says whether anything in it was kept. */
    boolean children(String path, boolean included) throws IOException {
      boolean object = json.currentToken() == JsonToken.START_OBJECT;
      out.append((byte) (object ? '{' : '['));
      boolean any = false;
      while (!json.nextToken().isStructEnd()) {
        int before = out.length();
        if (any) {
          out.append((byte) ',');
        }
        if (object ? member(path, included) : value(path, included)) {
          any = true;
        } else {
          out.setLength(before);
        }
      }
      out.append((byte) (object ? '}' : ']'));
      return any;
    }

    private boolean member(String parent, boolean included) throws IOException {
      String path = parent.isEmpty() ? json.currentName() : parent + "." + json.currentName();
      int keyStart = tokenStart();
      json.nextToken();
      if (covers(excludes, path)) {
        json.skipChildren();
        return false;
      }
      out.append(source, keyStart, tokenStart() - keyStart);
      return value(path, included || covers(includes, path));
    }

    private boolean value(String path, boolean included) throws IOException {
      if (json.currentToken().isStructStart()) {
        return children(path, included) || included;
      }
      if (included) {
        int start = tokenStart();
        json.finishToken();
        out.append(source, start, (int) json.currentLocation().getByteOffset() - start);
      }
      return included;
    }

    private int tokenStart() {
      return (int) json.currentTokenLocation().getByteOffset();
    }
  }
}
