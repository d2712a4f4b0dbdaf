package quillstone.engine.highlight;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import quillstone.engine.highlight.SoughtTerms.Phrase;
import quillstone.model.search.Query;

/** The words of one text that a query matches. It is given the text's terms in order. */
final class Matches {
  /** A term of the text that is marked, or may yet be as part of a phrase. */
  static final class Word {
    final int start;
    final int end;
    private final int position;
    private int clause = SoughtTerms.NO_CLAUSE;

    private Word(int start, int end, int position) {
      this.start = start;
      this.end = end;
      this.position = position;
    }

    int clause() {
      return clause;
    }
  }

  private final SoughtTerms sought;
  private final List<Word> words = new ArrayList<>();
  private final Map<String, List<Word>> phraseWords = new HashMap<>();
  private final int[] counts;
  private final int enough;
  private int fullClauses;

  /** Up to here, a word may complete a phrase. */
  private long lastOpenPosition = -1;

  /** A clause that has matched {@code enough} times may be left unmarked from there on. */
  Matches(SoughtTerms sought, int enough) {
    this.sought = sought;
    this.enough = enough;
    counts = new int[sought.clauses()];
  }

  /** The marked words, in the order of the text. */
  List<Word> marked() {
    if (phraseWords.isEmpty()) {
      return words;
    }
    var marked = new ArrayList<>(words);
    marked.removeIf(word -> word.clause == SoughtTerms.NO_CLAUSE);
    return marked;
  }

  int clauses() {
    return counts.length;
  }

  /** How often the clause has matched. */
  int count(int clause) {
    return counts[clause];
  }

  boolean hasEnough(int clause) {
    return counts[clause] >= enough;
  }

  /** Whether every clause has enough. */
  boolean haveEnough() {
    return fullClauses == counts.length;
  }

  /** Whether no clause has enough, so that every match is marked. */
  boolean areAll() {
    return fullClauses == 0;
  }

  /** Whether a phrase may have begun that reaches this far, so that no word may be left out. */
  boolean awaits(int position) {
    return position <= lastOpenPosition;
  }

  void add(String term, int start, int end, int position) {
    int clause = sought.clauseOf(term);
    List<Phrase> phrases = sought.phrasesWith(term);
    if (phrases.isEmpty() && (clause == SoughtTerms.NO_CLAUSE || hasEnough(clause))) {
      return;
    }
    var word = new Word(start, end, position);
    words.add(word);
    if (clause != SoughtTerms.NO_CLAUSE) {
      word.clause = clause;
      countMatch(clause);
    }
    if (!phrases.isEmpty()) {
      phraseWords.computeIfAbsent(term, _ -> new ArrayList<>()).add(word);
    }
    for (Phrase phrase : phrases) {
      lastOpenPosition = Math.max(lastOpenPosition, position + phrase.reach());
      List<Word> match =
          phrase.query().slop() == 0
              ? exactlyUpTo(position, phrase.query())
              : looselyUpTo(position, phrase);
      if (!match.isEmpty()) {
        countMatch(phrase.clause());
        match.forEach(each -> each.clause = phrase.clause());
      }
    }
  }

  private void countMatch(int clause) {
    fullClauses += ++counts[clause] == enough ? 1 : 0;
  }

  private List<Word> exactlyUpTo(int last, Query.Phrase phrase) {
    var match = new ArrayList<Word>();
    for (int i = phrase.terms().size() - 1; i >= 0; i--) {
      int wanted = last - phrase.positions().getLast() + phrase.positions().get(i);
      List<Word> seen = phraseWords.getOrDefault(phrase.terms().get(i), List.of());
      int at = seen.size() - 1;
      while (at >= 0 && seen.get(at).position > wanted) {
        at--;
      }
      if (at < 0 || seen.get(at).position != wanted) {
        return List.of();
      }
      match.add(seen.get(at));
    }
    return match;
  }

  /** As in Lucene's highlighter, the words of a phrase with slop may stand in any order. */
  private List<Word> looselyUpTo(int last, Phrase phrase) {
    var match = new ArrayList<Word>();
    for (String term : phrase.query().terms()) {
      List<Word> seen = phraseWords.getOrDefault(term, List.of());
      int at = seen.size() - 1;
      while (at >= 0 && match.contains(seen.get(at))) {
        at--;
      }
      if (at < 0 || last - seen.get(at).position > phrase.reach()) {
        return List.of();
      }
      match.add(seen.get(at));
    }
    return match;
  }
}
