package quillstone.search.highlight;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quillstone.analysis.WordAnalyzer;
import quillstone.model.schema.Analyzers;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Query;
import quillstone.search.account.SearchAccount;

/**
 * What a query looks for in one field, as numbered <em>clauses</em>: terms, patterns, phrases and
 * rules of proximity. What it forbids is never marked.
 */
final class SoughtTerms {
  static final int NO_CLAUSE = -1;

  /** A stem starts like its word, but for its last letters: "possibility" becomes "possibl". */
  private static final int STEM_CHANGED_LETTERS = 2;

  private static final int MAX_OPENING_TERMS = 4;

  /** With more, searching the text for each would cost as much as analyzing it. */
  private static final int MAX_OPENINGS = 256;

  /** About the heap of one term or pattern that is sought, without its text. */
  private static final int TERM_BYTES = 128;

  /**
   * A phrase.
   *
   * @param repeats how often it has each of its terms
   */
  record Phrase(Query.Phrase query, int clause, Map<String, Integer> repeats) {
    /** The most positions from the first word of a match to its last. */
    long reach() {
      return (long) query.slop() + query.positions().getLast() - query.positions().getFirst();
    }
  }

  private record Pattern(Predicate<String> fits, int clause) {}

  private final SearchAccount account;
  private final Mapping.Field field;

  /** Whether what the query looks for in other fields counts too. */
  private final boolean anyField;

  private final Map<String, Integer> terms = new HashMap<>();
  private final List<Pattern> patterns = new ArrayList<>();
  private final Map<String, List<Phrase>> phrasesByTerm = new HashMap<>();
  private final List<SoughtRule> rules = new ArrayList<>(0);
  private final List<Opening> openings = new ArrayList<>();

  /** The terms of the openings' first words. */
  private final List<TermPattern> beginnings = new ArrayList<>();

  private @Nullable WordSkimmer skimmer;
  private boolean skims;
  private int clauses;
  private long longestReach;

  SoughtTerms(Mapping.Field field, Query query, boolean anyField, SearchAccount account) {
    this.anyField = anyField;
    this.account = account;
    this.field = field;
    skims = field.type() == Mapping.Type.TEXT && field.analysis() != Mapping.Analysis.CUSTOM;
    add(query);
  }

  /** The same, for one who needs no positions: a custom analyzer's words may then be skipped. */
  SoughtTerms skimmingWords() {
    return skimmingIf(_ -> true);
  }

  /** The same, unless skimming would find terms that the index does not have. */
  SoughtTerms skimmingIndexedWords() {
    return skimmingIf(words -> !words.addsRepeats());
  }

  private SoughtTerms skimmingIf(Predicate<WordAnalyzer> suits) {
    WordAnalyzer words =
        clauses > 0 && field.analysis() == Mapping.Analysis.CUSTOM
            ? WordAnalyzer.of(Analyzers.of(field))
            : null;
    skimmer =
        words == null || !suits.test(words) ? null : WordSkimmer.of(words, beginnings, account);
    return this;
  }

  /** What stands in for the openings of a custom analyzer, if anything can. */
  @Nullable WordSkimmer skimmerOf(FieldText text) {
    return skimmer != null && skimmer.suits(text) ? skimmer : null;
  }

  /** Whether a part of a value has the terms that it has in the whole. */
  boolean takesParts(FieldText text) {
    return skimmerOf(text) != null || field.analysis() != Mapping.Analysis.CUSTOM;
  }

  Mapping.Field field() {
    return field;
  }

  int clauses() {
    return clauses;
  }

  /** The greatest {@link Phrase#reach}. */
  long longestReach() {
    return longestReach;
  }

  /** Where the matches may begin. Empty if all of a text must be analyzed. */
  List<Opening> openings() {
    return skims && openings.size() <= MAX_OPENINGS ? openings : List.of();
  }

  /** The clause that marks this term wherever it stands, or {@link #NO_CLAUSE}. */
  int clauseOf(String term) {
    account.poll((long) term.length() * (1 + patterns.size()));
    Integer clause = terms.get(term);
    for (int i = 0; clause == null && i < patterns.size(); i++) {
      clause = patterns.get(i).fits.test(term) ? patterns.get(i).clause : null;
    }
    return clause == null ? NO_CLAUSE : clause;
  }

