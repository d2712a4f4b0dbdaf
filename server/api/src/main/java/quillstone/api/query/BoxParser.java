package quillstone.api.query;

import static quillstone.api.query.BoxTree.Phrase.NO_SLOP;
import static quillstone.api.query.TypedWord.pattern;
import static quillstone.api.query.TypedWord.unescaped;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import quillstone.api.query.BoxToken.Kind;
import quillstone.api.query.BoxTree.InField;
import quillstone.api.query.BoxTree.OpenPhrase;
import quillstone.api.query.BoxTree.Phrase;
import quillstone.api.query.BoxTree.Range;
import quillstone.api.query.BoxTree.Signed;
import quillstone.api.query.BoxTree.Strange;
import quillstone.api.query.BoxTree.Word;
import quillstone.api.query.ValueQueries.Bound;
import quillstone.http.ApiException;

/**
 * Reads the operands among a search box's tokens, and has {@link BoxOperators} join them.
 *
 * <pre>
 * group   = { operator | operand [boost] }
 * operand = {signs} (name operand | primary) {signs}
 * primary = word | phrase | range | "(" group [")"]
 * </pre>
 *
 * <p>Invariant: each token ends in the tree, acts as an operator, or is refused. Only a parenthesis
 * or a pair of quotes that encloses nothing has no effect.
 */
final class BoxParser {
  private static final Pattern TO = pattern("(?i) to[ \\]}]|[\\[{]to ");
  private static final Pattern RANGE =
      pattern(". *+%1$s ++TO ++%1$s *+.".formatted("(\"(?:\\\\\"|[^\"])++\"|[^ \\]}]++)"));

  private final List<BoxToken> tokens;
  private final BoxNames names;
  private final boolean hasConnectors;
  private int at;

  /** Whether a name governs what is being read. */
  private boolean inField;

  /** Whether that is looked for in a text, where a sign by itself is no value. */
  private boolean inText = true;

  /** The pattern that governs it, if that fits both texts and keywords. */
  private @Nullable String mixedPattern;

  /** Those of the group that is being read. */
  private BoxOperators operators;

  private BoxParser(List<BoxToken> tokens, BoxNames names, boolean hasConnectors) {
    this.tokens = tokens;
    this.names = names;
    this.hasConnectors = hasConnectors;
    operators = new BoxOperators(names.context().dropped());
  }

  /** Null if there is no operand. */
  static @Nullable BoxTree parse(List<BoxToken> tokens, BoxNames names, boolean hasConnectors) {
    return new BoxParser(tokens, names, hasConnectors).group(/* nested= */ false);
  }

  private @Nullable BoxTree group(boolean nested) {
    while (peek().kind() != Kind.END) {
      if (peek().kind().startsOperand()) {
        BoxTree operand = operand();
        if (operand == null) {
          operators.lackOperand();
        } else {
          operators.addOperand(operand);
        }
        continue;
      }
      BoxToken token = next();
      if (token.kind() != Kind.CLOSE) {
        operators.addOperator(token);
      } else if (nested) {
        break;
      }
    }
    return operators.tree();
  }

  private @Nullable BoxTree nestedGroup() {
    BoxOperators outer = operators;
    operators = outer.nested();
    BoxTree group = group(/* nested= */ true);
    operators = outer;
    return group;
  }

  /** Signs belong to the operand that follows them, or else to the one before. */
  private @Nullable BoxTree operand() {
    var parts = new ArrayList<BoxTree>();
    takeWords(signsAhead(), parts::add);
    BoxTree core = peek().kind().startsOperand() ? primary() : null;
    if (core != null) {
      parts.add(core);
      // The full stop of -"under seal". must not become a condition of the exclusion.
      Consumer<BoxTree> after = operators.isExcluding() ? operators::addRequired : parts::add;
      takeWords(isEnding() ? 1 : 0, after);
      int signs = signsAhead();
      takeWords(tokens.get(at + signs).kind().startsOperand() ? 0 : signs, after);
    }
    return parts.isEmpty() ? null : parts.size() == 1 ? parts.getFirst() : new Signed(parts);
  }

  /** How many of the next tokens are words of signs alone. */
  private int signsAhead() {
    int end = at;
    while (inText
        && tokens.get(end).kind() == Kind.WORD
        && TypedWord.isSigns(tokens.get(end).text(), inField)) {
      end++;
    }
    return end - at;
  }

