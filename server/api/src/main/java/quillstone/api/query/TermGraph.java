package quillstone.api.query;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import org.apache.lucene.search.IndexSearcher;
import quillstone.model.schema.Analyzers.Token;
import quillstone.model.search.Query;

/**
 * The readings of a query's text. Synonyms and word delimiters give some of its parts several, each
 * of one or more terms.
 */
final class TermGraph {
  /** Terms in a row, with their positions from 0. */
  record Reading(List<String> terms, List<Integer> positions) {
    Query phrase(String field, int slop) {
      return terms.size() == 1
          ? new Query.Term(field, terms.getFirst())
          : new Query.Phrase(field, terms, positions, slop);
    }

    Reading slice(int from, int to) {
      return new Reading(
          terms.subList(from, to),
          positions.subList(from, to).stream().map(each -> each - positions.get(from)).toList());
    }

    List<Query> words(String field) {
      var words = new ArrayList<Query>(terms.size());
      terms.forEach(term -> words.add(new Query.Term(field, term)));
      return words;
    }
  }

  private final List<Token> tokens;
  private final List<Reading> readings = new ArrayList<>();
  private final List<String> terms = new ArrayList<>();
  private final List<Integer> positions = new ArrayList<>();

  /** The same, with the gaps of stop words that synonyms have closed. */
  private final List<Integer> written = new ArrayList<>();

  /** By its first token, where the readings of a choice go on whose first word was dropped. */
  private final Map<Integer, List<Integer>> lateStarts = new HashMap<>();

  /** By a token whose reading has lost its last word, the first token after its choice. */
  private final Map<Integer, Integer> earlyEnds = new HashMap<>();

  private int termsLeft;

  private TermGraph(List<Token> tokens, int maxTerms) {
    this.tokens = tokens;
    termsLeft = maxTerms;
    int first = 0;
    for (List<Token> part : parts(tokens)) {
      if (isLong(part) && part.stream().anyMatch(Token::isSynonym)) {
        noteBrokenReadings(first, first + part.size());
      }
      first += part.size();
    }
  }

  /** A filter of stop words that follows the synonyms may drop any word of their readings. */
  private void noteBrokenReadings(int first, int end) {
    var reached = new HashSet<Integer>();
    tokens.subList(first, end).forEach(token -> reached.add(token.end()));
    var resumed = new HashSet<Integer>();
    for (int i = first; i < end; i++) {
      int next = nextAfter(i);
      int position = next < tokens.size() ? tokens.get(next).position() : Integer.MAX_VALUE;
      if (position > tokens.get(i).end() && reached.contains(position)) {
        earlyEnds.put(i, end);
      } else {
        resumed.add(position);
      }
    }
    for (int i = first + 1; i < end; i++) {
      int position = tokens.get(i).position();
      if (position > tokens.get(i - 1).position() && !resumed.contains(position)) {
        lateStarts.computeIfAbsent(first, _ -> new ArrayList<>()).add(i);
      }
    }
  }

  private int nextAfter(int index) {
    int next = index + 1;
    while (next < tokens.size() && tokens.get(next).position() < tokens.get(index).end()) {
      next++;
    }
    return next;
  }

  /** Cuts the tokens wherever all readings meet. */
  static List<List<Token>> parts(List<Token> tokens) {
    var parts = new ArrayList<List<Token>>();
    int first = 0;
    int reach = 0;
    for (int i = 0; i < tokens.size(); i++) {
      reach = Math.max(reach, tokens.get(i).end());
      if (i + 1 == tokens.size() || tokens.get(i + 1).position() >= reach) {
        if (lacksAStart(tokens.subList(first, i + 1))) {
          while (!parts.isEmpty() && isOneSynonym(tokens.get(first - 1), tokens.get(first))) {
            first -= parts.removeLast().size();
          }
        }
        parts.add(tokens.subList(first, i + 1));
        first = i + 1;
      }
    }
    return parts;
  }

  /** A reading that lost its first word to a later filter no longer spans the others' first. */
  private static boolean lacksAStart(List<Token> part) {
    if (!isLong(part)) {
      return false;
    }
    int start = part.getFirst().position();
    int firstEnd =
        part.stream().filter(it -> it.position() == start).mapToInt(Token::end).min().orElseThrow();
    return part.stream().anyMatch(it -> it.position() > start && it.position() < firstEnd);
  }

  private static boolean isOneSynonym(Token one, Token next) {
    return one.isSynonym() && next.isSynonym() && one.offset() == next.offset();
  }

