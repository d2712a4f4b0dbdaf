package quillstone.api.query;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.api.input.Options;
import quillstone.http.ApiException;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Query;

/**
 * {@code search_box}: what a person types or pastes, for the console and {@code quillstone search}.
 * It becomes a {@code query_string} in which all that is not clearly an operator is escaped, so
 * that no punctuation is an error.
 *
 * <p>A name before a colon that is no field may be a slip, as in {@code kidn:news}, or part of a
 * title. It is searched as text, and refused if no document has that text. Where a hit need not
 * have it, finding something would prove nothing, so there it is refused at once.
 */
final class SearchBox {
  static final String WORD_END = "(?![^\\s()\"|])";
  private static final String BOOST = "\\^[0-9]{1,6}+(?:\\.[0-9]++)?+" + WORD_END;

  /** With no field named, {@code 10^6} is a number. */
  private static final String WORD_BOOST = "(?<![0-9])" + BOOST;

  private static final String ESCAPE = "\\\\[^\\p{L}\\p{N}]";
  private static final String DATE_MATH = "(?<=[0-9Z])\\|\\|(?=[+/-])";

  /** A field's name before a value, which neither a URL nor a title with a colon has. */
  static final String NAME = "[\\p{L}_][\\p{L}\\p{N}_.-]*+:(?=[^\\s/)|])";

  /** An escaped quote ends one only if no other does. */
  static final Pattern PHRASE =
      pattern("\"((?:[^\"\\\\]|\\\\.)*+|[^\"]*+)\"(~[0-9]{1,9}+(?:\\.[0-9]++)?+)?");

  private static final Pattern FIELD = pattern(NAME);

  /** What may be a field's name if the mapping says so, with whatever signs. */
  private static final Pattern ANY_NAME =
      pattern("((?:\\\\.|[^\\s():\"|\\\\])++):(?=[^\\s)|])(?!//)");

  private static final Pattern REGEXP = pattern("/(?:\\\\.|[^/\\s\\\\])*+/" + WORD_END);
  private static final Pattern IDLE = pattern("\\s++|\\++|AND" + WORD_END);
  static final Pattern OR = pattern("\\|++|OR" + WORD_END);

  /** The hyphen of {@code 1(a)-(j)} starts no word, and so excludes nothing. */
  private static final Pattern NOT =
      pattern("NOT" + WORD_END + "|(?<![^\\s(|+])-(?=[^\\s)|-])|(?<![^\\s(])!(?=" + NAME + ")");

  private static final Pattern BANG = pattern("(?<![^\\s(])!(?=[\\p{L}\\p{N}(\"])");
  private static final Pattern BUT_NOT = pattern("(?<!\\S)%(?=\\s)");
  static final Pattern OPEN = pattern("\\(");
  static final Pattern CLOSE = pattern("\\)");
  private static final Pattern BRACKETED = pattern("[\\[{][^\\]}]*+[\\]}]");
  private static final Pattern TO = pattern("(?i)[ \\[{]to[ \\]}]");
  private static final Pattern RANGE =
      pattern(". *+%1$s ++TO ++%1$s *+.".formatted("(?:\"(?:\\\\\"|[^\"])++\"|[^ \\]}]++)"));
  private static final Pattern BOOSTED = pattern(BOOST);

  /** White space that an analyzer may keep within a word, as where a line was broken. */
  static final String INNER_SPACE = "\\u00AD\\s++(?=\\p{L})|\\u202F(?<=\\w.)(?=\\w)";

  /** Hebrew writes its abbreviations with a quote, which is part of the word. */
  private static final Pattern INNER_QUOTE = pattern("[\"“”](?<=\\p{IsHebrew}.)(?=\\p{IsHebrew})");

  /** A quote starts one only where it has no partner. */
  static final Pattern WORD =
      pattern("\"|(?:%s|(?!%s)[^\\s()\"|])++".formatted(ESCAPE + "|" + INNER_SPACE, WORD_BOOST));

  /** The same, in a named field. */
  private static final Pattern VALUE =
      pattern(
          "\"|(?:%s|%s|(?!%s)[^\\s()\"|])++"
              .formatted(ESCAPE + "|" + INNER_SPACE, DATE_MATH, BOOST));