  /** Whether the next word hangs on what was read, as in {@code "Star Wars"-style}. */
  private boolean isEnding() {
    BoxToken token = peek();
    return inText
        && token.kind() == Kind.WORD
        && token.touches()
        && ("-–'’".indexOf(token.text().charAt(0)) >= 0
            || TypedWord.isSigns(token.text(), inField));
  }

  private void takeWords(int count, Consumer<BoxTree> taker) {
    for (int i = 0; i < count; i++) {
      if (mixedPattern != null) {
        names.reportDoubt(
            "has a sign in the value of [%s], which fits both texts and keywords: put the value in quotes"
                .formatted(mixedPattern));
      }
      taker.accept(word(next().text()));
    }
  }

  private @Nullable BoxTree primary() {
    BoxToken token = next();
    return switch (token.kind()) {
      case WORD -> word(token.text());
      case PHRASE -> phrase(token);
      case BRACKETS -> rangeOrPhrase(token.text());
      case OPEN -> nestedGroup();
      case NAME -> inField(token.text());
      case STRANGE_NAME -> strange(token.text(), next());
      case CLOSE, BOOST, AND, OR, NOT, MINUS, BUT_NOT, CONNECTOR, END ->
          throw new IllegalStateException(token + " starts no operand");
    };
  }

  private BoxTree inField(String name) {
    boolean wasInField = inField;
    boolean wasInText = inText;
    String wasMixed = mixedPattern;
    mixedPattern = names.holdsTextAndKeywords(name) ? name : null;
    inField = true;
    inText = names.holdsText(name);
    BoxTree value = operand();
    inField = wasInField;
    inText = wasInText;
    mixedPattern = wasMixed;
    return new InField(name, value == null ? new BoxTree.Empty() : value);
  }

  /**
   * A colon between letters is indexed as part of their word. Before a number or a quote it is not,
   * and {@code year:1983} would find any "year 1983", so that is looked for only in the title.
   */
  private static BoxTree strange(String name, BoxToken value) {
    String typed = value.kind() == Kind.PHRASE ? '"' + value.text() + '"' : value.text();
    var text = new Phrase(name + ":" + unescaped(typed), value.slop());
    boolean isOneWord =
        value.kind() == Kind.WORD && Character.isLetter(value.text().codePointAt(0));
    return new Strange(name, isOneWord ? text : new InField(BoxNames.TITLE, text));
  }

  private BoxTree word(String typed) {
    String word = hasConnectors ? TypedWord.withAsterisks(typed) : typed;
    return new Word(word, TypedWord.of(word, inField));
  }

  private @Nullable BoxTree phrase(BoxToken token) {
    String typed = token.text();
    if (!inField && !TypedWord.hasLetterOrDigit(typed)) {
      // What stands between two pasted quotations need not be in a hit.
      return typed.isEmpty() ? null : Word.plain(typed);
    }
    List<TypedWord> words = hasConnectors && inText ? TypedWord.ofPhrase(typed) : List.of();
    if (words.stream().allMatch(TypedWord.Plain.class::isInstance)) {
      return new Phrase(unescaped(typed), token.slop());
    }
    if (token.slop() != NO_SLOP) {
      throw ApiException.badRequest(
          "\"%s\" may have operators or a slop, but not both: join its words with a connector such as /5"
              .formatted(typed));
    }
    return new OpenPhrase(words);
  }

  private static BoxTree rangeOrPhrase(String bracketed) {
    Matcher range = RANGE.matcher(bracketed);
    if (range.matches()) {
      return new Range(
          bound(range.group(1), bracketed.startsWith("[")),
          bound(range.group(2), bracketed.endsWith("]")));
    }
    if (TO.matcher(bracketed).find()) {
      throw ApiException.badRequest(
          "cannot read " + bracketed + ": write a range as [a TO b], or put the text in quotes");
    }
    return new Phrase(unescaped(bracketed), NO_SLOP);
  }

  private static Bound bound(String typed, boolean included) {
    boolean quoted = typed.length() > 2 && typed.startsWith("\"") && typed.endsWith("\"");
    String value = unescaped(quoted ? typed.substring(1, typed.length() - 1) : typed);
    return new Bound(typed.equals("*") ? null : value, included);
  }

  private BoxToken peek() {
    return tokens.get(at);
  }

  private BoxToken next() {
    return tokens.get(at++);
  }
}
