package quillstone.api.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import org.apache.lucene.util.UnicodeUtil;
import org.jspecify.annotations.Nullable;
import quillstone.http.ApiException;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Glob;

/** Checks the names that requests give to the collection and to documents. */
public final class Names {
  public static final int ID_BYTES = 512;
  public static final String IGNORE_UNAVAILABLE = "ignore_unavailable";

  private Names() {}

  /** Requires the collection's own name. */
  public static void requireIndex(CollectionSpec collection, @Nullable String index) {
    if (index == null) {
      throw invalid("index is missing");
    }
    if (!index.equals(collection.name())) {
      throw new ApiException(
          404,
          "index_not_found_exception",
          "no such index [" + index + "]: this cluster serves [" + collection.name() + "]");
    }
  }

  /** Requires no name, or a list of names and patterns that all fit the collection. */
  public static void requireSelected(CollectionSpec collection, @Nullable String indices) {
    if (indices != null && !indices.equals(collection.name())) {
      for (String pattern : indices.split(",", -1)) {
        if (!fits(collection, pattern)) {
          requireIndex(collection, pattern);
        }
      }
    }
  }

  /** The same, but with {@code ignore_unavailable} it is enough that one of them fits. */
  public static void requireSelected(
      CollectionSpec collection, @Nullable String indices, boolean ignoreUnavailable) {
    if (indices == null || !ignoreUnavailable) {
      requireSelected(collection, indices);
      return;
    }
    List<String> patterns = List.of(indices.split(",", -1));
    if (patterns.stream().anyMatch(pattern -> pattern.startsWith("-"))
        || patterns.stream().noneMatch(pattern -> fits(collection, pattern))) {
      throw ApiException.badRequest(
          "[ignore_unavailable] needs a list of indices that selects [%s], and excludes none"
              .formatted(collection.name()));
    }
  }

  private static boolean fits(CollectionSpec collection, String pattern) {
    return pattern.equals("_all") || Glob.matches(pattern, collection.name());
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

  private static ApiException invalid(String problem) {
    return new ApiException(400, "action_request_validation_exception", problem);
  }
}