  private static final Pattern SPELLED = pattern("(?:AND|OR|NOT)(?![^:~])");
  private static final Pattern SPACE = pattern("\\s");
  private static final Pattern SIGNS_ONLY = pattern("[^\\p{L}\\p{N}]*+");
  private static final Pattern SIGN = pattern("(?:\\\\(?=[^\\p{L}\\p{N}]))?([^\\p{L}\\p{N}])");
  private static final Pattern ESCAPED_SIGN = pattern("\\\\([^\\p{L}\\p{N}])");
  private static final Pattern WORD_AHEAD = pattern("(?=\\p{L})");
  private static final Pattern TEXT_AHEAD = pattern("(?=[\\p{N}\"'‘])");

  private static final String TITLE = "title";

  /** Above any score that words get. */
  private static final float ID_BOOST = 1000;

  private final Mapping mapping;
  private final FieldExpansion expansion;

  /** What is a field in any index of the request is one in all of them. */
  private final Mapping searched;

  private final String text;

  /** No range starts after this, which saves looking for its end at every bracket. */
  private final int lastRangeEnd;

  /** Null unless connectors were asked for. */
  private final @Nullable ConnectorReader connectors;

  /** The query string has each as its number between slashes, which typed text cannot give. */
  private final List<ConnectorChain> chains = new ArrayList<>();

  private boolean namesField;

  /** The first name that is no field, and was taken as text. */
  private @Nullable String strangeName;

  /** Whether a hit may lack the text of such a name. */
  private boolean strangeIsOptional;

  private int negations;
  private int at;
  private MatchResult taken;

  private SearchBox(Context context, Mapping searched, String text, boolean hasConnectors) {
    connectors = hasConnectors ? new ConnectorReader(text) : null;
    this.mapping = context.mapping();
    this.expansion = context.expansion();
    this.searched = searched;
    this.text = text;
    lastRangeEnd = Math.max(text.lastIndexOf(']'), text.lastIndexOf('}'));
    taken = FIELD.matcher(text);
  }

  static Pattern pattern(String regex) {
    return Pattern.compile(regex, Pattern.UNICODE_CHARACTER_CLASS | Pattern.DOTALL);
  }

  /**
   * Tells {@code ifNoMatch} what the user is to hear in place of an empty result.
   *
   * @param endClause gets the query of the words, without the id that no field bears on
   */
  static Query fromClause(
      Context context,
      Mapping searched,
      Options options,
      Consumer<ApiException> ifNoMatch,
      UnaryOperator<Query> endClause) {
    String typed = QueryLimits.checkedText(options.required("query"), "(");
    // Connectors give lawyers /5, /s and neglig!. They are off by default so that "Yahoo!" and
    // "+1 555" stay text: turn them on for legal research (journal/proximity.md).
    var box =
        new SearchBox(
            context,
            searched,
            CurlyQuotes.straighten(INNER_QUOTE.matcher(typed).replaceAll("\\\\$0")),
            options.flag("connectors", false));
    String text = box.queryString();
    if (box.strangeName != null) {
      var refusal =
          new ApiException(
              400,
              "query_shard_exception",
              "the mapping has no field [%s]: correct the name, or put the text in quotes"
                  .formatted(box.strangeName));
      if (box.strangeIsOptional) {
        throw refusal;
      }
      ifNoMatch.accept(refusal);
    }
    var clause =
        JsonNodeFactory.instance
            .objectNode()
            .put("type", box.namesField ? "best_fields" : "most_fields")
            .put("default_operator", "and")
            .put("words_in_any_field", true);
    context.defaultFields().forEach(clause.putArray("fields")::add);
    return orId(
        endClause.apply(
            QueryString.fromText(context, Options.of("search_box", clause), text, box.chains)),
        typed.strip());
  }

