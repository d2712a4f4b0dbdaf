package quillstone.api.query;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.search.IndexSearcher;
import org.jspecify.annotations.Nullable;
import quillstone.analysis.InvalidValueException;
import quillstone.http.ApiException;
import quillstone.model.schema.Analyzers;
import quillstone.model.schema.Analyzers.Token;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.Mapping.Field;
import quillstone.model.schema.Readings;
import quillstone.model.schema.TermSpelling;
import quillstone.model.search.ProximityRule;
import quillstone.model.search.Query;

/**
 * Queries for text that is analyzed as the field's own is. Each is null if the text has no terms.
 * One instance serves one request, and stops it as soon as it has too many.
 */
final class TextQueries {
  /** A phrase whose readings have no more terms in all leaves room for other fields and clauses. */
  private static final int FEW_TERMS = 256;

  /** The same where each reading is searched once for each of its endings. */
  private static final int FEW_OPEN_TERMS = 64;

  /**
   * Of all texts in all fields. A phrase is one clause, so these are more than a query's clauses.
   */
  private static final int MAX_TERMS = 4096;

  private final FieldExpansion expansion;
  private int termsLeft = MAX_TERMS;

  // The same text is as a rule searched in several fields, one after the other.
  private String lastText = "";
  private final Map<Analyzer, List<Token>> lastTokens = HashMap.newHashMap(2);

  private boolean synonymsAsPhrases = true;

  TextQueries(FieldExpansion expansion) {
    this.expansion = expansion;
  }

  /** Lets its texts have as many terms as {@link FieldExpansion} allows clauses. */
  void liftLimit() {
    termsLeft = FieldExpansion.MAX_CLAUSES;
  }

  /** Whether a synonym of several words must be found as a phrase, from now on. */
  void readSynonymsAsPhrases(boolean wanted) {
    synonymsAsPhrases = wanted;
  }

  /** Nobody has asked for that phrase, so a field without positions takes its words. */
  private boolean asPhrases(Field field) {
    return synonymsAsPhrases && !field.distinctTerms();
  }

  /** All of the text's terms, or any of them. */
  @Nullable Query words(Field field, String text, boolean all, DateMath dates) {
    if (field.type() != Mapping.Type.TEXT) {
      return ValueQueries.term(field, text, dates);
    }
    List<Query> terms = terms(field, text);
    return terms.isEmpty() ? null : Queries.joined(terms, all);
  }

  @Nullable Query phrase(Field field, String text, int slop, DateMath dates) {
    if (field.type() != Mapping.Type.TEXT) {
      return ValueQueries.term(field, text, dates);
    }
    return textPhrase(field, text, slop, /* open= */ null);
  }

  /**
   * The same for a text field.
   *
   * @param open gives what a term or phrase stands for whose last word may be unfinished. Null if
   *     it may not
   */
  @Nullable Query textPhrase(
      Field field, String text, int slop, @Nullable UnaryOperator<Query> open) {
    List<Token> tokens = tokens(field, Analyzers.ofPhrases(field), text);
    UnaryOperator<Query> ending = open == null ? UnaryOperator.identity() : open;
    int few =
        Math.min(
            open == null ? FEW_TERMS : FEW_OPEN_TERMS, MAX_TERMS / 4 / expansion.fieldsAtHand());
    if (Readings.hasThird(field)
        ? TermGraph.isRowOfManyChoices(tokens, 1, few)
        : slop == 0 && open == null && TermGraph.isRowOfManyChoices(tokens, 2, FEW_TERMS)) {
      ProximityRule row = rowOfChoices(field, tokens, ending);
      return slop == 0
          ? ProximityRules.intervals(field, row)
          : ProximityRules.sloppy(field, row, slop);
    }
    if (tokens.isEmpty()) {
      return null;
    }
    Query readings = bestOf(tokens, reading -> ending.apply(reading.phrase(field.name(), slop)));
    if (slop == 0 || !Readings.hasThird(field) || !TermGraph.repeatsAChoice(tokens)) {
      return readings;
    }
    // A reading with two forms of a word would let one word of the text stand for both.
    // The filter must be no narrower than the readings, so the gaps that it lacks add to its slop.
    int reach =
        Math.clamp((long) slop + TermGraph.gapsBesideSynonyms(tokens), 0, Integer.MAX_VALUE);
    Query apart = ProximityRules.sloppy(field, rowOfChoices(field, tokens, ending), reach);
    var both = new Query.Bool(List.of(readings), List.of(), List.of(apart), List.of(), 0);
    return new Query.DisMax(List.of(both), 0);
  }

