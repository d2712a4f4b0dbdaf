package quillstone.api.query;

import static quillstone.api.query.SearchBox.pattern;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import quillstone.api.query.ConnectorChain.Either;
import quillstone.api.query.ConnectorChain.Joined;
import quillstone.api.query.ConnectorChain.Words;
import quillstone.http.ApiException;
import quillstone.model.search.ProximityRule.Connector;
import quillstone.model.search.ProximityRule.Passage;

/**
 * Reads the {@link ConnectorChain}s of a search box. {@code OR} binds most tightly, then a number
 * of words, then a sentence, and then a paragraph.
 */
final class ConnectorReader {
  static final Pattern CONNECTOR =
      pattern("(?<![^\\s()\"])([wW]?/|\\+|(?i:pre)/)([0-9]{1,6}+|[spSP])" + SearchBox.WORD_END);

  private static final Pattern TRUNCATION =
      pattern("(?<=[\\p{L}\\p{N}\\p{M}])[!*]" + TypedWord.AFTER_OPERATOR + "*+(?!\\S)");
  private static final Pattern NO_WORD =
      pattern("(?:AND|OR|NOT|&++|%|\\+++)" + SearchBox.WORD_END + "|[-^]|" + SearchBox.NAME);

  /** Such as the first half of {@code § 1983}, which is no side of a connector by itself. */
  private static final Pattern LONE_SIGNS =
      pattern("(?!%s)[^\\p{L}\\p{N}\\s()\"|*?]++(?=[\\s\"])".formatted(NO_WORD.pattern()));

  private static final Pattern SIGNS_AT_CONNECTOR =
      pattern("(?:%s\\s*+){1,8}+(?=%s)".formatted(LONE_SIGNS.pattern(), CONNECTOR.pattern()));
  private static final Pattern IN_PHRASE = pattern("(?:%s|\\S)++".formatted(SearchBox.INNER_SPACE));
  private static final Pattern SPACES = pattern("\\s*+");

  // Only where its words are this near is a document's text read, to see where its passages end.
  private static final int MAX_SENTENCE_WORDS = 100;
  private static final int MAX_PARAGRAPH_WORDS = 400;

  private static final int MAX_CONNECTORS = 32;
  private static final int MAX_DEPTH = 16;

  private final String text;
  private int at;
  private MatchResult taken;
  private int depth;
  private boolean inField;

  /** The connectors, and the phrases with an operator, of the chain that is being read. */
  private int connectors;

  /** No chain starts before this, which saves reading a long list again from each of its words. */
  private int plainUpTo;

  /** Most texts have neither a connector nor a phrase, and need not be read twice. */
  private final boolean mayHaveChain;

  ConnectorReader(String text) {
    this.text = text;
    taken = CONNECTOR.matcher(text);
    mayHaveChain = text.contains("\"") || CONNECTOR.matcher(text).find();
  }

  /** Spells {@code neglig!} as a prefix. */
  static String withAsterisks(String words) {
    return TRUNCATION.matcher(words).replaceAll("*");
  }

  /** The chain that starts here, or null if nothing there needs positions. */
  @Nullable ConnectorChain chainAt(int start, boolean afterName) {
    inField = afterName;
    return read(start, () -> joined(Passage.PARAGRAPH));
  }

  /** The same for only a phrase. */
  @Nullable ConnectorChain phraseAt(int start) {
    return text.startsWith("\"", start) ? read(start, this::operand) : null;
  }

  void rewind() {
    plainUpTo = 0;
  }

  /** Where the last chain ends. */
  int end() {
    return at;
  }

  private @Nullable ConnectorChain read(int start, Supplier<@Nullable ConnectorChain> reader) {
    at = start;
    connectors = 0;
    ConnectorChain chain = !mayHaveChain || start < plainUpTo ? null : reader.get();
    if (chain != null && connectors == 0) {
      plainUpTo = at;
      return null;
    }
    return chain;
  }

  /** Operands that connectors of this passage join, or of a number of words if it is null. */
  private @Nullable ConnectorChain joined(@Nullable Passage passage) {
    Supplier<@Nullable ConnectorChain> tighter =
        () ->
            passage == null
                ? either()
                : joined(passage == Passage.PARAGRAPH ? Passage.SENTENCE : null);
    ConnectorChain first = tighter.get();
    if (first == null) {
      return null;
    }
    var operands = new ArrayList<>(List.of(first));
    var between = new ArrayList<Connector>();
    for (Connector next = connector(passage); next != null; next = connector(passage)) {
      String spelled = taken.group();
      ConnectorChain operand = tighter.get();
      if (operand == null) {
        throw unjoined(spelled);
      }
      between.add(next);
      operands.add(operand);
    }
    return between.isEmpty() ? first : new Joined(operands, between);
  }

