package quillstone.api.query;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import quillstone.api.query.BoxToken.Kind;
import quillstone.api.query.BoxTree.All;
import quillstone.api.query.BoxTree.Any;
import quillstone.api.query.BoxTree.Boosted;
import quillstone.api.query.BoxTree.Near;
import quillstone.api.query.BoxTree.Not;
import quillstone.api.query.BoxTree.Signed;
import quillstone.api.query.BoxTree.Word;
import quillstone.http.ApiException;
import quillstone.model.search.ProximityRule.Connector;
import quillstone.model.search.ProximityRule.Passage;

/**
 * Joins the operands within one pair of a search box's parentheses. From the tightest, it binds
 * {@code OR} between a connector's sides, the connectors of words, sentences and paragraphs, the
 * minus and a leading {@code NOT}, any other {@code OR}, {@code %} and a {@code NOT} between
 * operands, and {@code AND}.
 */
final class BoxOperators {
  // Only where its words are this near is a document's text read, to see where its passages end.
  private static final int MAX_SENTENCE_WORDS = 100;
  private static final int MAX_PARAGRAPH_WORDS = 400;

  private static final int MAX_CONNECTORS = 32;
  private static final List<String> SPELLED = List.of("AND", "OR", "NOT");

  /** An operand, with the operators between it and the one before. */
  private record Item(List<BoxToken> before, BoxTree operand, float boost) {
    long count(Kind kind) {
      return before.stream().filter(token -> token.kind() == kind).count();
    }

    boolean has(Kind kind) {
      return count(kind) > 0;
    }

    boolean isNegated() {
      return before.stream().anyMatch(token -> negates(token.kind()));
    }

    long nots() {
      return count(Kind.NOT) + count(Kind.BUT_NOT);
    }

    @Nullable Connector connector() {
      return has(Kind.CONNECTOR) ? connectorOf(before.getFirst().text()) : null;
    }

    BoxTree tree() {
      return negated(boost == 1 ? operand : new Boosted(operand, boost), count(Kind.MINUS));
    }
  }

  private final List<Item> items = new ArrayList<>();

  /** The operators since the last operand. */
  private final List<BoxToken> waiting = new ArrayList<>();

  /** What a hit needs whatever the operators say. */
  private final List<BoxTree> required = new ArrayList<>(0);

  private final DroppedClauses dropped;
  private final boolean isExcluded;
  private boolean lastIsExcluded;

  /** For the outermost group. */
  BoxOperators(DroppedClauses dropped) {
    this(dropped, dropped.isInExclusion());
  }

  private BoxOperators(DroppedClauses dropped, boolean isExcluded) {
    this.dropped = dropped;
    this.isExcluded = isExcluded;
  }

  /** For a group that is the next operand. */
  BoxOperators nested() {
    return new BoxOperators(dropped, isExcluded || isExcluding());
  }

  /** Whether a negation of this group may govern the next operand. */
  boolean isExcluding() {
    return waiting.stream()
        .map(BoxToken::kind)
        .anyMatch(kind -> negates(kind) || (lastIsExcluded && kind != Kind.AND));
  }

  void addRequired(BoxTree part) {
    required.add(part);
  }

  void addOperand(BoxTree operand) {
    lastIsExcluded = isExcluding();
    var item = new Item(List.copyOf(waiting), operand, 1);
    if (item.has(Kind.CONNECTOR)
        && (waiting.size() > 1 || items.isEmpty() || !areSides(items.getLast(), item))) {
      refuseConnector();
    }
    if (item.has(Kind.OR) && item.count(Kind.OR) + item.count(Kind.AND) > 1) {
      dropped.unfit("has [OR] beside another operator: put it in quotes if it is a word");
    }
    items.add(item);
    waiting.clear();
  }

  /** One with nothing to its left to act on is text, as in {@code OR Books}. */
  void addOperator(BoxToken token) {
    if (token.kind() == Kind.OR
        && items.isEmpty()
        && waiting.size() == 1
        && isFirstAlternative(waiting.getFirst(), token)) {
      addOperand(Word.plain(waiting.removeFirst().text()));
    }
    if (!negates(token.kind())
        && !waiting.isEmpty()
        && !isOperandOf(waiting.getLast().kind(), token)) {
      takeSpelledAlternative();
    }
    if (token.kind() == Kind.BOOST && waiting.isEmpty() && !items.isEmpty()) {
      Item last = items.removeLast();
      float boost = last.boost * Float.parseFloat(token.text().substring(1));
      items.add(new Item(last.before, last.operand, Math.min(boost, Queries.MAX_BOOST)));
    } else if (token.kind() == Kind.BOOST || (token.kind() == Kind.OR && items.isEmpty())) {
      addAsText(token);
    } else if (!waiting.isEmpty() && isOperandOf(waiting.getLast().kind(), token)) {
      if (token.kind() == Kind.AND) {
        dropped.unfit("excludes [AND]: put it in quotes if it is a word, or write AND NOT");
      }
      addOperand(Word.plain(token.text()));
    } else {
      if (!waiting.isEmpty() && negates(waiting.getLast().kind()) && token.kind() == Kind.OR) {
        lackOperand();
      }
      waiting.add(token);
    }
  }

