package quillstone.api.document;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.api.input.Names;
import quillstone.http.ApiException;
import quillstone.http.Values;

/**
 * OpenSearch's options on writes. But for {@code routing} they change nothing here, and each is
 * taken with the values that mean what we do anyway, and refused with any other. In JSON a null is
 * no value: shippers write one for each option that is not set.
 */
final class WriteOptions {
  /** Those of a write's URL. */
  static final String PARAMETERS =
      "timeout refresh wait_for_active_shards pipeline require_alias routing";

  private static final int MAJORITY = 2;

  private WriteOptions() {}

  static void checkUrl(Values url) {
    // An acknowledged write is already searchable.
    var _ = url.choice("refresh", "false", "true", "wait_for", "");
    var _ = url.count("wait_for_active_shards", 1, MAJORITY);
    checkShared(url);
  }

  /** Gives the action's routing, which is the URL's unless it names one. */
  static @Nullable String checkAction(Values action, @Nullable String urlRouting) {
    // An update tries again for as long as it has time.
    var _ = action.count("retry_on_conflict", 0, Integer.MAX_VALUE);
    checkShared(action);
    return routing(action, Names.routing(action.text("_routing"), urlRouting));
  }

  /** The routing that a URL or an item names. */
  static @Nullable String routing(Values options, @Nullable String otherwise) {
    return Names.routing(options.text("routing"), otherwise);
  }

  static void requireAbsent(Values options, List<String> names) {
    for (String name : names) {
      if (options.text(name) != null) {
        throw ApiException.badRequest(options.describe(name) + " is not supported");
      }
    }
  }

  private static void checkShared(Values options) {
    var _ = options.choice("pipeline", "_none");
    var _ = options.choice("require_alias", "false");
  }
}
