package quillstone.http.query;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import quillstone.http.input.Options;
import quillstone.model.search.Query;

/**
 * {@code search_box}: what a person types or pastes, for the console and {@code quillstone search}.
 * A hit has every word, each in any field, and {@code OR} joins just the words beside it.
 */
final class SearchBox {
  private static final String PHRASE = "\"[^\"]*+\"";
  private static final Pattern PHRASES = Pattern.compile(PHRASE);

  /** A field's name before a value, which neither a URL nor a title with a colon has. */
  private static final Pattern FIELD =
      Pattern.compile("(?<![^\\s(+-])[\\p{L}_][\\p{L}\\p{N}_.-]*+:[^\\s/]");

  /** A phrase, or one of the spaces that keyboards and web pages have and the grammars lack. */
  private static final Pattern SPACE = Pattern.compile(PHRASE + "|(\\p{IsWhite_Space})");

  /** A phrase, or an operator that is spelled as a word. */
  private static final Pattern SPELLED =
      Pattern.compile(PHRASE + "|(?<![^\\s()\"])(AND|OR|NOT)(?:\\s+|(?=[(\"]))");

  /** A phrase, an escape, a sign for OR, a parenthesis, or what parts two required words. */
  private static final Pattern PIECE =
      Pattern.compile(PHRASE + "|\\\\.|(?<or>\\s*+\\|\\s*+)|(?<bracket>[()])|(?<and>\\s++)");

  /** A phrase, an escape, or a plus before a word or in one. */
  private static final Pattern PLUS =
      Pattern.compile(PHRASE + "|\\\\.|(?<sign>(?<![^\\s()|\"])\\++)|(?<letter>\\+)");

  private static final Pattern BAR = Pattern.compile(PHRASE + "|(?<!\\S)(\\|)(?!\\S)");
  private static final Pattern BRACKET = Pattern.compile("(?<!\\\\)[()]");

  private SearchBox() {}

  static Query fromClause(Context context, Options options) {
    String typed = QueryLimits.checkedText(options.required("query"), "(|+");
    String text =
        SPACE
            .matcher(CurlyQuotes.straighten(typed))
            .replaceAll(found -> found.group(1) == null ? "$0" : " ");
    // The simple grammar forgives any punctuation, but would search for a field's name as a word.
    return FIELD.matcher(PHRASES.matcher(text).replaceAll("\"\"")).find()
        ? QueryString.fromClause(context, everyWordOf(withSpelledOr(text)))
        : SimpleQueryString.fromClause(context, everyWordOf(grouped(withSigns(withoutPlus(text)))));
  }

  private static Options everyWordOf(String text) {
    return Options.of(
        "search_box",
        JsonNodeFactory.instance
            .objectNode()
            .put("query", text)
            .put("default_operator", "and")
            .put("words_in_any_field", true));
  }

  private static String withSpelledOr(String text) {
    return BAR.matcher(text).replaceAll(found -> found.group(1) == null ? "$0" : "OR");
  }

  /** Every word is required as it is, and the signs of {@code C++} would cancel an {@code OR}. */
  private static String withoutPlus(String text) {
    return PLUS.matcher(text)
        .replaceAll(
            found ->
                found.group("sign") != null ? " " : found.group("letter") != null ? "\\\\+" : "$0");
  }

  private static String withSigns(String text) {
    return SPELLED
        .matcher(text)
        .replaceAll(
            found ->
                switch (found.group(1)) {
                  case null -> "$0";
                  case "AND" -> " ";
                  case "OR" -> "| ";
                  default -> "-";
                });
  }

  /**
   * The simple grammar reads from left to right, so {@code x a | b} would be {@code (x a) | b}.
   * This gives {@code (x) (a | b)}.
   */
  private static String grouped(String text) {
    if (PIECE.matcher(text).results().noneMatch(piece -> piece.group("or") != null)) {
      return text;
    }
    return PIECE
        .matcher(text)
        .replaceAll(SearchBox::regrouped)
        .transform(parted -> "(" + parted + ")");
  }

  private static String regrouped(MatchResult piece) {
    if (piece.group("and") != null) {
      return ") (";
    }
    if (piece.group("bracket") != null) {
      return "$0$0";
    }
    // The grammar would match a parenthesis in a phrase with one of those that are added here.
    return piece.group().startsWith("\"")
        ? Matcher.quoteReplacement(BRACKET.matcher(piece.group()).replaceAll("\\\\$0"))
        : "$0";
  }
}
