package quillstone.api.query;

import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Respells the text in one of Lucene's regular expressions, and leaves its operators alone.
 *
 * @param spelling gives the indexed form of a piece of a term
 */
record RegexpSpelling(UnaryOperator<String> spelling) {
  /** A wider range is of whole scripts, and so has the forms of its letters already. */
  private static final int MAX_RANGE = 256;

  private static final String CHAR = "(?:\\\\[^a-zA-Z]|[^\\\\.|&?*+{()\\[\"#@<])";
  private static final String REPEAT = "[?*+{]";

  private static final Pattern PIECE =
      Pattern.compile(
          String.join(
              "|",
              "(?s)(?<run>(?:" + CHAR + "(?!" + REPEAT + "))++)",
              "(?<repeated>" + CHAR + ")",
              "\"(?<quoted>[^\"]*+)\"",
              "\\[\\^?+(?<members>(?:\\\\.|.)(?:\\\\.|[^\\]])*+)\\]",
              "\\{[\\d,]*+\\}|<\\d++-\\d++>|\\\\.|."));

  private static final Pattern MEMBER =
      Pattern.compile("(?s)\\\\[a-zA-Z]|\\\\?+(?<first>.)(?:-\\\\?+(?<last>.))?");

  private static final Pattern ESCAPE = Pattern.compile("(?s)\\\\(.)");
  private static final Pattern SIGN = Pattern.compile("\\p{Punct}");

  String of(String regexp) {
    return PIECE.matcher(regexp).replaceAll(piece -> Matcher.quoteReplacement(respelled(piece)));
  }

  private String respelled(MatchResult piece) {
    String whole = piece.group();
    if (piece.group("members") != null) {
      return whole.substring(0, whole.length() - 1) + formsOf(piece.group("members")) + "]";
    }
    boolean isRun = piece.group("run") != null;
    String text =
        isRun || piece.group("repeated") != null
            ? ESCAPE.matcher(whole).replaceAll("$1")
            : piece.group("quoted");
    String form = text == null ? null : spelling.apply(text);
    if (form == null || form.equals(text)) {
      return whole;
    }
    return isRun && !form.isEmpty() ? escaped(form) : "(" + escaped(form) + ")";
  }

  /** What a class gains. A letter whose form is several, such as "ß", cannot be in one. */
  private String formsOf(String members) {
    var forms = new StringBuilder();
    for (Matcher member = MEMBER.matcher(members); member.find(); ) {
      String first = member.group("first");
      String last = member.group("last");
      int from = first == null ? 0 : first.codePointAt(0);
      int to = first == null ? -1 : last == null ? from : last.codePointAt(0);
      for (int each = from; each <= to && to - from < MAX_RANGE; each++) {
        String form = spelling.apply(Character.toString(each));
        if (form.codePointCount(0, form.length()) == 1 && form.codePointAt(0) != each) {
          forms.append(form);
        }
      }
    }
    return asRanges(forms.codePoints().sorted().distinct().toArray());
  }

  private static String asRanges(int[] sorted) {
    var ranges = new StringBuilder();
    int first = 0;
    for (int i = 0; i < sorted.length; i++) {
      if (i + 1 == sorted.length || sorted[i + 1] != sorted[i] + 1) {
        ranges.append(escaped(Character.toString(sorted[first]))).append('-');
        ranges.append(escaped(Character.toString(sorted[i])));
        first = i + 1;
      }
    }
    return ranges.toString();
  }

  private static String escaped(String text) {
    return SIGN.matcher(text).replaceAll("\\\\$0");
  }
}
