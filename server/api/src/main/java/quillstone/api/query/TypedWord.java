package quillstone.api.query;

import static quillstone.api.query.SearchBox.pattern;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import quillstone.http.ApiException;

/**
 * One word of a search box, and the operator in it. The box and its connectors both read their
 * words here, so that neither knows an operator which the other would take for punctuation.
 */
sealed interface TypedWord {
  /** Each of its signs is text. */
  record Plain(String text) implements TypedWord {}

  record Prefix(String start) implements TypedWord {}

  /**
   * A word or its near spellings.
   *
   * @param number what follows the tilde, if anything
   */
  record Fuzzy(String word, String number) implements TypedWord {}

  /**
   * A word with other wildcards than a star at its end.
   *
   * @param pattern has a backslash before each sign that is text
   * @param orText what it stands for too, since it may have been pasted, or else empty
   */
  record Wildcard(String pattern, String orText) implements TypedWord {}

  /** A sign that a sentence may have after a word's operator, as in {@code e-mai*,}. */
  String AFTER_OPERATOR = "[\\p{Po}\\p{Pe}\\p{Pf}~&&[^*\\\\]]";

  /** After a field's name, every star and question mark is a wildcard. */
  static TypedWord of(String word, boolean inField) {
    return word.indexOf('*') < 0 && word.indexOf('?') < 0 && word.indexOf('~') < 0
        ? new Plain(word)
        : Grammar.read(word, inField);
  }

  /** Tells an operator from the punctuation of pasted text. */
  final class Grammar {
    private static final String SIGNS = AFTER_OPERATOR + "*+";
    private static final String HAS_WORD = "(?=[^~]*?[\\p{L}\\p{N}])";

    /** Between two numbers, a tilde marks a range. */
    private static final Pattern FUZZY =
        pattern(
            "(?=.{2,64}$)(?!\\P{L}*~\\d)"
                + HAS_WORD
                + "([^~]++)(?<!\\\\)~(0\\.[0-9]++|[0-9]?)"
                + SIGNS);

    private static final Pattern FUZZY_VALUE =
        pattern(HAS_WORD + "([^~]++)(?<!\\\\)~([0-9]++(?:\\.[0-9]++)?+|)" + SIGNS);

    /** A star before letters, or a wildcard between them. Before a number, a star marks a page. */
    private static final Pattern WILDCARD =
        pattern(
            "(?=.{3,64}$)(?!.*(?:://|[=\\\\]))(?=\\*\\p{L}\\W?\\p{L}|\\*['’]\\p{L}{2}|.*\\w[*?]++\\w)(.*\\w\\*?)"
                + SIGNS);

    private static final Pattern WILDCARD_VALUE = pattern("(?:[^*?\\\\]|\\\\.)*+[*?].*");

    /** Unlike {@code M*A*S*H} and {@code 2*3}, it is unlikely to have been pasted. */
    private static final Pattern SURE_PATTERN =
        pattern("(?!\\*)(?:[\\p{Ll}\\p{Lo}\\p{M}*?]|[-.'’])++");

    private static final Pattern PREFIX = pattern("(?=.*[\\p{L}\\p{N}])(.*[^*\\\\])\\*" + SIGNS);

    private Grammar() {}

    private static TypedWord read(String word, boolean inField) {
      Matcher fuzzy = (inField ? FUZZY_VALUE : FUZZY).matcher(word);
      if (fuzzy.matches()) {
        if (!(read(fuzzy.group(1), inField) instanceof Plain)) {
          throw ApiException.badRequest(
              "[%s] may have a wildcard or a tilde, but not both: or put the text in quotes"
                  .formatted(word));
        }
        return new Fuzzy(fuzzy.group(1), fuzzy.group(2));
      }
      Matcher wildcard = WILDCARD.matcher(word);
      if (wildcard.matches()) {
        String pattern = wildcard.group(1);
        return new Wildcard(
            SearchBox.escaped(pattern, "*?"),
            inField || SURE_PATTERN.matcher(pattern).matches() ? "" : word);
      }
      Matcher prefix = PREFIX.matcher(word);
      if (prefix.matches() && !(inField && WILDCARD_VALUE.matcher(prefix.group(1)).matches())) {
        return new Prefix(prefix.group(1));
      }
      return inField && WILDCARD_VALUE.matcher(word).matches()
          ? new Wildcard(SearchBox.escaped(word, "*?"), "")
          : new Plain(word);
    }
  }
}