  /** A phrase for each reading would multiply all choices. Here they only add up. */
  private ProximityRule rowOfChoices(Field field, List<Token> tokens, UnaryOperator<Query> ending) {
    var rules = new ArrayList<ProximityRule>();
    int end = tokens.getFirst().position();
    List<List<Token>> parts = TermGraph.parts(tokens);
    for (List<Token> part : parts) {
      boolean isLast = rules.size() == parts.size() - 1;
      ProximityRule choice = choice(field, part, isLast ? ending : UnaryOperator.identity());
      rules.add(ProximityRules.after(part.getFirst().position() - end, choice));
      end = TermGraph.endOf(part);
    }
    return ProximityRules.near(rules, ProximityRule.Order.ORDERED, 0);
  }

  /** Intervals multiply choices of several words, so those that differ in the last are one. */
  private ProximityRule choice(Field field, List<Token> part, UnaryOperator<Query> ending) {
    var byStart = new LinkedHashMap<TermGraph.Reading, List<Query>>();
    for (TermGraph.Reading each : readings(part)) {
      List<String> start = each.terms().subList(0, each.terms().size() - 1);
      byStart
          .computeIfAbsent(new TermGraph.Reading(start, each.positions()), _ -> new ArrayList<>())
          .add(ending.apply(new Query.Term(field.name(), each.terms().getLast())));
    }
    var choices = new ArrayList<ProximityRule>();
    byStart.forEach(
        (start, lasts) -> {
          List<Query> words = start.words(field.name());
          words.add(Queries.bestOf(lasts, 0));
          choices.add(ProximityRules.row(field, words, start.positions()));
        });
    return ProximityRules.anyOf(choices);
  }

  /**
   * Terms that start with the text.
   *
   * @param analyze whether to cut and stem the text first, and take only its last term as a prefix
   */
  @Nullable Query prefix(Field field, String text, boolean analyze, boolean all) {
    if (!analyze || field.type() != Mapping.Type.TEXT) {
      return startingWith(field, text);
    }
    List<List<Token>> parts = TermGraph.parts(tokens(field, Analyzers.ofQueries(field), text));
    if (parts.isEmpty()) {
      return null;
    }
    List<Token> last = parts.removeLast();
    List<Query> clauses = clauses(field, parts);
    clauses.add(
        bestOf(
            last,
            reading -> {
              List<Query> terms = reading.words(field.name());
              terms.set(terms.size() - 1, ValueQueries.prefix(field, reading.terms().getLast()));
              return Queries.joined(terms, true);
            }));
    return Queries.joined(clauses, all);
  }

  /**
   * The words of a {@code match} on a text field. As in OpenSearch, a choice among single synonyms
   * is neither fuzzy nor a prefix, and one among longer synonyms, or after a stop word, counts
   * towards a minimum even alone.
   *
   * @param near gives what a whole word stands for
   * @param open gives what a term or phrase does whose last word may be unfinished. Null if none
   *     may
   */
  @Nullable Query matching(
      Field field,
      String text,
      boolean all,
      Function<String, Query> near,
      @Nullable UnaryOperator<Query> open) {
    List<List<Token>> parts = TermGraph.parts(tokens(field, Analyzers.ofQueries(field), text));
    var clauses = new ArrayList<Query>(parts.size());
    // OpenSearch does not ask whether the last word of a graph is finished.
    boolean isGraph =
        open != null
            && parts.stream()
                .flatMap(List::stream)
                .anyMatch(token -> token.end() - token.position() > 1);
    int left = parts.size();
    for (List<Token> part : parts) {
      boolean isOpen =
          open != null && --left == 0 && (isGraph || Analyzers.endsInOpenWord(field, text));
      if (part.size() == 1 && !isOpen) {
        clauses.add(near.apply(part.getFirst().term()));
      } else if (isLoose(field, part)) {
        clauses.addAll(
            wordByWord(
                part,
                (words, last) ->
                    matching(field, words, false, near, isOpen && last ? open : null)));
      } else if (TermGraph.isOfSynonyms(part)) {
        clauses.addAll(clauses(field, List.of(part)));
      } else {
        clauses.add(
            bestOf(
                part,
                reading -> matching(field, reading, asPhrases(field), near, isOpen ? open : null)));
      }
    }
    if (parts.size() == 1 && !all && isCountedAlone(parts.getFirst())) {
      return new Query.Bool(List.of(), clauses, List.of(), List.of(), 0);
    }
    return clauses.isEmpty() ? null : Queries.joined(clauses, all);
  }

