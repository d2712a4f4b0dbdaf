package quillstone.api.query;

import static quillstone.api.query.BoxTree.Phrase.NO_SLOP;
import static quillstone.api.query.TypedWord.pattern;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import quillstone.api.query.BoxToken.Kind;
import quillstone.http.ApiException;

/**
 * Cuts the text of a search box into tokens, in one pass. Whatever is not clearly an operator is
 * part of a word, so no punctuation is an error. Only spaces, and a plus sign before what is
 * required anyway, give no token.
 */
final class BoxTokenizer {
  private static final String END = "(?![^\\s()\"|])";
  private static final String SPELLED = "(?:AND|OR|NOT)" + END;

  /** What looks like a name even if no mapping has it. An abbreviation or a URL does not. */
  private static final String LIKELY = "[\\p{L}_][\\p{L}\\p{N}_.-]*+(?<!\\.):(?=[^\\s/)|])";

  private static final Pattern LIKELY_NAME = pattern(LIKELY);
  private static final Pattern ANY_NAME =
      pattern("((?:\\\\.|[^\\s():\"|\\\\])++):(?=[^\\s)|])(?!//)");

  /** A name that is not joined to its value as it should be, or else prose. */
  private static final Pattern LOOSE_NAME =
      pattern("([\\p{Pd}−!]*+)((?:\\\\.|[^\\s():：=!<>\"|\\\\])++)\\s*+(:|[：=<>]|!=)(?!//)\\s*+");

  private static final List<String> META_NAMES = List.of("_id", "_index", "_exists_");
  private static final Pattern VALUE = pattern("(?!%s|&&)[^)|]".formatted(SPELLED));
  private static final Pattern DASHES = pattern("[\\p{Pd}−!]++");

  /** The colons of {@code 2020-01-01T10:00} and {@code App.:1247} are no slips. */
  private static final Pattern TIME_OR_CITATION = pattern("[^\\s:]++(?<=[0-9]T[0-9]{2}|\\.):[0-9]");

  private static final Pattern BOOST = pattern("\\^[0-9]{1,6}+(?:\\.[0-9]++)?+" + END);
  private static final Pattern NUMBER = pattern("[0-9]++(?:[.,][0-9]++)*+");

  /** An escaped quote ends one only if no other does. */
  private static final Pattern PHRASE =
      pattern("\"((?:[^\"\\\\]|\\\\.)*+|[^\"]*+)\"(?:~([0-9]{1,9}+)(?:\\.[0-9]++)?+)?");

  /** Hebrew writes its abbreviations with a quote, which is part of the word. */
  private static final Pattern INNER_QUOTE = pattern("[\"“”](?<=\\p{IsHebrew}.)(?=\\p{IsHebrew})");

  /** Where a word goes on past a sign or a space that would otherwise end it. */
  private static final Pattern WITHIN_WORD =
      pattern("\\\\[^\\p{L}\\p{N}]|" + TypedWord.INNER_SPACE);

  private static final String IN_PARENTHESES = "\\([\\p{L}\\p{N}][\\p{L}\\p{N}\\p{M}.,'’-]*+\\)";

  /** As in {@code 12(b)(6)}. What follows a word's operator is a group. */
  private static final Pattern SUBSECTION = pattern("(?<![*?~!:])" + IN_PARENTHESES);

  /** {@code (b)(6)}, {@code (a)-(j)} and {@code (re)insure} are words, but {@code (b)} a group. */
  private static final Pattern LEADING_SUBSECTION =
      pattern("%1$s(?!%2$s)(?=[-–]?%1$s|[\\p{L}\\p{N}])".formatted(IN_PARENTHESES, SPELLED));

  private static final Pattern SPELLED_OPERATOR = pattern(SPELLED);
  private static final Pattern SPACES = pattern("\\s++");
  private static final Pattern DATE_MATH = pattern("(?<=[0-9Z])\\|\\|(?=[+/-])");
  private static final Pattern BEFORE_NUMBER = pattern(" (?=\\p{N})");
  private static final Pattern REGEXP = pattern("/(?:\\\\.|[^/\\s\\\\])*+/" + END);