  static int endOf(List<Token> part) {
    return part.stream().mapToInt(Token::end).max().orElseThrow();
  }

  /**
   * Whether the tokens have at least so many choices, which multiply to many readings, and each
   * choice can be read by itself. It cannot where stop words have broken a synonym or left their
   * gap beside one.
   */
  static boolean isRowOfManyChoices(List<Token> tokens, int fewest, int fewTerms) {
    List<List<Token>> parts = parts(tokens);
    if (parts.stream().filter(part -> part.size() > 1).count() < fewest) {
      return false;
    }
    if (hasBrokenSynonym(tokens) || gapsBesideSynonyms(tokens) > 0) {
      return false;
    }
    double combinations = 1;
    double length = 0;
    for (List<Token> part : parts) {
      List<Reading> choices = readings(part, IndexSearcher.getMaxClauseCount());
      combinations *= choices.size();
      length += choices.stream().mapToInt(it -> it.terms().size()).average().orElseThrow();
    }
    return combinations * length > fewTerms;
  }

  private static boolean hasBrokenSynonym(List<Token> tokens) {
    var whole = new TermGraph(tokens, 0);
    return !whole.lateStarts.isEmpty() || !whole.earlyEnds.isEmpty();
  }

  /** The most positions that stop words add to a reading, and that a row of choices leaves out. */
  static int gapsBesideSynonyms(List<Token> tokens) {
    return parts(tokens).stream().mapToInt(TermGraph::gapsOf).sum();
  }

  /** The tokens of a choice among single words are never in one reading. */
  private static int gapsOf(List<Token> part) {
    var gaps = part.stream().mapToInt(token -> token.gap() + token.before() + token.behind());
    return isLong(part) ? gaps.sum() : gaps.max().orElseThrow();
  }

  /** Whether they are a row of choices, of which one has a term that another part has too. */
  static boolean repeatsAChoice(List<Token> tokens) {
    var firstParts = new HashMap<String, List<Token>>();
    for (List<Token> part : parts(tokens)) {
      for (String term : part.stream().map(Token::term).distinct().toList()) {
        List<Token> earlier = firstParts.putIfAbsent(term, part);
        if (earlier != null && earlier.size() + part.size() > 2) {
          return !hasBrokenSynonym(tokens);
        }
      }
    }
    return false;
  }

  /** Whether any reading of a part has several words. */
  static boolean isLong(List<Token> part) {
    return part.getLast().position() > part.getFirst().position();
  }

  /** Whether a part is a choice among single words, by a rule of synonyms. */
  static boolean isOfSynonyms(List<Token> part) {
    return part.size() > 1 && !isLong(part) && part.stream().anyMatch(Token::isSynonym);
  }

  /** Every way through some tokens, unless those have more terms than this in all. */
  static List<Reading> readings(List<Token> tokens, int maxTerms) {
    var graph = new TermGraph(tokens, maxTerms);
    graph.walk(0, 0);
    return graph.readings;
  }

  /** Goes on with each token that starts where this one does, as the term at this position. */
  private void walk(int first, int position) {
    for (int late : lateStarts.getOrDefault(first, List.of())) {
      walk(late, terms.isEmpty() ? 0 : position + 1);
    }
    int start = tokens.get(first).position();
    int writtenAt =
        written.isEmpty()
            ? 0
            : written.getLast()
                + Math.max(position - positions.getLast(), 1 + tokens.get(first).gap());
    for (int i = first; i < tokens.size() && tokens.get(i).position() == start; i++) {
      Token token = tokens.get(i);
      int before = terms.isEmpty() ? 0 : token.before();
      terms.add(token.term());
      positions.add(position + before);
      written.add(writtenAt + before);
      int next = earlyEnds.getOrDefault(i, nextAfter(i));
      if (next < tokens.size()) {
        // Where no token starts, a stop word was.
        int gap = earlyEnds.containsKey(i) ? 1 : tokens.get(next).position() - token.end();
        walk(next, position + before + 1 + token.behind() + gap);
      } else {
        addReading(positions);
        // The index has the gaps closed only if its own analyzer has the synonyms too.
        if (!written.equals(positions)) {
          addReading(written);
        }
      }
      terms.removeLast();
      positions.removeLast();
      written.removeLast();
    }
  }

  private void addReading(List<Integer> places) {
    termsLeft -= terms.size();
    if (termsLeft < 0) {
      throw new IndexSearcher.TooManyClauses();
    }
    readings.add(new Reading(List.copyOf(terms), List.copyOf(places)));
  }
}