  List<SoughtRule> rules() {
    return rules;
  }

  List<Phrase> phrasesWith(String term) {
    return phrasesByTerm.getOrDefault(term, List.of());
  }

  private void add(Query query) {
    account.poll(1);
    switch (query) {
      case Query.Term term when isOfField(term.field()) -> addTerm(term.text());
      case Query.Terms any when isOfField(any.field()) -> any.texts().forEach(this::addTerm);
      case Query.Phrase phrase when isOfField(phrase.field()) -> addPhrase(phrase);
      case Query.Wildcard like when isOfField(like.field()) -> addPattern(like);
      case Query.Regexp like when isOfField(like.field()) -> addPattern(like);
      case Query.Fuzzy like when isOfField(like.pattern().field()) -> addPattern(like);
      case Query.Proximity near when isOfField(near.field()) -> addRule(near);
      case Query.TermRange range when isOfField(range.field()) -> addPattern(range);
      case Query.Bool bool -> {
        bool.must().forEach(this::add);
        bool.should().forEach(this::add);
        bool.filter().forEach(this::add);
      }
      case Query.DisMax best -> best.clauses().forEach(this::add);
      case Query.Boost(Query inner, _) -> add(inner);
      case Query.ConstantScore(Query inner) -> add(inner);
      default -> {} // No words of this field.
    }
  }

  private void addTerm(String term) {
    account.charge(TERM_BYTES);
    if (terms.putIfAbsent(term, clauses) == null) {
      begin(TermPattern.of(term), clauses++);
    }
  }

  private void addPhrase(Query.Phrase query) {
    account.charge((long) TERM_BYTES * query.terms().size());
    var phrase = new Phrase(query, clauses++, new LinkedHashMap<>());
    query.terms().forEach(term -> phrase.repeats.merge(term, 1, Integer::sum));
    longestReach = Math.max(longestReach, phrase.reach());
    for (String term : phrase.repeats.keySet()) {
      phrasesByTerm.computeIfAbsent(term, _ -> new ArrayList<>()).add(phrase);
      if (query.slop() > 0) {
        begin(TermPattern.of(term), phrase.clause);
      }
    }
    if (query.slop() == 0) {
      openings.add(openingOf(phrase, 0));
      beginnings.add(TermPattern.of(query.terms().getFirst()));
    }
  }

  /** An exact phrase, from this term on. */
  private Opening openingOf(Phrase phrase, int term) {
    List<Integer> positions = phrase.query.positions();
    boolean followed =
        term + 1 < Math.min(positions.size(), MAX_OPENING_TERMS)
            && positions.get(term + 1) == positions.get(term) + 1;
    Opening next = followed ? openingOf(phrase, term + 1) : null;
    return opening(phrase.query.terms().get(term), true, next, phrase.clause);
  }

  private void addPattern(Query query) {
    TermPattern pattern = TermPattern.of(query, account);
    patterns.add(new Pattern(pattern.fits(), clauses));
    begin(pattern, clauses++);
  }

  private void addRule(Query.Proximity query) {
    var rule = new SoughtRule(query, clauses++, account);
    rules.add(rule);
    for (TermPattern word : rule.words()) {
      account.charge(TERM_BYTES);
      begin(word, rule.clause());
    }
  }

  private void begin(TermPattern word, int clause) {
    openings.add(opening(word.start(), word.whole(), null, clause));
    beginnings.add(word);
  }

  /** A match with no known start could be anywhere, and its opening is never used. */
  private Opening opening(String start, boolean whole, @Nullable Opening next, int clause) {
    if (start.isEmpty()) {
      skims = false;
      return new Opening(" ", false, null, clause);
    }
    if (field.analysis().keepsPlainWords()) {
      boolean cutOff = start.length() >= Opening.CUT_CHARS;
      return new Opening(start, whole && !cutOff, next, clause);
    }
    int length = Math.max(start.length() - STEM_CHANGED_LETTERS, 1);
    return new Opening(start.substring(0, length), false, null, clause);
  }

  private boolean isOfField(String name) {
    return anyField || name.equals(field.name());
  }
}