  /** Puts first the document whose id is the whole text, with or without quotes. */
  private static Query orId(Query words, String typed) {
    boolean quoted = typed.length() > 2 && typed.startsWith("\"") && typed.endsWith("\"");
    Query id =
        ValueQueries.ids(
            quoted ? List.of(typed, typed.substring(1, typed.length() - 1)) : List.of(typed));
    return id.equals(Queries.NONE) || typed.equals("*")
        ? words
        : Queries.joined(List.of(words, Queries.boosted(id, ID_BOOST)), false);
  }

  private String queryString() {
    String read = clauses(/* nested= */ false, /* inField= */ false);
    if (namesField) {
      // A field gives more signs a meaning, also before it.
      at = 0;
      if (connectors != null) {
        connectors.rewind();
      }
      read = clauses(/* nested= */ false, /* inField= */ false);
    }
    return read.isEmpty() && !namesField ? unspelled(escaped(text.strip(), "")) : read;
  }

  /**
   * Reads up to the closing parenthesis or the end. An {@code OR} or {@code NOT} that lacks an
   * operand is a word, as in {@code Portland, OR}.
   */
  private String clauses(boolean nested, boolean inField) {
    var out = new StringBuilder();
    boolean or = false;
    boolean not = false;
    var waiting = new StringBuilder();
    while (at < text.length()) {
      if (take(CLOSE)) {
        if (nested) {
          break;
        }
      } else if (take(OR)) {
        or = !out.isEmpty();
        (or ? waiting : out).append(asWord(taken.group()));
      } else if (take(NOT) || (namesField && take(BANG)) || (connectors != null && take(BUT_NOT))) {
        not = !not;
        waiting.append(asWord(taken.group()));
      } else if (connectors != null && take(ConnectorReader.CONNECTOR)) {
        throw ConnectorReader.unjoined(taken.group());
      } else if (!take(IDLE) && !take(BOOSTED)) {
        String mapped = mappedName();
        String field = mapped.isEmpty() && take(FIELD) ? taken.group() : mapped;
        negations += not ? 1 : 0;
        String operand = field.equals(mapped) ? "" : textWithColon(field);
        if (operand.isEmpty()) {
          namesField |= !field.isEmpty();
          operand = chain(field, inField);
          operand = operand.isEmpty() ? operand(inField || !field.isEmpty()) : operand;
        } else {
          field = "";
        }
        negations -= not ? 1 : 0;
        if (!operand.isEmpty()) {
          strangeIsOptional |= or && !out.isEmpty();
          out.append(out.isEmpty() ? "" : or ? " OR " : " ").append(not ? "-" : "");
          out.append(unspelled(field)).append(operand).append(take(BOOSTED) ? taken.group() : "");
        } else {
          out.append(waiting);
        }
        or = false;
        not = false;
        waiting.setLength(0);
      }
    }
    return out.append(waiting).toString();
  }

  /** Takes the name or pattern of some field with its colon, as a query string spells it. */
  private String mappedName() {
    int start = at;
    if (!take(ANY_NAME)) {
      return "";
    }
    String name = unescaped(taken.group(1));
    if (isMapped(name)) {
      if (take(REGEXP)) {
        throw ApiException.badRequest(
            "a search box takes no regular expression: put the value %s in quotes"
                .formatted(taken.group()));
      }
      return escaped(name, "") + ":";
    }
    at = start;
    // It stays text, as 46App.:1247 must, but may as well be a slip.
    if (!take(FIELD) && name.codePoints().anyMatch(Character::isLetter)) {
      expansion.dropped().missing(name);
    }
    at = start;
    return "";
  }

  private boolean isMapped(String name) {
    if (name.contains("*")) {
      return name.codePoints().anyMatch(Character::isLetter) && !expansion.fitting(name).isEmpty();
    }
    return Stream.of(mapping, searched)
        .flatMap(
            each ->
                Stream.concat(
                    each.declared().stream().map(Mapping.Field::name),
                    each.rules().aliases().keySet().stream()))
        .anyMatch(known -> (known + ".").startsWith(name + "."));
  }

  /** Nothing for an operator that is a sign. */
  private static String asWord(String operator) {
    return SPELLED.matcher(operator).matches() ? " " + unspelled(operator) : "";
  }