  /** The brackets of {@code [T]he} are part of a word. */
  private static final Pattern BRACKETS =
      pattern("(?!.[^\\s()\"|\\]}]*+[\\]}][^\\s()\"|^])[\\[{][^\\]}]*+[\\]}]");

  private record Operator(Kind kind, Pattern spelling) {}

  private static final List<Operator> OF_CONNECTORS =
      List.of(
          new Operator(Kind.BUT_NOT, pattern("(?<!\\S)%(?=\\s)")),
          new Operator(
              Kind.CONNECTOR,
              pattern("(?<![^\\s()\"])(?:[wW]?/|\\+|(?i:pre)/)(?:[0-9]{1,6}+|[spSP])" + END)));

  private static final List<Operator> OPERATORS =
      List.of(
          new Operator(Kind.CLOSE, pattern("\\)")),
          new Operator(Kind.AND, pattern("(?:AND|&&)" + END)),
          new Operator(Kind.OR, pattern("\\|++|OR" + END)),
          new Operator(Kind.NOT, pattern("NOT" + END)),
          // The hyphen of "Star Wars"-style starts no word, and so excludes nothing.
          new Operator(
              Kind.MINUS, pattern("(?<![^\\s(|+])-(?=[^\\s)|-])|(?<![^\\s(])!(?=" + LIKELY + ")")),
          new Operator(Kind.BOOST, BOOST));

  /** A minus in a text that names a field, and otherwise a sign. */
  private static final Pattern BANG = pattern("(?<![^\\s(])!(?=[\\p{L}\\p{N}(\"])");

  /** How an operand is read. */
  private enum Scope {
    ANY_FIELD,
    TEXT_FIELD,
    OTHER_FIELD
  }

  private final String text;
  private final BoxNames names;
  private final boolean hasConnectors;
  private final boolean bangExcludes;
  private final Matcher matcher;

  /** No range starts after this, which saves looking for its end at every bracket. */
  private final int lastRangeEnd;

  private final List<BoxToken> tokens = new ArrayList<>();

  /** One for each open parenthesis, and one for what is outside them all. */
  private final Deque<Scope> scopes = new ArrayDeque<>(List.of(Scope.ANY_FIELD));

  /** How many of the open parentheses are excluded, or within such. */
  private int excludedDepth;

  private int at;
  private boolean touches;

  private BoxTokenizer(String text, BoxNames names, boolean hasConnectors, boolean bangExcludes) {
    this.text = text;
    this.names = names;
    this.hasConnectors = hasConnectors;
    this.bangExcludes = bangExcludes;
    matcher = SPACES.matcher(text).useTransparentBounds(true);
    lastRangeEnd = Math.max(text.lastIndexOf(']'), text.lastIndexOf('}'));
  }

  /** The last of them is an {@link Kind#END}. */
  static List<BoxToken> tokens(String typed, BoxNames names, boolean hasConnectors) {
    String text = CurlyQuotes.straighten(INNER_QUOTE.matcher(typed).replaceAll("\\\\$0"));
    List<BoxToken> tokens = new BoxTokenizer(text, names, hasConnectors, false).read();
    return namesField(tokens) && BANG.matcher(text).find()
        ? new BoxTokenizer(text, names, hasConnectors, true).read()
        : tokens;
  }

  static boolean namesField(List<BoxToken> tokens) {
    return tokens.stream().anyMatch(token -> token.kind() == Kind.NAME);
  }

  private List<BoxToken> read() {
    while (at < text.length()) {
      if (take(SPACES)) {
        touches = false;
      } else if ((hasConnectors && operator(OF_CONNECTORS)) || operator(OPERATORS)) {
        if (tokens.getLast().kind() == Kind.CLOSE && scopes.size() > 1) {
          scopes.pop();
          excludedDepth = Math.max(0, excludedDepth - 1);
        }
      } else if (bangExcludes && take(BANG)) {
        add(Kind.MINUS, matcher.group());
      } else if (text.charAt(at) == '+') {
        at++;
        touches = false;
      } else {
        operand(name());
      }
    }
    add(Kind.END, "");
    return tokens;
  }

