package quillstone.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.time.Duration;

/**
 * One HTTP request.
 *
 * @param target the path and query, already escaped: see {@link #escape}
 * @param body JSON or NDJSON, or empty
 * @param timeout how long the client waits, over all its attempts
 */
public record Request(Kind kind, String method, String target, byte[] body, Duration timeout) {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);

  /** What the client may do to get an answer. */
  public enum Kind {
    /** Changes nothing, so it is hedged when slow and sent again after a failure. */
    READ,
    /** Sent again only if it never left the client, or the cluster itself refused it with a 503. */
    WRITE
  }

  public Request {
    if (!target.startsWith("/") || !isPrintable(target)) {
      throw new IllegalArgumentException("not an escaped path: " + target);
    }
  }

  /** A GET without a body. */
  public static Request read(String target) {
    return new Request(Kind.READ, "GET", target, new byte[0], DEFAULT_TIMEOUT);
  }

  /** A POST that changes nothing, such as a search. */
  public static Request read(String target, byte[] body) {
    return new Request(Kind.READ, "POST", target, body, DEFAULT_TIMEOUT);
  }

  public static Request write(String method, String target, byte[] body) {
    return new Request(Kind.WRITE, method, target, body, DEFAULT_TIMEOUT);
  }

  public Request withTimeout(Duration limit) {
    return new Request(kind, method, target, body, limit);
  }

  /** Whether it may ask the cluster for a time other than the default. */
  boolean mayNameTimeout() {
    return target.contains("timeout=") || new String(body, UTF_8).contains("\"timeout\"");
  }

  /** The last segment of the path, still escaped. An id or a node's name stands there. */
  String lastSegment() {
    int mark = target.indexOf('?');
    String path = mark < 0 ? target : target.substring(0, mark);
    return path.substring(path.lastIndexOf('/') + 1);
  }

  /** Escapes any text for use as one path segment or one parameter value. */
  public static String escape(String text) {
    String escaped = URLEncoder.encode(wellFormed(text), UTF_8).replace("+", "%20");
    // A proxy would resolve these two against the rest of the path.
    return text.equals(".") || text.equals("..") ? escaped.replace(".", "%2E") : escaped;
  }

  private static boolean isPrintable(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (text.charAt(i) <= ' ' || text.charAt(i) >= 127) {
        return false;
      }
    }
    return true;
  }

  /** Encoding would turn half a surrogate pair into "?", and so one id into another. */
  private static String wellFormed(String text) {
    if (!UTF_8.newEncoder().canEncode(text)) {
      throw new IllegalArgumentException("the text has half of a surrogate pair");
    }
    return text;
  }
}
