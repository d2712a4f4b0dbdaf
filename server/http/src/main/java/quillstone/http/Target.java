package quillstone.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** A request's URL, decoded. Of a repeated parameter the last counts. */
record Target(String path, List<String> segments, Map<String, String> query) {
  private static final Pattern EMPTY_SEGMENT = Pattern.compile("[^/]//");

  /** Parses a URL in which each character stands for one byte, as Netty gives it. */
  static Target parse(String url) {
    int mark = url.indexOf('?');
    String path = mark < 0 ? url : url.substring(0, mark);
    // Leading slashes come of joining a base URL to a path. Others may be part of an id.
    if (path.contains("//") && EMPTY_SEGMENT.matcher(path).find()) {
      throw unescapedSlash(path);
    }
    List<String> segments = segmentsOf(path);
    if (!isPlain(path)) {
      segments.replaceAll(segment -> decode(segment.replace("+", "%2B")));
    }
    var query = new HashMap<String, String>();
    if (mark >= 0) {
      for (String pair : url.substring(mark + 1).split("&", -1)) {
        if (!pair.isEmpty()) {
          String[] sides = pair.split("=", 2);
          query.put(decode(sides[0]), sides.length == 1 ? "" : decode(sides[1]));
        }
      }
    }
    return new Target(path, segments, query);
  }

  static List<String> segmentsOf(String path) {
    var segments = new ArrayList<String>(4);
    for (int start = 0, end; start < path.length(); start = end + 1) {
      int slash = path.indexOf('/', start);
      end = slash < 0 ? path.length() : slash;
      if (end > start) {
        segments.add(path.substring(start, end));
      }
    }
    return segments;
  }

  static ApiException unescapedSlash(String path) {
    return ApiException.badRequest(
        "the path [" + path + "] has an empty segment: write a slash in an id as %2F");
  }

  private static boolean isPlain(String text) {
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      if (c == '%' || c == '+' || c > Byte.MAX_VALUE) {
        return false;
      }
    }
    return true;
  }

  /** Strict, or two ids with different bad bytes would name one document. */
  private static String decode(String text) {
    if (isPlain(text)) {
      return text;
    }
    try {
      byte[] bytes = URLDecoder.decode(text, ISO_8859_1).getBytes(ISO_8859_1);
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (IllegalArgumentException | CharacterCodingException e) {
      throw ApiException.badRequest("[" + text + "] in the URL is not percent-encoded UTF-8");
    }
  }
}
