package quillstone.api.query;

import java.util.List;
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

  /** White space that an analyzer may keep within a word, as where a line was broken. */
  String INNER_SPACE = "\\u00AD\\s++(?=\\p{L})|\\u202F(?<=\\w.)(?=\\w)";

  static Pattern pattern(String regex) {
    return Pattern.compile(regex, Pattern.UNICODE_CHARACTER_CLASS | Pattern.DOTALL);
  }

  /** Escapes every sign but these, unless it is escaped already. */
  static String escaped(String word, String operators) {
    return Grammar.SIGN
        .matcher(word)
        .replaceAll(sign -> operators.contains(sign.group()) ? "$1" : "\\\\$1");
  }

  static String unescaped(String word) {
    return word.indexOf('\\') < 0 ? word : Grammar.ESCAPED_SIGN.matcher(word).replaceAll("$1");
  }

  static boolean hasLetterOrDigit(String text) {
    return Grammar.LETTER_OR_DIGIT.matcher(text).find();
  }

  /**
   * Whether it is punctuation or symbols alone, like {@code §} or {@code ©}. An emoji is a word.
   */
  static boolean isSigns(String word, boolean inField) {
    return !word.equals("*")
        && !hasLetterOrDigit(word)
        && word.codePoints().noneMatch(Character::isEmojiPresentation)
        && word.indexOf(Grammar.AS_EMOJI) < 0
        && of(word, inField) instanceof Plain;
  }

  /** Spells {@code neglig!} as a prefix. */
  static String withAsterisks(String words) {
    return words.indexOf('!') < 0 ? words : Grammar.TRUNCATION.matcher(words).replaceAll("*");
  }

  /** The words between a phrase's quotes, where connectors are on. */
  static List<TypedWord> ofPhrase(String typed) {
    return Grammar.IN_PHRASE
        .matcher(withAsterisks(typed))
        .results()
        .map(word -> of(word.group(), /* inField= */ false))
        .toList();
  }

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

    private static final char AS_EMOJI = '\uFE0F';

    private static final Pattern LETTER_OR_DIGIT = pattern("[\\p{L}\\p{N}]");
    private static final Pattern SIGN = pattern("(?:\\\\(?=[^\\p{L}\\p{N}]))?([^\\p{L}\\p{N}])");
    private static final Pattern ESCAPED_SIGN = pattern("\\\\([^\\p{L}\\p{N}])");
    private static final Pattern IN_PHRASE = pattern("(?:" + INNER_SPACE + "|\\S)++");
    private static final Pattern TRUNCATION =
        pattern("(?<=[\\p{L}\\p{N}\\p{M}])[!*]" + SIGNS + "(?!\\S)");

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
            escaped(pattern, "*?"), inField || SURE_PATTERN.matcher(pattern).matches() ? "" : word);
      }
      Matcher prefix = PREFIX.matcher(word);
      if (prefix.matches() && !(inField && WILDCARD_VALUE.matcher(prefix.group(1)).matches())) {
        return new Prefix(prefix.group(1));
      }
      return inField && WILDCARD_VALUE.matcher(word).matches()
          ? new Wildcard(escaped(word, "*?"), "")
          : new Plain(word);
    }
  }
}