  private static boolean isCountedAlone(List<Token> part) {
    return TermGraph.isLong(part) || (part.size() > 1 && part.getFirst().position() > 0);
  }

  private Query matching(
      Field field,
      TermGraph.Reading reading,
      boolean asPhrase,
      Function<String, Query> near,
      @Nullable UnaryOperator<Query> open) {
    List<String> terms = reading.terms();
    if (terms.size() > 1 && asPhrase) {
      Query phrase = reading.phrase(field.name(), 0);
      return open == null ? phrase : open.apply(phrase);
    }
    var words = new ArrayList<Query>();
    terms.subList(0, terms.size() - 1).forEach(term -> words.add(near.apply(term)));
    words.add(
        open == null
            ? near.apply(terms.getLast())
            : open.apply(new Query.Term(field.name(), terms.getLast())));
    return Queries.joined(words, true);
  }

  /** A rule for each word of a text field's text, or each run that has several readings. */
  List<ProximityRule> rules(Field field, String text) {
    List<List<Token>> parts = TermGraph.parts(tokens(field, Analyzers.ofQueries(field), text));
    var rules = new ArrayList<ProximityRule>();
    int end = 0;
    for (List<Token> part : parts) {
      int gap = parts.size() == 1 ? 0 : part.getFirst().position() - end;
      for (Query clause :
          isLoose(field, part)
              ? wordByWord(part, /* repeats= */ false, (words, _) -> words.phrase(field.name(), 0))
              : List.of(bestOf(part, reading -> reading.phrase(field.name(), 0)))) {
        rules.add(ProximityRules.after(gap, ProximityRules.of(field, clause)));
        gap = 0;
      }
      end = TermGraph.endOf(part);
    }
    return rules;
  }

  /** The terms near a word of a query string, which is neither cut nor stemmed. */
  static Query fuzzy(Field field, String word, Fuzziness fuzziness) {
    Fuzziness.requireTerms(field);
    return fuzziness.near(field, TermSpelling.typed(field).term(word));
  }

  /** The terms that start with such a word. */
  static Query startingWith(Field field, String word) {
    return ValueQueries.fitting(field, TermSpelling.typed(field).prefix(word));
  }

  /** The terms that fit such a word, which has wildcards. */
  static Query wildcard(Field field, String pattern) {
    return ValueQueries.fitting(field, TermSpelling.typed(field).pattern(pattern));
  }

  /**
   * The first {@code limit} terms. Unlike a value that does not fit, a failure is never excused.
   */
  static List<Token> tokens(Field field, Analyzer analyzer, String text, int limit) {
    try {
      return Analyzers.tokens(analyzer, text, limit);
    } catch (InvalidValueException e) {
      throw ApiException.badRequest("cannot query field [" + field.name() + "]: " + e.getMessage());
    }
  }

  private List<Query> terms(Field field, String text) {
    return clauses(field, TermGraph.parts(tokens(field, Analyzers.ofQueries(field), text)));
  }

