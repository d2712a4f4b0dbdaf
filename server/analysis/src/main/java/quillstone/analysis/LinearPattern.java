package quillstone.analysis;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import java.util.ArrayList;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Function;

/**
 * A user's regular expression. RE2/J runs it, since Java's own can take for ever without reading a
 * character, or overflow one node's stack and not another's. So it cannot look around or refer
 * back.
 */
final class LinearPattern {
  private static final int MAX_SIZE = 500;
  private static final int MAX_CHARS = 4 * MAX_SIZE;
  private static final Pattern LATE_GROUP = Pattern.compile("\\$[1-9]\\d");
  private static final Pattern REPEAT = Pattern.compile("(\\)?)\\{(\\d{1,9})(?:,(\\d{0,9}))?\\}");
  private static final Pattern PIECE = Pattern.compile("(?s)\\\\(.)|\\$(\\d)|[^\\\\$]+|.");

  /** Signs that can match no space or line's end, and look for no end of the text. */
  private static final Pattern IN_WORDS =
      Pattern.compile("(?:[^\\\\.^$:\\x00-\\x20]|\\(\\?:|\\\\[dwSb[:punct:]])*");

  private final Pattern pattern;
  private final boolean staysInWords;

  /** Reads {@code flags}. */
  LinearPattern(PartSettings settings, String regex) {
    if (regex.length() > MAX_CHARS || unrolled(regex) > 20 * MAX_SIZE) {
      throw settings.invalid("has a [pattern] that is too large");
    }
    try {
      int flags = flags(settings);
      boolean ignoresCase = (flags & Pattern.CASE_INSENSITIVE) != 0;
      pattern =
          Pattern.compile(
              settings.isRevised() ? JavaClasses.spelledOut(regex, ignoresCase) : regex, flags);
    } catch (PatternSyntaxException e) {
      throw settings.invalid(
          "needs a [pattern] in the syntax of RE2, with no look-around or back-reference: "
              + e.getMessage());
    }
    if (pattern.programSize() > MAX_SIZE) {
      throw settings.invalid("has a [pattern] that is too large");
    }
    staysInWords = IN_WORDS.matches(regex) && !pattern.matcher(" \n").find();
  }

  /** Whether it surely matches the same in each word alone as in a whole text. */
  boolean staysInWords() {
    return staysInWords;
  }

  /** Whether these may mean something else without the mark of a {@link Revision}. */
  static boolean wasMisread(String regex, String replacement) {
    boolean hasTenGroups = regex.chars().filter(each -> each == '(').count() >= 10;
    return (hasTenGroups && LATE_GROUP.matcher(replacement).find())
        || (regex.length() <= MAX_CHARS && !JavaClasses.spelledOut(regex, false).equals(regex));
  }

  int groups() {
    return pattern.groupCount();
  }

  /** Each character that the matcher reads is charged. */
  Matcher matcher(String text, WorkBudget budget) {
    return pattern.matcher(new Charged(text, pattern.programSize(), budget));
  }

  /** Reads {@code replacement}, in which {@code $1} is a group and a backslash escapes. */
  Replacement replacement(PartSettings settings) {
    String template = settings.text("replacement", "");
    var pieces = new ArrayList<Function<Matcher, String>>();
    Matcher found = PIECE.matcher(template);
    for (int at = 0; at < template.length() && found.find(at); ) {
      at = found.end();
      String escaped = found.group(1);
      String digit = found.group(2);
      if (digit == null && found.group().equals("$")) {
        throw settings.invalid(
            "needs a group's number, or a backslash, with each $ of [replacement]");
      } else if (digit == null) {
        String text = escaped == null ? found.group() : escaped;
        pieces.add(_ -> text);
      } else if (Integer.parseInt(digit) > groups()) {
        throw settings.invalid("has no group " + digit + " for its [replacement]");
      } else {
        while (settings.isRevised() && namesGroup(template, found.start(2), at + 1)) {
          at++;
        }
        int group = Integer.parseInt(template, found.start(2), at, 10);
        pieces.add(match -> Objects.requireNonNullElse(match.group(group), ""));
      }
    }
    return (match, out, budget) ->
        pieces.forEach(piece -> budget.checkLength(out.append(piece.apply(match)).length()));
  }

  private boolean namesGroup(String template, int start, int end) {
    return end <= template.length()
        && template.substring(start, end).matches("[1-9]\\d*")
        && Integer.parseInt(template, start, end, 10) <= groups();
  }

  /** Appends what takes the place of a match. */
  interface Replacement {
    void append(Matcher match, StringBuilder out, WorkBudget budget);
  }

  /** A bound on how often any part is written out when counted repeats are compiled. */
  private static double unrolled(String regex) {
    double ofGroups = 1;
    double ofOthers = 1;
    for (Matcher repeat = REPEAT.matcher(regex); repeat.find(); ) {
      String most =
          repeat.group(3) == null || repeat.group(3).isEmpty() ? repeat.group(2) : repeat.group(3);
      int count = Math.max(1, Integer.parseInt(most));
      if (repeat.group(1).isEmpty()) {
        ofOthers = Math.max(ofOthers, count);
      } else {
        ofGroups *= count;
      }
    }
    return ofGroups * ofOthers;
  }

  private static int flags(PartSettings settings) {
    int flags = 0;
    for (String flag : settings.text("flags", "").toUpperCase(Locale.ROOT).split("\\|", -1)) {
      flags |=
          switch (flag.strip()) {
            case "" -> 0;
            case "CASE_INSENSITIVE" -> Pattern.CASE_INSENSITIVE;
            case "DOTALL" -> Pattern.DOTALL;
            case "MULTILINE" -> Pattern.MULTILINE;
            default -> throw settings.invalid("does not support the flag [" + flag + "]");
          };
    }
    return flags;
  }

  private record Charged(String text, int stepsPerChar, WorkBudget budget) implements CharSequence {
    @Override
    public int length() {
      return text.length();
    }

    @Override
    public char charAt(int index) {
      budget.spend(stepsPerChar);
      return text.charAt(index);
    }

    @Override
    public CharSequence subSequence(int start, int end) {
      return text.substring(start, end);
    }

    @Override
    public String toString() {
      return text;
    }
  }
}
