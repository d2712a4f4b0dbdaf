package quillstone.api.document;

import java.util.List;
import quillstone.http.ApiException;
import quillstone.http.Values;

/**
 * OpenSearch's options that change nothing here. Each is taken with the values that mean what we do
 * anyway, and refused with any other. In JSON a null is no value: shippers write one for each
 * option that is not set.
 */
final class WriteOptions {
  /** Those of a write's URL. */
  static final String PARAMETERS = "timeout refresh wait_for_active_shards pipeline require_alias";

  private static final int MAJORITY = 2;
  private static final List<String> LACKING =
      List.of("routing", "_routing", "if_seq_no", "if_primary_term");

  private WriteOptions() {}

  static void checkUrl(Values url) {
    // An acknowledged write is already searchable.
    var _ = url.choice("refresh", "false", "true", "wait_for", "");
    var _ = url.count("wait_for_active_shards", 1, MAJORITY);
    checkShared(url);
  }

  static void checkAction(Values action) {
    // Only an update can meet the conflict that this is about.
    var _ = action.count("retry_on_conflict", 0, Integer.MAX_VALUE);
    requireAbsent(action, LACKING);
    checkShared(action);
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
