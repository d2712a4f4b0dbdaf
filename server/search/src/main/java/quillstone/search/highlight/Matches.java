package quillstone.search.highlight;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import quillstone.index.segment.Bisection;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Query;
import quillstone.search.account.SearchAccount;
import quillstone.search.highlight.SoughtTerms.Phrase;

/**
 * The words of one text that a query matches. It is given the text's terms in order. Its heap is
 * charged to the search until it is closed.
 */
final class Matches implements MatchFinder.Goal, AutoCloseable {
  /** About the heap of a word, with its places in lists that grow. */
  private static final int WORD_BYTES = 48;

  /**
   * A term's words are not looked through for those that no phrase can use until they are so many.
   */
  private static final int MANY_WORDS = 64;

  /** A term of the text that is marked, or may yet be as part of a phrase. */
  static final class Word {
    final int start;
    int end;
    final int position;
    private int clause = SoughtTerms.NO_CLAUSE;

    // Where a match ends that begins here: the longest of an exact phrase, and the shortest of one
    // with slop.
    int exactEnd;
    int looseEnd;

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
  private final SearchAccount account;
  private final List<Word> words = new ArrayList<>();

  /** For each term of a phrase, its latest words: at least those that a match may yet have. */
  private final Map<String, List<Word>> phraseWords = new HashMap<>();

  private final List<SoughtRule.Candidates> candidates = new ArrayList<>(0);
  private int[] counts;
  private final int enough;
  private int fullClauses;
  private long chargedBytes;
  private boolean mayOverlap;
  private int lastPosition = -1;

  /** Up to here, a word may complete a phrase. */
  private long lastOpenPosition = -1;

  /** Up to here, a rule of proximity can tell how far a word is from those before. */
  private long lastReachedPosition = -1;

  /** A clause that has matched {@code enough} times may be left unmarked from there on. */
  Matches(SoughtTerms sought, int enough, SearchAccount account) {
    this.sought = sought;
    this.account = account;
    this.enough = enough;
    counts = new int[sought.clauses()];
    for (SoughtRule rule : sought.rules()) {
      candidates.add(rule.new Candidates());
      // A rule may count positions from the start of the text.
      lastReachedPosition = Math.max(lastReachedPosition, rule.reach());
    }
    mayOverlap = sought.field().analysis() == Mapping.Analysis.CUSTOM;
  }

  /** Takes over the matches of the same text as another field, once both are complete. */
  void absorb(Matches other) {
    int own = counts.length;
    other.words.forEach(word -> word.clause += own);
    words.addAll(other.words);
    counts = Arrays.copyOf(counts, own + other.counts.length);
    System.arraycopy(other.counts, 0, counts, own, other.counts.length);
    fullClauses += other.fullClauses;
    chargedBytes += other.chargedBytes;
    mayOverlap = true;
  }

  /** The marked words, in the order of the text. */
  List<Word> marked() {

    if (mayOverlap || !phraseWords.isEmpty() || !candidates.isEmpty()) {
      words.sort(Comparator.comparingInt(word -> word.start));
    }
    if (mayOverlap) {
      joinOverlapping();
    }
    return words;
  }

  /** Grams, synonyms and matched fields cover the same text, which is marked once. */
  private void joinOverlapping() {
    int kept = 0;
    for (Word word : words) {
      if (kept > 0 && word.start < words.get(kept - 1).end) {
        Word before = words.get(kept - 1);
        before.end = Math.max(before.end, word.end);
        before.exactEnd = Math.max(before.exactEnd, word.exactEnd);
      } else if (word.start < word.end) {
        words.set(kept++, word);
      }
    }
    words.subList(kept, words.size()).clear();
  }

  int clauses() {
    return counts.length;
  }

  /** How often the clause has matched. */
  int count(int clause) {
    return counts[clause];
  }

  @Override
  public boolean hasEnough(int clause) {
    return counts[clause] >= enough;
  }

  /** Whether every clause has enough. */
  @Override
  public boolean haveEnough() {
    return fullClauses == counts.length;
  }

  /** Whether no clause has enough, so that every match is marked. */
  boolean areAll() {
    return fullClauses == 0;
  }

  @Override
  public long awaitsUpTo() {
    return lastOpenPosition;
  }

  @Override
  public long countsUpTo() {
    return lastReachedPosition;
  }