  /** As in {@code AND OR FRA} and {@code NOT|FRA}, but not in {@code NOT OR}. */
  private static boolean isFirstAlternative(BoxToken first, BoxToken or) {
    return SPELLED.contains(first.text()) && !isOperandOf(first.kind(), or);
  }

  /** An operator that follows {@code OR} and gets no operand is one, as in {@code CA|OR|WA}. */
  private void takeSpelledAlternative() {
    int last = waiting.size() - 1;
    if (last == 1
        && waiting.getFirst().kind() == Kind.OR
        && SPELLED.contains(waiting.get(last).text())) {
      addOperand(Word.plain(waiting.remove(last).text()));
    }
  }

  /** As in {@code Portland -OR}. */
  private static boolean isOperandOf(Kind before, BoxToken token) {
    return switch (token.text()) {
      case "OR", "AND" -> before == Kind.MINUS || before == Kind.NOT;
      case "NOT" -> before == Kind.MINUS;
      default -> false;
    };
  }

  private static boolean negates(Kind kind) {
    return kind == Kind.MINUS || kind == Kind.NOT || kind == Kind.BUT_NOT;
  }

  /** The operators that wait for one are text, as in {@code Portland, OR}. */
  void lackOperand() {
    refuseConnector();
    // A headline may end in "GUILTY OR NOT".
    if (!waiting.isEmpty()
        && (waiting.getLast().kind() == Kind.OR || waiting.getFirst().text().startsWith("|"))) {
      takeSpelledAlternative();
    }
    if (isExcluded && !waiting.isEmpty() && waiting.getFirst().text().equals("OR")) {
      dropped.unfit("ends an exclusion with [OR]: put it in quotes if it is a word");
    }
    List<BoxToken> dangling = List.copyOf(waiting);
    waiting.clear();
    dangling.forEach(this::addAsText);
  }

  /** Null if there was no operand. */
  @Nullable BoxTree tree() {
    lackOperand();
    var parts = new ArrayList<BoxTree>();
    List<Item> joined = withChains();
    for (int from = 0, to = 1; from < joined.size(); from = to++) {
      while (to < joined.size() && joined.get(to).has(Kind.OR)) {
        to++;
      }
      parts.add(alternatives(joined.subList(from, to), /* leads= */ from == 0));
    }
    parts.addAll(required);
    return parts.isEmpty() ? null : parts.size() == 1 ? parts.getFirst() : new All(parts);
  }

  /** {@code AND} says no more than a space, and a lone sign nothing that a hit must have. */
  private void addAsText(BoxToken token) {
    if (token.kind() != Kind.AND && TypedWord.hasLetterOrDigit(token.text())) {
      addOperand(Word.plain(token.text()));
    }
  }

  private void refuseConnector() {
    for (BoxToken token : waiting) {
      if (token.kind() == Kind.CONNECTOR) {
        throw ApiException.badRequest(
            ("[%1$s] needs a word, a phrase, or alternatives in parentheses on each side,"
                    + " as in (car OR auto) %1$s \"red light\"; to name a field, write title:(a %1$s b)")
                .formatted(token.text()));
      }
    }
  }

  private static boolean areSides(Item left, Item right) {
    return left.boost == 1 && !right.isNegated() && left.operand.isSide() && right.operand.isSide();
  }

  /** Makes one item of each chain. What stands before its start or after its end governs it all. */
  private List<Item> withChains() {
    var joined = new ArrayList<Item>();
    for (int from = 0, to = 1; from < items.size(); from = to++) {
      while (to < items.size()
          && (items.get(to).has(Kind.CONNECTOR) || items.get(to).has(Kind.OR))
          && areSides(items.get(to - 1), items.get(to))) {
        to++;
      }
      List<Item> run = items.subList(from, to);
      boolean excludesChain =
          run.getFirst().isNegated() && run.stream().anyMatch(item -> isChain(item.operand));
      if (!excludesChain && run.stream().noneMatch(item -> item.has(Kind.CONNECTOR))) {
        joined.addAll(run);
        continue;
      }
      BoxTree chain = chain(run, Passage.PARAGRAPH);
      if (connectorsIn(chain) > MAX_CONNECTORS) {
        throw ApiException.badRequest(
            "at most " + MAX_CONNECTORS + " connectors may be joined together");
      }
      joined.add(new Item(run.getFirst().before, chain, run.getLast().boost));
    }
    return joined;
  }