  /** A clause for each word, or for each run of words that has several readings. */
  private List<Query> clauses(Field field, List<List<Token>> parts) {
    var clauses = new ArrayList<Query>(parts.size());
    for (List<Token> part : parts) {
      if (isLoose(field, part)) {
        clauses.addAll(
            wordByWord(part, (words, _) -> Queries.joined(words.words(field.name()), true)));
        continue;
      }
      clauses.add(
          part.size() == 1
              ? new Query.Term(field.name(), part.getFirst().term())
              : bestOf(
                  part,
                  reading ->
                      asPhrases(field)
                          ? reading.phrase(field.name(), 0)
                          : Queries.joined(reading.words(field.name()), true)));
    }
    return clauses;
  }

  /** The best of the tokens' readings. */
  private Query bestOf(List<Token> tokens, Function<TermGraph.Reading, Query> build) {
    var queries = new ArrayList<Query>(1);
    readings(tokens).forEach(reading -> queries.add(build.apply(reading)));
    return Queries.bestOf(queries, 0);
  }

  private static boolean isLoose(Field field, List<Token> part) {
    return TermGraph.isLong(part)
        && part.stream().anyMatch(Token::isSynonym)
        && !hasOneWordForSeveral(part)
        && Analyzers.hasLooseSynonyms(field);
  }

  /** There the older filter gives a graph too, and OpenSearch asks for phrases. */
  private static boolean hasOneWordForSeveral(List<Token> part) {
    int start = part.getFirst().position();
    int end = TermGraph.endOf(part);
    return part.stream().anyMatch(it -> !it.isSynonym() && it.position() > start)
        && part.stream()
            .anyMatch(it -> it.isSynonym() && it.position() == start && it.end() == end);
  }

  private List<Query> wordByWord(
      List<Token> part, BiFunction<TermGraph.Reading, Boolean, Query> build) {
    return wordByWord(part, /* repeats= */ true, build);
  }

  /**
   * As the older filter has it, a clause for each word of the text, which a synonym's word at that
   * place meets too. The last stands for all that is left of each reading.
   *
   * @param repeats whether a shorter synonym's last word may meet the further clauses
   * @param build is told whether the words are the last
   */
  private List<Query> wordByWord(
      List<Token> part, boolean repeats, BiFunction<TermGraph.Reading, Boolean, Query> build) {
    List<TermGraph.Reading> readings = readings(part);
    var sizes = readings.stream().mapToInt(each -> each.terms().size()).summaryStatistics();
    long typed =
        part.stream().filter(it -> !it.isSynonym()).map(Token::position).distinct().count();
    int count = typed == 0 ? sizes.getMax() : (int) Math.min(typed, sizes.getMax());
    // Without repeats, the text's own reading must reach the last clause, and it may be any.
    count = !repeats && (typed == 0 || sizes.getMin() == 1) ? sizes.getMin() : count;
    var clauses = new ArrayList<Query>(count);
    for (int place = 0; place < count; place++) {
      boolean last = place == count - 1;
      var choices = new LinkedHashSet<Query>();
      for (TermGraph.Reading each : readings) {
        int size = each.terms().size();
        int from = Math.min(place, size - 1);
        if (repeats || from == place) {
          choices.add(build.apply(each.slice(from, last ? size : from + 1), last));
        }
      }
      clauses.add(Queries.bestOf(List.copyOf(choices), 0));
    }
    return clauses;
  }

  private List<TermGraph.Reading> readings(List<Token> tokens) {
    termsLeft += tokens.size();
    List<TermGraph.Reading> readings = TermGraph.readings(tokens, termsLeftForOneText());
    readings.forEach(reading -> termsLeft -= reading.terms().size());
    return readings;
  }

  private int termsLeftForOneText() {
    return Math.min(termsLeft, IndexSearcher.getMaxClauseCount());
  }

  private List<Token> tokens(Field field, Analyzer analyzer, String text) {
    if (!text.equals(lastText)) {
      lastText = text;
      lastTokens.clear();
    }
    List<Token> tokens =
        lastTokens.computeIfAbsent(
            analyzer, _ -> tokens(field, analyzer, text, termsLeftForOneText() + 1));
    if (tokens.size() > termsLeftForOneText()) {
      throw new IndexSearcher.TooManyClauses();
    }
    termsLeft -= tokens.size();
    return tokens;
  }
}
