package quillstone.model.schema;

import java.util.regex.Pattern;

/**
 * A pattern of field names, where * is any text. It reads a name one character at a time, and never
 * goes back: the earliest place for each piece between two stars leaves the most room for the rest,
 * and a piece is found as Knuth, Morris and Pratt do. A <em>state</em> is a place in the pattern.
 * Thread-safe.
 */
public final class Glob {
  /** The state in which nothing that may follow can make the name fit. */
  static final int FAILED = -1;

  private static final Pattern STARS = Pattern.compile("\\*+");

  /** It has no two stars in a row. */
  private final String pattern;

  /** For each state, the next to try if a character does not fit. It is itself after a star. */
  private final int[] fallbacks;

  public Glob(String text) {
    pattern = text.contains("**") ? STARS.matcher(text).replaceAll("*") : text;
    fallbacks = new int[pattern.length() + 1];
    // The state after the longest end of the piece so far that is also its start.
    int border = FAILED;
    for (int state = 0; state <= pattern.length(); state++) {
      if (state > 0 && pattern.charAt(state - 1) == '*') {
        fallbacks[state] = state;
        border = state;
      } else if (border == FAILED) {
        fallbacks[state] = FAILED;
      } else {
        border =
            fallbacks[state - 1] == state - 1 ? border : next(border, pattern.charAt(state - 1));
        boolean failsAlike =
            state < pattern.length()
                && pattern.charAt(border) == pattern.charAt(state)
                && fallbacks[border] != border;
        fallbacks[state] = failsAlike ? fallbacks[border] : border;
      }
    }
  }

  public static boolean matches(String pattern, String name) {
    return new Glob(pattern).matches(name);
  }

  public boolean matches(String name) {
    int state = start();
    for (int i = 0; i < name.length() && state != FAILED; i++) {
      state = next(state, name.charAt(i));
    }
    return fits(state);
  }

  /** The state of an empty name. */
  int start() {
    return afterStar(0);
  }

  /** The state of a name with one more character. */
  int next(int state, char each) {
    for (int at = state; at != FAILED; at = fallbacks[at]) {
      if (at < pattern.length() && pattern.charAt(at) == each) {
        return afterStar(at + 1);
      }
      if (fallbacks[at] == at) {
        return at;
      }
    }
    return FAILED;
  }

  /** Whether the name that led to this state fits. */
  boolean fits(int state) {
    return state == pattern.length();
  }

  private int afterStar(int state) {
    return state < pattern.length() && pattern.charAt(state) == '*' ? state + 1 : state;
  }
}
