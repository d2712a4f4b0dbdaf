package quillstone.model.search;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import quillstone.model.wire.Tag;

/**
 * Says which runs of a text's positions match. A {@link Query.Proximity} reads it as Lucene's
 * intervals or as its spans.
 */
public sealed interface ProximityRule {
  int ANY_GAPS = Integer.MAX_VALUE;

  /** The position of any term that a query of terms matches, such as a term or a wildcard. */
  @Tag(1)
  record Word(Query terms) implements ProximityRule {}

  /** Two or more parts, with at most so many positions between them in all. */
  @Tag(2)
  record Near(List<ProximityRule> parts, Order order, int maxGaps) implements ProximityRule {}

  @Tag(3)
  record AnyOf(List<ProximityRule> parts) implements ProximityRule {}

  /** A rule's matches with so many more positions, as for the stop words beside a word. */
  @Tag(4)
  record Widened(ProximityRule rule, int before, int after) implements ProximityRule {}

  /** The matches of one rule that stand so to those of another. */
  @Tag(5)
  record Filtered(ProximityRule rule, Relation relation, ProximityRule other)
      implements ProximityRule {}

  /** The matches within the first so many positions. Only spans have it. */
  @Tag(6)
  record First(ProximityRule rule, int end) implements ProximityRule {}

  /**
   * Parts with a connector between each two, all of one passage or of none. No word of the text
   * serves a chain twice. Only intervals have it, and only among words, phrases, alternatives and
   * other chains.
   */
  @Tag(8)
  record Chain(List<ProximityRule> parts, List<Connector> connectors) implements ProximityRule {
    /** What the whole of a match must lie in. */
    public @Nullable Passage passage() {
      return connectors.getFirst().passage();
    }
  }

  /** Its two sides are at most so many words apart, which is 1 for neighbours. */
  record Connector(boolean ordered, int distance, @Nullable Passage passage) {}

  /** How the parts of a {@link Near} stand. */
  enum Order {
    @Tag(1)
    ORDERED,
    @Tag(2)
    UNORDERED,
    /** Only intervals have it. */
    @Tag(3)
    UNORDERED_NO_OVERLAP,
    /**
     * As the words of a {@link Query.Phrase} whose slop is the gaps. Its parts, of which one will
     * do, are words, rows and choices. Only fields of the third reading have it, since older nodes
     * do not. Within another rule it has no gaps.
     */
    @Tag(4)
    SLOPPY
  }

  /** Spans have only the first three. */
  enum Relation {
    @Tag(1)
    CONTAINING,
    @Tag(2)
    CONTAINED_BY,
    @Tag(3)
    NOT_OVERLAPPING,
    @Tag(4)
    NOT_CONTAINING,
    @Tag(5)
    NOT_CONTAINED_BY,
    @Tag(6)
    OVERLAPPING,
    @Tag(7)
    BEFORE,
    @Tag(8)
    AFTER;

    /** Whether it holds where the other rule has no match. */
    public boolean excludes() {
      return this == NOT_OVERLAPPING || this == NOT_CONTAINING || this == NOT_CONTAINED_BY;
    }
  }

  /** A part of a text, which no index records. */
  enum Passage {
    @Tag(1)
    SENTENCE,
    @Tag(2)
    PARAGRAPH
  }

  /** The rules directly within one. */
  static List<ProximityRule> partsOf(ProximityRule rule) {
    return switch (rule) {
      case Word _ -> List.of();
      case Near near -> near.parts;
      case AnyOf any -> any.parts;
      case Widened widened -> List.of(widened.rule);
      case Filtered filtered -> List.of(filtered.rule, filtered.other);
      case First first -> List.of(first.rule);
      case Chain chain -> chain.parts;
    };
  }

  static boolean hasChain(ProximityRule rule) {
    return rule instanceof Chain || partsOf(rule).stream().anyMatch(ProximityRule::hasChain);
  }

  /** Whether only a document's stored text may tell if it matches. */
  static boolean hasPassage(ProximityRule rule) {
    return (rule instanceof Chain chain && chain.passage() != null)
        || partsOf(rule).stream().anyMatch(ProximityRule::hasPassage);
  }

  /** The queries of its different words, those that it excludes too. */
  static List<Query> wordsOf(ProximityRule rule) {
    var words = new LinkedHashSet<Query>();
    collect(rule, words);
    return List.copyOf(words);
  }

  private static void collect(ProximityRule rule, Set<Query> words) {
    if (rule instanceof Word(Query terms)) {
      words.add(terms);
    }
    partsOf(rule).forEach(part -> collect(part, words));
  }

  /** The same rule about other words. */
  static ProximityRule withWords(ProximityRule rule, UnaryOperator<Query> change) {
    return replacingWords(rule, terms -> new Word(change.apply(terms)));
  }

  /**
   * The same, for words that become patterns or lists. A sloppy phrase keeps two mentions of a term
   * on two positions only if they are equal words. So there, each term that the phrase also names
   * becomes a choice of its own.
   */
  static ProximityRule withExpandedWords(ProximityRule rule, Expansion expansion) {
    boolean sloppy = rule instanceof Near near && near.order == Order.SLOPPY && near.maxGaps > 0;
    List<Query.Term> named =
        sloppy
            ? wordsOf(rule).stream()
                .filter(Query.Term.class::isInstance)
                .map(Query.Term.class::cast)
                .toList()
            : List.of();
    return replacingWords(
        rule,
        word -> {
          if (!(word instanceof Query.Draft(QueryDraft.Variants(WordPattern pattern)))) {
            return new Word(word);
          }
          List<ProximityRule> choices =
              expansion.of(pattern, named).stream().<ProximityRule>map(Word::new).toList();
          return choices.size() == 1 ? choices.getFirst() : new AnyOf(choices);
        });
  }

  /** Gives the terms of a pattern, as one or more queries that share none. */
  interface Expansion {
    /** Each of the named terms that fits must be one of the queries. */
    List<Query> of(WordPattern pattern, List<Query.Term> named);
  }

  private static ProximityRule replacingWords(
      ProximityRule rule, Function<Query, ProximityRule> change) {
    List<ProximityRule> parts =
        partsOf(rule).stream().map(part -> replacingWords(part, change)).toList();
    return switch (rule) {
      case Word word -> change.apply(word.terms);
      case Near near -> new Near(parts, near.order, near.maxGaps);
      case AnyOf _ -> new AnyOf(parts);
      case Widened widened -> new Widened(parts.getFirst(), widened.before, widened.after);
      case Filtered filtered -> new Filtered(parts.getFirst(), filtered.relation, parts.getLast());
      case First first -> new First(parts.getFirst(), first.end);
      case Chain chain -> new Chain(parts, chain.connectors);
    };
  }
}
