package quillstone.model.search;

import java.util.concurrent.TimeUnit;

/** What the two lines about a slow search share: one has its request, and one its stages. */
public final class SlowSearches {
  public static final String LOGGER = "quillstone.search.slow";
  public static final long SLOW_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  private static final int MAX_LOGGED_CHARS = 500;

  private SlowSearches() {}

  /** It tells nothing of the query's words. */
  public static String numberOf(Search search) {
    return Integer.toHexString(System.identityHashCode(search.query()));
  }

  /** One line of bounded length, whatever the user's text holds. */
  public static String brief(Object value) {
    String text = value.toString();
    String start =
        text.length() > MAX_LOGGED_CHARS ? text.substring(0, MAX_LOGGED_CHARS) + "…" : text;
    return start.replaceAll("[\\p{Cc}\\p{Zl}\\p{Zp}]", " ");
  }
}
