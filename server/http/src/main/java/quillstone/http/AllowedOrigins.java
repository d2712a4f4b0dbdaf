package quillstone.http;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The sites whose pages a browser may show this cluster's answers. None of them may change
 * anything.
 *
 * <p>That spares a search page, such as Searchkit's, a proxy of its own. There are none by default,
 * since any page that a user visits could otherwise read a cluster without keys. Name the origin of
 * a page that calls the nodes directly. See journal/clients-tutorials.md.
 */
public record AllowedOrigins(List<String> origins) {
  public static final String SETTING = "http.cors.allow-origin";

  static final AllowedOrigins NONE = new AllowedOrigins(List.of());

  /** A header that shows a page to be of this origin, since no other is allowed to send it. */
  static final String OWN_PAGE = "quillstone-same-origin";

  private static final String ANY = "*";
  private static final Pattern ORIGIN = Pattern.compile("[a-z][a-z0-9+.-]*://[a-z0-9_.:\\[\\]-]+");
  private static final int PREFLIGHT_HOLDS_SECONDS = 600;

  /** Reads the cluster's setting, and refuses an origin that no browser would send. */
  public static AllowedOrigins of(Values settings) {
    List<String> origins =
        Stream.of(settings.text(SETTING, "").split(","))
            .map(String::strip)
            .filter(origin -> !origin.isEmpty())
            .toList();
    for (String origin : origins) {
      if (!origin.equals(ANY) && !ORIGIN.matcher(origin).matches()) {
        throw ApiException.badRequest(
            "[%s] takes [*], or origins in lower case with no path, such as [https://example.org:8443], not [%s]"
                .formatted(SETTING, origin));
      }
    }
    return new AllowedOrigins(origins);
  }

  /** What to add to the answer, or null if the page may not see it. */
  @Nullable HttpHeaders grantTo(String origin, HttpRequest head) {
    if (!origins.contains(origin) && !origins.contains(ANY)) {
      return null;
    }
    // Credentials are never allowed: a page must send its own key, and not one the browser keeps.
    var grant = new DefaultHttpHeaders().set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, origin);
    if (head.method().equals(HttpMethod.OPTIONS)) {
      grant
          .set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_METHODS, "GET,HEAD,POST,DELETE")
          .set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_HEADERS, allowedHeaders(head))
          .setInt(HttpHeaderNames.ACCESS_CONTROL_MAX_AGE, PREFLIGHT_HOLDS_SECONDS);
    }
    return grant;
  }

  /** Never a wildcard, which a browser would remember for any header. */
  private static String allowedHeaders(HttpRequest head) {
    String asked = head.headers().get(HttpHeaderNames.ACCESS_CONTROL_REQUEST_HEADERS, "");
    return Stream.concat(Stream.of("authorization"), Stream.of(asked.split(",")))
        .map(name -> name.strip().toLowerCase(Locale.ROOT))
        .filter(name -> !name.isEmpty() && !name.equals(ANY) && !name.equals(OWN_PAGE))
        .distinct()
        .collect(Collectors.joining(","));
  }
}
