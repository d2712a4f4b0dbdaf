package quillstone.index.disk;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import quillstone.model.schema.Json;
import quillstone.model.schema.SourceFilter;
import quillstone.model.wire.Codec;

/**
 * The short members of a source, kept uncompressed so that fetching a title never unpacks a body.
 *
 * @param json an object with those members, copied byte for byte
 * @param omitted the keys of the other members
 */
public record Summary(byte[] json, List<String> omitted) {
  private static final Codec<Summary> CODEC = Codec.of(Summary.class);
  private static final int MAX_MEMBER_BYTES = 400;
  private static final int MAX_BYTES = 1024;
  private static final int MAX_OMITTED = 16;

  /** The encoded summary of a valid source, or no bytes if it has too many members to have one. */
  public static byte[] of(byte[] source) throws IOException {
    var json = new BytesRefBuilder();
    var omitted = new ArrayList<String>();
    try (JsonParser parser = Json.FACTORY.createParser(source)) {
      parser.nextToken();
      parser.nextToken();
      json.append((byte) '{');
      while (parser.currentToken() == JsonToken.FIELD_NAME) {
        String key = parser.currentName();
        int start = (int) parser.currentTokenLocation().getByteOffset();
        parser.nextToken();
        parser.skipChildren();
        parser.nextToken();
        int length = endOfValueBefore(source, parser) - start;
        if (length <= MAX_MEMBER_BYTES && json.length() + length <= MAX_BYTES) {
          if (json.length() > 1) {
            json.append((byte) ',');
          }
          json.append(source, start, length);
        } else if (omitted.size() < MAX_OMITTED) {
          omitted.add(key);
        } else {
          return new byte[0];
        }
      }
      json.append((byte) '}');
    }
    return CODEC.encode(new Summary(json.toBytesRef().bytes, omitted));
  }

  /** What the filter keeps of the source, or null if the summary may not hold all of that. */
  public static byte @Nullable [] filter(byte[] encoded, SourceFilter filter) {
    // With no filter the source comes back byte for byte, white space and all.
    if (encoded.length == 0 || (filter.includes().isEmpty() && filter.excludes().isEmpty())) {
      return null;
    }
    Summary summary = CODEC.decode(encoded);
    for (String key : summary.omitted) {
      if (mayKeep(filter, key)) {
        return null;
      }
    }
    return filter.apply(summary.json);
  }

  private static boolean mayKeep(SourceFilter filter, String key) {
    if (filter.excludes().contains(key)) {
      return false;
    }
    for (String pattern : filter.includes()) {
      int star = pattern.indexOf('*');
      String start = star < 0 ? pattern : pattern.substring(0, star);
      if (start.startsWith(key) || key.startsWith(start)) {
        return true;
      }
    }
    return filter.includes().isEmpty();
  }

  /** Steps back over the comma and white space, which spares decoding a long string. */
  private static int endOfValueBefore(byte[] source, JsonParser parser) {
    int end = (int) parser.currentTokenLocation().getByteOffset();
    while (source[end - 1] == ',' || Character.isWhitespace(source[end - 1] & 0xFF)) {
      end--;
    }
    return end;
  }
}