  @Override
  public void add(String term, int start, int end, int position) {
    int clause = sought.clauseOf(term);
    List<Phrase> phrases = sought.phrasesWith(term);
    if (phrases.isEmpty()
        && candidates.isEmpty()
        && (clause == SoughtTerms.NO_CLAUSE || hasEnough(clause))) {
      return;
    }
    var word = new Word(start, end, position);
    // The two forms of a word with an okina.
    mayOverlap |= position == lastPosition;
    lastPosition = position;
    if (clause != SoughtTerms.NO_CLAUSE && !hasEnough(clause)) {
      mark(word, clause);
      countMatch(clause);
    }
    if (!phrases.isEmpty()) {
      remember(word, phraseWords.computeIfAbsent(term, _ -> new ArrayList<>()));
    }
    for (int i = 0; i < candidates.size(); i++) {
      int taken = candidates.get(i).offer(term, word);
      if (taken > 0) {
        chargeWords(taken);
        lastReachedPosition =
            Math.max(lastReachedPosition, position + candidates.get(i).rule().reach());
      }
    }
    account.poll(phrases.size());
    for (Phrase phrase : phrases) {
      if (!hasEnough(phrase.clause())) {
        lastOpenPosition = Math.max(lastOpenPosition, position + phrase.reach());
        matchUpTo(word, phrase);
      }
    }
  }

  /** Marks what the rules of proximity match, once it has been given the whole text. */
  void markRules(FieldText text) {
    for (SoughtRule.Candidates each : candidates) {
      int clause = each.rule().clause();
      counts[clause] = each.mark(text, word -> mark(word, clause));
    }
  }

  @Override
  public void close() {
    account.refund(chargedBytes);
  }

  private void remember(Word word, List<Word> seen) {
    if (seen.size() >= MANY_WORDS
        && word.position - seen.get(seen.size() / 2).position > sought.longestReach()) {
      chargeWords(-(seen.size() / 2));
      seen.subList(0, seen.size() / 2).clear();
    }
    chargeWords(1);
    seen.add(word);
  }

  private void matchUpTo(Word last, Phrase phrase) {
    boolean exact = phrase.query().slop() == 0;
    account.poll(phrase.query().terms().size());
    List<Word> match =
        exact ? exactlyUpTo(last.position, phrase.query()) : looselyUpTo(last.position, phrase);
    if (match.isEmpty()) {
      return;
    }
    countMatch(phrase.clause());
    Word first = last;
    for (Word word : match) {
      mark(word, phrase.clause());
      first = word.start < first.start ? word : first;
    }
    if (exact) {
      first.exactEnd = last.end;
    } else if (first.looseEnd == 0) {
      first.looseEnd = last.end;
    }
  }

  private void mark(Word word, int clause) {
    if (word.clause == SoughtTerms.NO_CLAUSE) {
      chargeWords(1);
      words.add(word);
    }
    word.clause = clause;
  }

  private void chargeWords(int count) {
    chargedBytes += (long) WORD_BYTES * count;
    account.charge((long) WORD_BYTES * count);
  }

  private void countMatch(int clause) {
    fullClauses += ++counts[clause] == enough ? 1 : 0;
  }

  private List<Word> exactlyUpTo(int last, Query.Phrase phrase) {
    var match = new ArrayList<Word>();
    for (int i = phrase.terms().size() - 1; i >= 0; i--) {
      int wanted = last - phrase.positions().getLast() + phrase.positions().get(i);
      List<Word> seen = phraseWords.getOrDefault(phrase.terms().get(i), List.of());
      int at = Bisection.first(0, seen.size(), each -> seen.get(each).position >= wanted);
      if (at == seen.size() || seen.get(at).position != wanted) {
        return List.of();
      }
      match.add(seen.get(at));
    }
    return match;
  }

  /** As in Lucene's highlighter, the words of a phrase with slop may stand in any order. */
  private List<Word> looselyUpTo(int last, Phrase phrase) {
    var match = new ArrayList<Word>();
    for (var term : phrase.repeats().entrySet()) {
      List<Word> seen = phraseWords.getOrDefault(term.getKey(), List.of());
      int first = seen.size() - term.getValue();
      if (first < 0 || last - seen.get(first).position > phrase.reach()) {
        return List.of();
      }
      match.addAll(seen.subList(first, seen.size()));
    }
    return match;
  }
}