  static ApiException unjoined(String connector) {
    return ApiException.badRequest(
        ("[%1$s] needs a word, a phrase, or alternatives in parentheses on each side,"
                + " as in (car OR auto) %1$s \"red light\"; to name a field, write title:(a %1$s b)")
            .formatted(connector));
  }

  private @Nullable Connector connector(@Nullable Passage wanted) {
    int start = at;
    if (!take(CONNECTOR)) {
      return null;
    }
    boolean ordered = taken.group(1).equals("+") || taken.group(1).equalsIgnoreCase("pre/");
    Connector connector =
        switch (taken.group(2)) {
          case "s", "S" -> new Connector(ordered, MAX_SENTENCE_WORDS, Passage.SENTENCE);
          case "p", "P" -> new Connector(ordered, MAX_PARAGRAPH_WORDS, Passage.PARAGRAPH);
          default -> new Connector(ordered, Math.max(1, Integer.parseInt(taken.group(2))), null);
        };
    if (connector.passage() != wanted) {
      at = start;
      return null;
    }
    if (++connectors > MAX_CONNECTORS) {
      throw ApiException.badRequest(
          "at most " + MAX_CONNECTORS + " connectors may be joined together");
    }
    return connector;
  }

  private @Nullable ConnectorChain either() {
    var alternatives = new ArrayList<ConnectorChain>();
    int end = at;
    for (ConnectorChain next = operand();
        next != null;
        next = take(SearchBox.OR) ? operand() : null) {
      alternatives.add(next);
      end = at;
    }
    at = end;
    return switch (alternatives.size()) {
      case 0 -> null;
      case 1 -> alternatives.getFirst();
      default -> new Either(alternatives);
    };
  }

  private @Nullable ConnectorChain operand() {
    if (depth < MAX_DEPTH && take(SearchBox.OPEN)) {
      int before = connectors;
      depth++;
      ConnectorChain inner = joined(Passage.PARAGRAPH);
      depth--;
      if (inner != null && take(SearchBox.CLOSE)) {
        return inner;
      }
      connectors = before;
      return null;
    }
    var words = new ArrayList<TypedWord>();
    while (take(LONE_SIGNS)) {
      words.add(new TypedWord.Plain(taken.group()));
    }
    int afterSigns = at;
    if (take(SearchBox.PHRASE)) {
      at = addPhrase(words) ? at : afterSigns;
    } else if (take(CONNECTOR) || take(NO_WORD) || !take(SearchBox.WORD)) {
      at = afterSigns;
    } else {
      words.add(TypedWord.of(withAsterisks(taken.group()), inField));
    }
    if (!words.isEmpty() && take(SIGNS_AT_CONNECTOR)) {
      words.add(new TypedWord.Plain(taken.group()));
    }
    return words.isEmpty() ? null : new Words(words);
  }

  /** Adds the words of the phrase that has just been taken, unless it has a slop. */
  private boolean addPhrase(List<TypedWord> words) {
    List<TypedWord> own =
        IN_PHRASE
            .matcher(withAsterisks(taken.group(1)))
            .results()
            .map(word -> TypedWord.of(word.group(), /* inField= */ false))
            .toList();
    boolean plain = own.stream().allMatch(TypedWord.Plain.class::isInstance);
    if (!plain && taken.group(2) != null) {
      throw ApiException.badRequest(
          "%s may have operators or a slop, but not both: join its words with a connector such as /5"
              .formatted(taken.group()));
    }
    if (taken.group(2) != null) {
      return false;
    }
    connectors += plain ? 0 : 1;
    words.addAll(own);
    return true;
  }

  /** It skips any spaces first. */
  private boolean take(Pattern pattern) {
    Matcher matcher = SPACES.matcher(text).region(at, text.length()).useTransparentBounds(true);
    if (!matcher.lookingAt()
        || !matcher.region(matcher.end(), text.length()).usePattern(pattern).lookingAt()) {
      return false;
    }
    taken = matcher;
    at = matcher.end();
    return true;
  }
}
