package quillstone.api.query;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import quillstone.api.input.Options;
import quillstone.http.ApiException;
import quillstone.model.search.Query;

/**
 * {@code search_box}: what a person types or pastes, for the console and {@code quillstone search}.
 * It becomes a {@code query_string} in which all that is not clearly an operator is escaped, so
 * that no punctuation is an error.
 */
final class SearchBox {
  /** A sign that a sentence may have after a prefix, as in {@code e-mai*,}. */
  static final String AFTER_PREFIX = "[\\p{Po}\\p{Pe}\\p{Pf}~&&[^*\\\\]]";

  private static final String WORD_END = "(?![^\\s()\"|])";
  private static final String BOOST = "\\^[0-9]{1,6}+(?:\\.[0-9]++)?+" + WORD_END;

  /** With no field named, {@code 10^6} is a number. */
  private static final String WORD_BOOST = "(?<![0-9])" + BOOST;

  private static final String ESCAPE = "\\\\[^\\p{L}\\p{N}]";
  private static final String DATE_MATH = "(?<=[0-9Z])\\|\\|(?=[+/-])";

  /** A field's name before a value, which neither a URL nor a title with a colon has. */
  private static final String NAME = "[\\p{L}_][\\p{L}\\p{N}_.-]*+:(?=[^\\s/)|])";

  /** An escaped quote ends one only if no other does. */
  private static final Pattern PHRASE =
      pattern("\"((?:[^\"\\\\]|\\\\.)*+|[^\"]*+)\"(~[0-9]{1,9}+(?:\\.[0-9]++)?+)?");

  private static final Pattern FIELD = pattern(NAME);
  private static final Pattern IDLE = pattern("\\s++|\\++|AND" + WORD_END);
  private static final Pattern OR = pattern("\\|++|OR" + WORD_END);

  /** The hyphen of {@code 1(a)-(j)} starts no word, and so excludes nothing. */
  private static final Pattern NOT =
      pattern("NOT" + WORD_END + "|(?<![^\\s(|+])-(?=[^\\s)|-])|(?<![^\\s(])!(?=" + NAME + ")");

  private static final Pattern BANG = pattern("(?<![^\\s(])!(?=[\\p{L}\\p{N}(\"])");
  private static final Pattern OPEN = pattern("\\(");
  private static final Pattern CLOSE = pattern("\\)");
  private static final Pattern BRACKETED = pattern("[\\[{][^\\]}]*+[\\]}]");
  private static final Pattern TO = pattern("(?i)[ \\[{]to[ \\]}]");
  private static final Pattern RANGE =
      pattern(". *+%1$s ++TO ++%1$s *+.".formatted("(?:\"(?:\\\\\"|[^\"])++\"|[^ \\]}]++)"));
  private static final Pattern BOOSTED = pattern(BOOST);

  /** A quote starts one only where it has no partner. */
  private static final Pattern WORD =
      pattern("\"|(?:%s|(?!%s)[^\\s()\"|])++".formatted(ESCAPE, WORD_BOOST));

  /** The same, in a named field. */
  private static final Pattern VALUE =
      pattern("\"|(?:%s|%s|(?!%s)[^\\s()\"|])++".formatted(ESCAPE, DATE_MATH, BOOST));

  private static final Pattern SPELLED = pattern("(?:AND|OR|NOT)(?![^:~])");
  private static final Pattern SPACE = pattern("\\s");
  private static final Pattern SIGNS_ONLY = pattern("[^\\p{L}\\p{N}]*+");
  private static final Pattern SIGN = pattern("(?:\\\\(?=[^\\p{L}\\p{N}]))?([^\\p{L}\\p{N}])");
  private static final Pattern FUZZY = pattern("\\p{L}++~\\d?");
  private static final Pattern FUZZY_VALUE = pattern("[^~]*+(?<=[\\p{L}\\p{N}])~[0-9.]*+");
  private static final Pattern WILDCARD = pattern("\\p{L}++(?:[*?]++\\p{L}++){1,64}+\\*?");
  private static final Pattern PREFIX =
      pattern("(?=.*[\\p{L}\\p{N}])(.*[^*\\\\])\\*" + AFTER_PREFIX + "*+");

  private final String text;

  /** No range starts after this, which saves looking for its end at every bracket. */
  private final int lastRangeEnd;

  private boolean namesField;
  private int at;
  private MatchResult taken;

  private SearchBox(String text) {
    this.text = text;
    lastRangeEnd = Math.max(text.lastIndexOf(']'), text.lastIndexOf('}'));
    taken = FIELD.matcher(text);
  }