  /** Cuts at the connectors of this passage, or at those of a number of words if it is null. */
  private static BoxTree chain(List<Item> run, @Nullable Passage passage) {
    var sides = new ArrayList<BoxTree>();
    var connectors = new ArrayList<Connector>();
    for (int from = 0, to = 1; to <= run.size(); to++) {
      Connector next = to < run.size() ? run.get(to).connector() : null;
      if (next != null && next.passage() == passage) {
        connectors.add(next);
      } else if (to < run.size()) {
        continue;
      }
      List<Item> side = run.subList(from, to);
      sides.add(
          passage == null
              ? anyOf(side.stream().map(Item::operand).toList())
              : chain(side, passage == Passage.PARAGRAPH ? Passage.SENTENCE : null));
      from = to;
    }
    return connectors.isEmpty() ? sides.getFirst() : new Near(sides, connectors);
  }

  /** Whether it has a connector, or a phrase that only connectors allow. */
  private static boolean isChain(BoxTree side) {
    return switch (side) {
      case Any(var alternatives) -> alternatives.stream().anyMatch(BoxOperators::isChain);
      case Signed(var parts) -> parts.stream().anyMatch(BoxOperators::isChain);
      default -> side instanceof Near || side instanceof BoxTree.OpenPhrase;
    };
  }

  private static int connectorsIn(BoxTree side) {
    return switch (side) {
      case Near(var sides, var connectors) -> connectors.size() + connectorsIn(sides);
      case Any(var alternatives) -> connectorsIn(alternatives);
      case Signed(var parts) -> connectorsIn(parts);
      default -> 0;
    };
  }

  private static int connectorsIn(List<BoxTree> sides) {
    return sides.stream().mapToInt(BoxOperators::connectorsIn).sum();
  }

  private static Connector connectorOf(String typed) {
    String spelled = typed.toLowerCase(Locale.ROOT);
    boolean ordered = spelled.startsWith("+") || spelled.startsWith("pre");
    String reach = spelled.substring(Math.max(spelled.indexOf('/'), 0) + 1);
    return switch (reach) {
      case "s" -> new Connector(ordered, MAX_SENTENCE_WORDS, Passage.SENTENCE);
      case "p" -> new Connector(ordered, MAX_PARAGRAPH_WORDS, Passage.PARAGRAPH);
      default -> new Connector(ordered, Math.max(1, Integer.parseInt(reach)), null);
    };
  }

  /**
   * Items that {@code OR} joins. A {@code %} before them excludes them all. So does a {@code NOT}
   * that follows an operand, up to one with a negation of its own, as in {@code a NOT b OR NOT c}.
   */
  private BoxTree alternatives(List<Item> run, boolean leads) {
    Item first = run.getFirst();
    int reach = 1;
    if (first.has(Kind.BUT_NOT) || (first.has(Kind.NOT) && !leads)) {
      while (reach < run.size() && (first.has(Kind.BUT_NOT) || !run.get(reach).isNegated())) {
        reach++;
      }
    }
    // Read as a query string reads it, the text would exclude more.
    if (reach > 1 && isExcluded) {
      dropped.unfit("has [NOT] or [%] before an OR, within an exclusion: add parentheses");
    }
    var governed = new ArrayList<>(List.of(first.tree()));
    run.subList(1, reach).forEach(item -> governed.add(negated(item.tree(), item.nots())));
    var any = new ArrayList<>(List.of(negated(anyOf(governed), first.nots())));
    run.subList(reach, run.size()).forEach(item -> any.add(negated(item.tree(), item.nots())));
    return anyOf(any);
  }

  private static BoxTree anyOf(List<BoxTree> alternatives) {
    var flat = new ArrayList<BoxTree>();
    for (BoxTree each : alternatives) {
      flat.addAll(each instanceof Any(var inner) ? inner : List.of(each));
    }
    return flat.size() == 1 ? flat.getFirst() : new Any(flat);
  }

  private static BoxTree negated(BoxTree tree, long times) {
    return times % 2 == 0 ? tree : new Not(tree);
  }
}
