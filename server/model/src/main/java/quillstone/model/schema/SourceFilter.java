package quillstone.model.schema;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * Keeps part of a validated source, as OpenSearch's {@code _source} filtering does. What is kept is
 * copied byte for byte. Each key is read once for each pattern, however deep it lies. Thread-safe.
 */
public final class SourceFilter {
  /** The copy grows, and is then cut to its length. */
  private static final int COPIES = 2;

  private final List<String> includes;
  private final List<String> excludes;
  private final Glob[] included;
  private final Glob[] excluded;

  /**
   * Makes a filter.
   *
   * @param includes paths to keep with all that is under them, where * is any text; empty keeps all
   * @param excludes paths to drop, which win over the includes
   */
  public SourceFilter(List<String> includes, List<String> excludes) {
    this.includes = includes;
    this.excludes = excludes;
    included = includes.stream().map(Glob::new).toArray(Glob[]::new);
    excluded = excludes.stream().map(Glob::new).toArray(Glob[]::new);
  }

  /** About the heap that these paths take in a filter. */
  public static long bytesOf(List<String> paths) {
    long chars = 0;
    for (String path : paths) {
      chars += path.length();
    }
    return Long.BYTES * chars;
  }

  public List<String> includes() {
    return includes;
  }

  public List<String> excludes() {
    return excludes;
  }

  /** About the most heap that it takes to filter a source of this length. */
  public long workingBytes(int sourceBytes) {
    return keepsAll() ? 0 : (long) COPIES * sourceBytes;
  }

  public byte[] apply(byte[] source) {
    return apply(source, _ -> {});
  }

  /** The same, telling {@code poll} of the characters that it looks at. That may throw. */
  public byte[] apply(byte[] source, LongConsumer poll) {
    if (keepsAll()) {
      return source;
    }
    try (JsonParser json = Json.VALIDATED.createParser(source)) {
      var copy = new Copy(source, json, poll);
      json.nextToken();
      var _ =
          copy.children(
              new Path(includes.isEmpty() ? null : starts(included), starts(excluded), true));
      return copy.out.toBytesRef().bytes;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Whether a source has any value but null at or under this path. */
  public static boolean hasValueAt(String path, byte[] source) {
    return hasValueAt(path, source, /* nullCounts= */ false);
  }

  static boolean hasValueAt(String path, byte[] source, boolean nullCounts) {
    byte[] part = new SourceFilter(List.of(path), List.of()).apply(source);
    try (JsonParser json = Json.VALIDATED.createParser(part)) {
      for (JsonToken token = json.nextToken(); token != null; token = json.nextToken()) {
        if (token.isScalarValue() && (nullCounts || token != JsonToken.VALUE_NULL)) {
          return true;
        }
      }
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean keepsAll() {
    return includes.isEmpty() && excludes.isEmpty();
  }

  private static int[] starts(Glob[] patterns) {
    int[] states = new int[patterns.length];
    Arrays.setAll(states, i -> patterns[i].start());
    return states;
  }

  /**
   * The patterns' states after one more part of a path. Null if one of them names that path or, as
   * a key may hold dots, one of its parents.
   */
  private static int @Nullable [] after(Glob[] patterns, int[] before, String part) {
    int[] states = new int[patterns.length];
    for (int i = 0; i < patterns.length; i++) {
      int state = before[i];
      for (int at = 0; at < part.length() && state != Glob.FAILED; at++) {
        if (part.charAt(at) == '.' && patterns[i].fits(state)) {
          return null;
        }
        state = patterns[i].next(state, part.charAt(at));
      }
      if (patterns[i].fits(state)) {
        return null;
      }
      states[i] = state;
    }
    return states;
  }

  /** A path, as the state of each pattern. The includes have none once one of them has fitted. */
  private record Path(int @Nullable [] includes, int[] excludes, boolean isEmpty) {
    boolean isIncluded() {
      return includes == null;
    }
  }

  private final class Copy {
    private final BytesRefBuilder out = new BytesRefBuilder();
    private final byte[] source;
    private final JsonParser json;
    private final LongConsumer poll;

    Copy(byte[] source, JsonParser json, LongConsumer poll) {
      this.source = source;
      this.json = json;
      this.poll = poll;
    }

    /** Writes the current object or array, and says whether anything in it was kept. */
    boolean children(Path path) throws IOException {
      boolean object = json.currentToken() == JsonToken.START_OBJECT;
      out.append((byte) (object ? '{' : '['));
      boolean any = false;
      while (!json.nextToken().isStructEnd()) {
        poll.accept(1);
        int before = out.length();
        if (any) {
          out.append((byte) ',');
        }
        if (object ? member(path) : value(path)) {
          any = true;
        } else {
          out.setLength(before);
        }
      }
      out.append((byte) (object ? '}' : ']'));
      return any;
    }

    private boolean member(Path parent) throws IOException {
      String part = parent.isEmpty ? json.currentName() : "." + json.currentName();
      poll.accept((long) part.length() * (included.length + excluded.length));
      int keyStart = tokenStart();
      json.nextToken();
      int[] excluding = after(excluded, parent.excludes, part);
      if (excluding == null) {
        json.skipChildren();
        return false;
      }
      int[] including = parent.includes == null ? null : after(included, parent.includes, part);
      out.append(source, keyStart, tokenStart() - keyStart);
      return value(new Path(including, excluding, part.isEmpty()));
    }

    private boolean value(Path path) throws IOException {
      if (json.currentToken().isStructStart()) {
        return children(path) || path.isIncluded();
      }
      if (path.isIncluded()) {
        int start = tokenStart();
        out.append(source, start, endOfScalar(start) - start);
      }
      return path.isIncluded();
    }

    private int endOfScalar(int start) throws IOException {
      return json.currentToken() == JsonToken.VALUE_STRING
          ? Json.endOfString(source, start)
          : start + json.getTextLength();
    }

    private int tokenStart() {
      return (int) json.currentTokenLocation().getByteOffset();
    }
  }
}