  private static Pattern pattern(String regex) {
    return Pattern.compile(regex, Pattern.UNICODE_CHARACTER_CLASS | Pattern.DOTALL);
  }

  static Query fromClause(Context context, Options options) {
    String typed = QueryLimits.checkedText(options.required("query"), "(");
    var box = new SearchBox(CurlyQuotes.straighten(typed));
    String text = box.queryString();
    var clause =
        JsonNodeFactory.instance
            .objectNode()
            .put("type", box.namesField ? "best_fields" : "most_fields")
            .put("default_operator", "and")
            .put("words_in_any_field", true);
    clause.putArray("fields").add("*");
    return QueryString.fromText(context, Options.of("search_box", clause), text, /* typed= */ true);
  }

  private String queryString() {
    String read = clauses(/* nested= */ false, /* inField= */ false);
    if (namesField) {
      // A field gives more signs a meaning, also before it.
      at = 0;
      read = clauses(/* nested= */ false, /* inField= */ false);
    }
    return read.isEmpty() && !namesField ? unspelled(escaped(text.strip(), "")) : read;
  }

  /** Reads up to the closing parenthesis or the end. An operator with no operand is left out. */
  private String clauses(boolean nested, boolean inField) {
    var out = new StringBuilder();
    boolean or = false;
    boolean not = false;
    while (at < text.length()) {
      if (take(CLOSE)) {
        if (nested) {
          break;
        }
      } else if (take(OR)) {
        or = true;
      } else if (take(NOT) || (namesField && take(BANG))) {
        not = !not;
      } else if (!take(IDLE) && !take(BOOSTED)) {
        String field = take(FIELD) ? taken.group() : "";
        namesField |= !field.isEmpty();
        String operand = operand(inField || !field.isEmpty());
        if (!operand.isEmpty()) {
          out.append(out.isEmpty() ? "" : or ? " OR " : " ").append(not ? "-" : "");
          out.append(unspelled(field)).append(operand).append(take(BOOSTED) ? taken.group() : "");
        }
        or = false;
        not = false;
      }
    }
    return out.toString();
  }

  private String operand(boolean inField) {
    if (take(OPEN)) {
      String inner = clauses(/* nested= */ true, inField);
      return inner.isEmpty() ? "" : "(" + inner + ")";
    }
    if (take(PHRASE)) {
      String words = taken.group(1);
      String slop = taken.group(2) == null ? "" : taken.group(2);
      // What stands between two pasted quotations is left out, as a word of signs is.
      return !inField && SIGNS_ONLY.matcher(words).matches()
          ? escaped(words, "")
          : "\"" + escaped(words, " ") + "\"" + slop;
    }
    if (inField && at < lastRangeEnd && take(BRACKETED)) {
      return rangeOrPhrase(SPACE.matcher(taken.group()).replaceAll(" "));
    }
    return take(inField ? VALUE : WORD) ? unspelled(word(taken.group(), inField)) : "";
  }

  private static String rangeOrPhrase(String bracketed) {
    if (RANGE.matcher(bracketed).matches()) {
      return bracketed;
    }
    if (TO.matcher(bracketed).find()) {
      throw ApiException.badRequest(
          "cannot read " + bracketed + ": write a range as [a TO b], or put the text in quotes");
    }
    return "\"" + escaped(bracketed, " ") + "\"";
  }

  private String word(String word, boolean inField) {
    if (inField) {
      return escaped(word, FUZZY_VALUE.matcher(word).matches() ? "*?~" : "*?");
    }
    if (word.equals("*")) {
      return "*:*";
    }
    if (FUZZY.matcher(word).matches() || (namesField && WILDCARD.matcher(word).matches())) {
      return word;
    }
    Matcher prefix = PREFIX.matcher(word);
    return prefix.matches() ? escaped(prefix.group(1), "") + "*" : escaped(word, "");
  }

  /** Escapes a word or a field's name such as {@code OR}. */
  private static String unspelled(String word) {
    return SPELLED.matcher(word).lookingAt() ? "\\" + word : word;
  }

  /** Escapes every sign but these, unless it is escaped already. */
  private static String escaped(String word, String operators) {
    return SIGN.matcher(word)
        .replaceAll(sign -> operators.contains(sign.group()) ? "$1" : "\\\\$1");
  }

  private boolean take(Pattern pattern) {
    Matcher matcher = pattern.matcher(text).region(at, text.length()).useTransparentBounds(true);
    if (!matcher.lookingAt()) {
      return false;
    }
    taken = matcher;
    at = matcher.end();
    return true;
  }
}
