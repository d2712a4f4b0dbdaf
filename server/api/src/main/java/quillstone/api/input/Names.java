package quillstone.api.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.apache.lucene.util.UnicodeUtil;
import org.jspecify.annotations.Nullable;
import quillstone.http.ApiException;

/** Checks the names that requests give to indices and to documents. */
public final class Names {
  public static final int ID_BYTES = 512;

  private Names() {}

  /** For a new index or alias. */
  public static String requireIndexName(String name) {
    if (!name.matches("[a-z0-9][a-z0-9_.-]{0,254}")) {
      throw new ApiException(
          400,
          "invalid_index_name_exception",
          "invalid name [%s]: it is up to 255 lower-case letters, digits, '_', '.' and '-', and starts with a letter or digit"
              .formatted(name));
    }
    return name;
  }

  /** Half a surrogate pair has no UTF-8 form, so such an id would be stored as another. */
  public static boolean isId(String id) {
    return !id.isEmpty()
        && UnicodeUtil.validUTF16String(id)
        && id.getBytes(UTF_8).length <= ID_BYTES;
  }

  public static String requireId(@Nullable String id) {
    if (id == null) {
      throw invalid("id is missing");
    }
    if (!isId(id)) {
      throw invalid("an id must be valid Unicode of 1 to " + ID_BYTES + " bytes");
    }
    return id;
  }

  /** The routing that a request names. An empty one is none, as in OpenSearch. */
  public static @Nullable String routing(@Nullable String named, @Nullable String otherwise) {
    if (named == null || named.isEmpty()) {
      return otherwise;
    }
    if (!isId(named)) {
      throw ApiException.badRequest(
          "a routing must be valid Unicode of at most " + ID_BYTES + " bytes");
    }
    return named;
  }

  private static ApiException invalid(String problem) {
    return new ApiException(400, "action_request_validation_exception", problem);
  }
}
