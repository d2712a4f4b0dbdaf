package quillstone.http;

import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the {@code timeout} of a search, or of the items of an {@code _msearch}, in a body that has
 * not been parsed. It decides only how long the request may wait for that.
 */
final class TimeoutScan {
  private static final String NAME = "timeout";

  /** Longer than the name, and than any valid value. */
  private static final int MOST_CHARS = 32;

  /** More than any valid request has. Each takes a microsecond or more of an event loop. */
  private static final int MOST_VALUES = 512;

  /** The outermost key or value so far, without its quotes. */
  private final StringBuilder word = new StringBuilder();

  private int depth;
  private boolean inString;
  private boolean escaped;
  private boolean inTimeout;
  private int objects;
  private int timeouts;
  private int mistakes;
  private Duration longest = Duration.ZERO;

  /** What the body has named, for any thread. */
  private volatile @Nullable Named named;

  private record Named(Duration longest, boolean byEverySearch) {}

  void add(byte[] bytes) {
    for (byte next : bytes) {
      if (inString) {
        inString = escaped || next != '"';
        escaped = !escaped && next == '\\';
        if (inString) {
          keep(next);
        }
      } else {
        followStructure(next);
      }
    }
    if (timeouts > 0) {
      // An item has two objects, its header and its search.
      named = new Named(longest, 2 * timeouts >= objects);
    }
  }

  boolean namesAny() {
    return named != null;
  }

  /** The time of the request's longest search, given that of one which names none. */
  Duration longest(Duration byDefault) {
    Named now = named;
    return now != null && (now.byEverySearch || now.longest.compareTo(byDefault) > 0)
        ? now.longest
        : byDefault;
  }

  private void followStructure(byte next) {
    if (depth == 1 && (next == ':' || next == ',' || next == '}')) {
      if (inTimeout && timeouts + mistakes < MOST_VALUES) {
        note(word.toString());
      }
      inTimeout = next == ':' && NAME.contentEquals(word);
      word.setLength(0);
    }
    switch (next) {
      case '"' -> inString = true;
      case '{', '[' -> objects += depth++ == 0 ? 1 : 0;
      case '}', ']' -> depth--;
      case ':', ',', ' ', '\t', '\r', '\n' -> {}
      default -> keep(next);
    }
  }

  private void keep(byte next) {
    if (depth == 1 && word.length() < MOST_CHARS) {
      word.append((char) next);
    }
  }

  private void note(String value) {
    try {
      Duration timeout = new Parameters(Map.of(NAME, value)).timeout(Duration.ZERO);
      longest = timeout.compareTo(longest) > 0 ? timeout : longest;
      timeouts++;
    } catch (ApiException _) {
      mistakes++; // The parser will say what is wrong, unless it is a null.
    }
  }
}
