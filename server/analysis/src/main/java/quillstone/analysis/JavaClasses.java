package quillstone.analysis;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.IntStream;

/**
 * Spells out the character classes that RE2 would accept and take for something else: Java's unions
 * and intersections, and those under {@code (?U)}. Java says which characters each has.
 */
final class JavaClasses {
  private static final int END = Character.MAX_CODE_POINT + 1;
  private static final int LATIN_END = 0x100;

  private static final String ESCAPED = "\\\\Q.*?(?:\\\\E|\\z)|\\\\.";
  private static final Pattern PIECE =
      Pattern.compile("(?s)" + ESCAPED + "|\\(\\?(?<on>[a-zA-Z]*+)-?(?<off>[a-zA-Z]*+)[:)]|.");
  private static final Pattern ESCAPE = Pattern.compile("(?s)" + ESCAPED);
  private static final Pattern OF_POSIX = Pattern.compile("\\[:\\^?[a-z]++:\\]");
  private static final Pattern SHORTHAND = Pattern.compile("\\\\[dDsSwW]");
  private static final Pattern NAMED =
      Pattern.compile("\\\\(?:[pPN]\\{[^}]*+\\}|[pP]\\w|[dDsSwWhHvV])");
  private static final Pattern NUMBERED =
      Pattern.compile("(?<=\\\\u)\\p{XDigit}{4}|(?<=\\\\x\\{)\\p{XDigit}{1,6}");

  /** Each takes some milliseconds to find. */
  private static final LoadingCache<String, BitSet> EDGES_OF_NAMED =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumSize(16)
          .build(named -> edgesOf(named, IntStream.range(0, END)));

  private JavaClasses() {}

  /** A pattern that Java cannot read is RE2's own, and stays as it is. */
  static String spelledOut(String regex, boolean ignoresCase) {
    if (!isValid(regex)) {
      return regex;
    }
    var out = new StringBuilder();
    var outer = new ArrayDeque<String>();
    String flags = ignoresCase ? "i" : "";
    boolean any = false;
    Matcher piece = PIECE.matcher(regex);
    for (int at = 0; at < regex.length() && piece.find(at); ) {
      String text = piece.group().equals("[") ? classAt(regex, at) : piece.group();
      at += text.length();
      if (text.startsWith("(") && !text.endsWith(")")) {
        outer.push(flags);
      } else if (text.equals(")") && !outer.isEmpty()) {
        flags = outer.pop();
      }
      if (piece.group("on") != null) {
        flags = (flags + piece.group("on")).replaceAll("[-" + piece.group("off") + "]", "");
        // To RE2 the flag would mean that repeats are reluctant.
        out.append(text.replace("U", "").replaceFirst("-(?=[:)])", "").replace("(?)", ""));
      } else if (isMisread(text, flags.contains("U"))) {
        out.append(rangesOf(text, flags));
        any = true;
      } else {
        out.append(text);
      }
    }
    return any ? out.toString() : regex;
  }

  private static boolean isMisread(String piece, boolean ofUnicode) {
    if (!piece.startsWith("[")) {
      return ofUnicode && SHORTHAND.matcher(piece).matches();
    }
    String signs = ESCAPE.matcher(piece.substring(1)).replaceAll("x");
    return (ofUnicode || signs.contains("[") || signs.contains("&&"))
        && !OF_POSIX.matcher(signs).find()
        && isValid(piece);
  }

  private static String classAt(String regex, int start) {
    int end = regex.indexOf(']', start);
    while (end >= 0 && !isValid(regex.substring(start, end + 1))) {
      end = regex.indexOf(']', end + 1);
    }
    return regex.substring(start, end < 0 ? regex.length() : end + 1);
  }

  private static boolean isValid(String regex) {
    try {
      var _ = Pattern.compile(regex);
      return true;
    } catch (PatternSyntaxException _) {
      return false;
    }
  }

  private static String rangesOf(String javaClass, String flags) {
    String mode = flags.isEmpty() ? "" : "(?" + flags + ")";
    BitSet edges = edgesOf(mode + javaClass, possibleEdges(javaClass, mode));
    if (edges.isEmpty()) {
      return "[^\\s\\S]";
    }
    var ranges = new StringBuilder();
    for (int first = edges.nextSetBit(0); first >= 0; ) {
      int end = edges.nextSetBit(first + 1);
      ranges.append("\\x{%x}-\\x{%x}".formatted(first, (end < 0 ? END : end) - 1));
      first = end < 0 ? end : edges.nextSetBit(end + 1);
    }
    return flags.contains("i") ? "(?-i:[" + ranges + "])" : "[" + ranges + "]";
  }

  /** A class can begin or end only where one of its members does. */
  private static IntStream possibleEdges(String javaClass, String mode) {
    var edges = new BitSet();
    // With both flags a member brings its other case, and all such letters are in two planes.
    edges.set(0, (mode.contains("i") && mode.contains("U") ? 0x20000 : LATIN_END) + 1);
    IntStream.concat(
            javaClass.codePoints(),
            NUMBERED
                .matcher(javaClass)
                .results()
                .mapToInt(hex -> Integer.parseInt(hex.group(), 16)))
        .forEach(each -> edges.set(each, each + 2));
    NAMED
        .matcher(javaClass)
        .results()
        .map(named -> mode + named.group())
        .filter(JavaClasses::isValid)
        .forEach(named -> edges.or(EDGES_OF_NAMED.get(named)));
    return edges.stream().filter(each -> each < END);
  }

  /** Those of the rising characters at which a run of the class's members begins, or has ended. */
  private static BitSet edgesOf(String javaClass, IntStream candidates) {
    Matcher member = Pattern.compile(javaClass).matcher("");
    var edges = new BitSet();
    boolean inside = false;
    for (var rising = candidates.iterator(); rising.hasNext(); ) {
      int each = rising.nextInt();
      if (member.reset(Character.toString(each)).matches() != inside) {
        inside = !inside;
        edges.set(each);
      }
    }
    return edges;
  }
}