  private boolean operator(List<Operator> operators) {
    for (Operator each : operators) {
      if (take(each.spelling())) {
        if (each.kind() == Kind.MINUS && mayBeSignOfNumber()) {
          names.reportDoubt(
              "has a [minus] that may be a number's sign: put the number in quotes, or write NOT");
        }
        add(each.kind(), matcher.group());
        return true;
      }
    }
    return false;
  }

  /** Of the minus that was just taken. {@code n:(-5 OR -10)} matches everything. */
  private boolean mayBeSignOfNumber() {
    return scopes.element() == Scope.OTHER_FIELD
        && Character.isDigit(text.charAt(at))
        && (follows(Kind.OPEN) || follows(Kind.OR));
  }

  /** Takes the name that stands here, if any, and tells how the next operand is read. */
  private Scope name() {
    Scope around = scopes.element();
    Scope loose = isMappedName(at) ? null : looseName(around);
    if (loose != null || !isAt(ANY_NAME)) {
      return loose == null ? around : loose;
    }
    String name = TypedWord.unescaped(matcher.group(1));
    int end = matcher.end();
    boolean isMapped = names.isMapped(name);
    if (!isMapped && !isAt(LIKELY_NAME)) {
      if (name.codePoints().anyMatch(Character::isLetter) && !isAt(TIME_OR_CITATION)) {
        names.reportMissing(name);
      }
      return around;
    }
    at = end;
    if (!isMapped && !name.startsWith("_") && mayBeText(text.codePointAt(at))) {
      add(Kind.STRANGE_NAME, name);
      return Scope.ANY_FIELD;
    }
    return field(name);
  }

  /**
   * No prose has a negation before a field's name and a colon, so {@code -held: true} excludes.
   * Null unless a loose name stands here that is known, or may be a slip in an exclusion.
   */
  private @Nullable Scope looseName(Scope around) {
    if (!isAt(LOOSE_NAME)) {
      return null;
    }
    boolean dashed = !matcher.group(1).isEmpty();
    String name = TypedWord.unescaped(matcher.group(2));
    boolean hasColon = matcher.group(3).equals(":");
    int start = at;
    int end = matcher.end();
    boolean isJoined = isAt(ANY_NAME);
    boolean isKnown = names.isMapped(name) || (!isJoined && META_NAMES.contains(name));
    at = end;
    if (isKnown && hasColon && !dashed && followsNegation() && isAt(VALUE)) {
      return field(name);
    }
    at = start;
    boolean mayExclude = dashed || followsNegation() || excludedDepth > 0 || names.isInExclusion();
    if (!isKnown && (isJoined || !mayExclude || name.codePoints().noneMatch(Character::isLetter))) {
      return null;
    }
    names.reportDoubt(
        "has [%s] apart from its value: write %1$s:value with no space, or put the text in quotes"
            .formatted(name));
    return around;
  }

  private boolean followsNegation() {
    return follows(Kind.MINUS) || follows(Kind.NOT) || follows(Kind.BUT_NOT);
  }

  private Scope field(String name) {
    if (names.isMapped(name) && isAt(REGEXP)) {
      throw ApiException.badRequest(
          "a search box takes no regular expression: put the value %s in quotes"
              .formatted(matcher.group()));
    }
    if (follows(Kind.WORD) && DASHES.matcher(tokens.getLast().text()).matches()) {
      names.reportDoubt(
          "has a dash before [%s] that excludes nothing: write -%1$s:value with no space, or leave the dash out"
              .formatted(name));
    }
    add(Kind.NAME, name);
    return names.holdsText(name) ? Scope.TEXT_FIELD : Scope.OTHER_FIELD;
  }

