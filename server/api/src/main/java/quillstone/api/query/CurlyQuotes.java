package quillstone.api.query;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Lets the quotes that phones and word processors type make a phrase. */
final class CurlyQuotes {
  private static final String CURLY = "“”„‟«»＂";
  private static final Pattern ANY = Pattern.compile("[" + CURLY + "]");

  /** An escape, a phrase in straight quotes, or a phrase with a curly quote at either end. */
  private static final Pattern PIECE =
      Pattern.compile(
          "(?s)\\\\.|\"(?:[^\"\\\\]|\\\\.)*+\"|[\"Q]((?:[^\"Q\\\\]|\\\\.)*+)[\"Q]"
              .replace("Q", CURLY));

  private CurlyQuotes() {}

  /** Makes each pair straight. One that is escaped, alone or inside a phrase stays text. */
  static String straighten(String text) {
    if (!ANY.matcher(text).find()) {
      return text;
    }
    return PIECE
        .matcher(text)
        .replaceAll(
            piece ->
                Matcher.quoteReplacement(
                    piece.group(1) == null ? piece.group() : '"' + piece.group(1) + '"'));
  }
}
