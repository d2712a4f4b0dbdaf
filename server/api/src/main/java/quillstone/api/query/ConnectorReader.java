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
      pattern("(?<![^\\s()\"])([wW]?/|\\+|(?i:pre)/)([0-9]{1,4}+|[spSP])" + SearchBox.WORD_END);

  private static final Pattern TRUNCATION =
      pattern("(?<=[\\p{L}\\p{N}\\p{M}])[!*]" + SearchBox.AFTER_PREFIX + "*+(?!\\S)");
  private static final Pattern NO_WORD =
      pattern("(?:AND|OR|NOT|&++|%|\\+++)" + SearchBox.WORD_END + "|[-^]|" + SearchBox.NAME);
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

  /** The connectors and truncated phrases of the chain that is being read. */
  private int connectors;

  /** No chain starts before this, which saves reading a long list again from each of its words. */
  private int plainUpTo;

  ConnectorReader(String text) {
    this.text = text;
    taken = CONNECTOR.matcher(text);
  }

  /** Spells {@code neglig!} as a prefix. */
  static String withAsterisks(String words) {
    return TRUNCATION.matcher(words).replaceAll("*");
  }

  /** The chain that starts here, or null if nothing there needs positions. */
  @Nullable ConnectorChain chainAt(int start) {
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
    ConnectorChain chain = start < plainUpTo ? null : reader.get();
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
    if (take(SearchBox.PHRASE)) {
      if (taken.group(2) != null) {
        return null;
      }
      connectors += TRUNCATION.matcher(taken.group(1)).find() ? 1 : 0;
      return new Words(withAsterisks(taken.group(1)));
    }
    return take(CONNECTOR) || take(NO_WORD) || !take(SearchBox.WORD)
        ? null
        : new Words(withAsterisks(taken.group()));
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