  private boolean follows(Kind kind) {
    return !tokens.isEmpty() && tokens.getLast().kind() == kind;
  }

  /** Whether prose may have this right after a colon. */
  private boolean mayBeText(int next) {
    return Character.isLetter(next)
        || ((Character.isDigit(next) || "\"'‘".indexOf(next) >= 0) && names.hasTitle());
  }

  private void operand(Scope scope) {
    if (text.charAt(at) == '(' && !startsWord()) {
      at++;
      scopes.push(scope);
      excludedDepth += excludedDepth > 0 || followsNegation() ? 1 : 0;
      add(Kind.OPEN, "(");
    } else if (take(PHRASE)) {
      String slop = matcher.group(2);
      add(Kind.PHRASE, matcher.group(1), slop == null ? NO_SLOP : Integer.parseInt(slop));
    } else if (scope != Scope.ANY_FIELD && at < lastRangeEnd && take(BRACKETS)) {
      add(Kind.BRACKETS, SPACES.matcher(matcher.group()).replaceAll(" "));
    } else {
      int start = at;
      if (text.charAt(at) == '"') {
        at++;
      } else {
        takeWord(scope);
      }
      add(Kind.WORD, text.substring(start, at));
    }
  }

  /** Whether this parenthesis does. In {@code title:(united)body:(court)} it opens a group. */
  private boolean startsWord() {
    return isAt(LEADING_SUBSECTION) && !isMappedName(matcher.end());
  }

  private boolean isMappedName(int start) {
    Matcher name = ANY_NAME.matcher(text).region(start, text.length());
    return name.lookingAt() && names.isMapped(TypedWord.unescaped(name.group(1)));
  }

  /** It takes at least one character. */
  private void takeWord(Scope scope) {
    int start = at;
    while (at < text.length()) {
      char next = text.charAt(at);
      if (Character.isLetterOrDigit(next)) {
        at++;
      } else if (next == '(') {
        if (!take(at == start ? LEADING_SUBSECTION : SUBSECTION)
            || isAt(SPELLED_OPERATOR)
            || isMappedName(at)) {
          return;
        }
      } else if (!take(WITHIN_WORD) && !takeWithinValue(scope, start)) {
        if (at > start && endsWord(scope, start)) {
          return;
        }
        at++;
      }
    }
  }

  /** A keyword may be {@code § 1983}, with its space, but in {@code currency:€ bonds} it ends. */
  private boolean takeWithinValue(Scope scope, int start) {
    return (scope != Scope.ANY_FIELD && take(DATE_MATH))
        || (scope == Scope.OTHER_FIELD
            && isAt(BEFORE_NUMBER)
            && TypedWord.isSigns(text.substring(start, at), /* inField= */ true)
            && take(BEFORE_NUMBER));
  }

  private boolean endsWord(Scope scope, int start) {
    return ")\"|".indexOf(text.charAt(at)) >= 0
        || isAt(SPACES)
        || (isAt(BOOST) && !(scope == Scope.ANY_FIELD && isBaseOfPower(start)));
  }

  /** {@code 10^6} is a number, but neither {@code I-95^2} nor {@code § 1983^2} is. */
  private boolean isBaseOfPower(int start) {
    boolean followsSign =
        follows(Kind.WORD) && TypedWord.isSigns(tokens.getLast().text(), /* inField= */ false);
    return !followsSign && NUMBER.matcher(text).region(start, at).matches();
  }

  private void add(Kind kind, String typed) {
    add(kind, typed, NO_SLOP);
  }

  private void add(Kind kind, String typed, int slop) {
    tokens.add(new BoxToken(kind, typed, slop, touches));
    touches = true;
  }

  private boolean isAt(Pattern pattern) {
    return matcher.usePattern(pattern).region(at, text.length()).lookingAt();
  }

  private boolean take(Pattern pattern) {
    if (!isAt(pattern)) {
      return false;
    }
    at = matcher.end();
    return true;
  }
}