  /**
   * The name and what follows it as a phrase, or nothing if it must be taken as a field. A colon
   * between letters is indexed as part of their word. Before a number or a quote it is not, and
   * {@code year:1983} would find any "year 1983", so that is looked for only in the title.
   */
  private String textWithColon(String nameAndColon) {
    String name = nameAndColon.substring(0, nameAndColon.length() - 1);
    if (name.startsWith("_")) {
      return "";
    }
    boolean oneWord = take(WORD_AHEAD);
    Mapping.Field title = mapping.field(TITLE);
    boolean inTitle = title != null && title.type() == Mapping.Type.TEXT && take(TEXT_AHEAD);
    if (!(oneWord || inTitle) || !(take(PHRASE) || take(WORD))) {
      return "";
    }
    expansion.dropped().missing(name);
    if (strangeName == null && !mapping.ignores(name)) {
      strangeName = name;
    }
    strangeIsOptional |= negations > 0;
    return (oneWord ? "" : TITLE + ":") + phrase(nameAndColon + taken.group());
  }

  /** Takes what connectors join from here on, or else nothing. A name governs one operand. */
  private String chain(String nameAndColon, boolean inField) {
    if (connectors == null) {
      return "";
    }
    Mapping.Field named = mapping.field(unescaped(nameAndColon.replace(":", "")));
    ConnectorChain chain =
        nameAndColon.isEmpty()
            ? connectors.chainAt(at, inField)
            : named != null && named.type() == Mapping.Type.TEXT ? connectors.phraseAt(at) : null;
    if (chain == null) {
      return "";
    }
    at = connectors.end();
    chains.add(chain);
    return "/" + (chains.size() - 1) + "/";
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
          : phrase(words) + slop;
    }
    if (inField && at < lastRangeEnd && take(BRACKETED)) {
      return rangeOrPhrase(SPACE.matcher(taken.group()).replaceAll(" "));
    }
    if (!take(inField ? VALUE : WORD)) {
      return "";
    }
    boolean truncated = connectors != null && taken.group().contains("!");
    return unspelled(
        word(truncated ? ConnectorReader.withAsterisks(taken.group()) : taken.group(), inField));
  }

  private static String rangeOrPhrase(String bracketed) {
    if (RANGE.matcher(bracketed).matches()) {
      return bracketed;
    }
    if (TO.matcher(bracketed).find()) {
      throw ApiException.badRequest(
          "cannot read " + bracketed + ": write a range as [a TO b], or put the text in quotes");
    }
    return phrase(bracketed);
  }

  private static String phrase(String words) {
    return "\"" + escaped(words, " ") + "\"";
  }

  private static String word(String word, boolean inField) {
    if (!inField && word.equals("*")) {
      return "*:*";
    }
    TypedWord read = TypedWord.of(word, inField);
    if (inField && !(read instanceof TypedWord.Fuzzy)) {
      // A keyword may end in the signs of a sentence, so each field reads those for itself.
      return escaped(word, "*?");
    }
    return switch (read) {
      case TypedWord.Plain(String text) -> escaped(text, "");
      case TypedWord.Prefix(String start) -> escaped(start, "") + "*";
      case TypedWord.Fuzzy(String near, String number) -> escaped(near, "") + "~" + number;
      // The text of one that starts with a star may be a stop word, which the query string sees to.
      case TypedWord.Wildcard(String pattern, String orText) ->
          orText.isEmpty() || pattern.startsWith("*")
              ? pattern
              : "(" + unspelled(pattern) + " OR " + phrase(orText) + ")";
    };
  }

  /** Escapes a word or a field's name such as {@code OR}. */
  private static String unspelled(String word) {
    return SPELLED.matcher(word).lookingAt() ? "\\" + word : word;
  }

  /** Escapes every sign but these, unless it is escaped already. */
  static String escaped(String word, String operators) {
    return SIGN.matcher(word)
        .replaceAll(sign -> operators.contains(sign.group()) ? "$1" : "\\\\$1");
  }

  static String unescaped(String word) {
    return ESCAPED_SIGN.matcher(word).replaceAll("$1");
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
