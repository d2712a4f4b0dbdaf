package quillstone.api.search;

import java.time.Duration;
import java.util.List;
import quillstone.api.search.SearchPolicy.Partials;
import quillstone.http.Values;

/** What a search gets where it is silent. An operator sets these for the whole cluster. */
public record SearchDefaults(Duration timeout, boolean allowPartial) {
  public static final SearchDefaults STANDARD = new SearchDefaults(Duration.ofMillis(250), true);

  private static final String TIMEOUT = "search.default_search_timeout";
  private static final String ALLOW_PARTIAL = "search.default_allow_partial_results";

  /** For the way from the client and back. */
  private static final long TRAVEL_MILLIS = 5;

  private static final long LEAST_MILLIS = 25;

  /** The settings, by OpenSearch's names. */
  public static final List<String> NAMES = List.of(TIMEOUT, ALLOW_PARTIAL);

  /** Throws if a setting has a value that it cannot take. */
  public static SearchDefaults of(Values settings) {
    Duration timeout = settings.timeout(TIMEOUT, STANDARD.timeout);
    if (timeout.toMillis() == 0) {
      throw settings.invalid(TIMEOUT, "1ms or more");
    }
    return new SearchDefaults(timeout, settings.flag(ALLOW_PARTIAL, STANDARD.allowPartial));
  }

  /**
   * For a client's later attempt: what is left of the timeout, unless too little is left to use.
   */
  SearchDefaults after(long elapsedMillis) {
    long leftMillis = timeout.toMillis() - elapsedMillis - TRAVEL_MILLIS;
    return elapsedMillis == 0 || leftMillis < LEAST_MILLIS
        ? this
        : new SearchDefaults(Duration.ofMillis(leftMillis), allowPartial);
  }

  SearchPolicy forSearch() {
    return new SearchPolicy(
        timeout, false, false, allowPartial ? Partials.WITH_A_SHARD : Partials.STRICT);
  }

  /** Clients read a count's number and nothing else, so a partial one would pass for the whole. */
  SearchPolicy forCount() {
    return new SearchPolicy(timeout, false, false, Partials.NONE);
  }
}
