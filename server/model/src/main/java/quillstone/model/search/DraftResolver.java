package quillstone.model.search;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;
import org.jspecify.annotations.Nullable;
import quillstone.model.search.WordPattern.Variant;

/**
 * Makes plain clauses of one query's {@linkplain QueryDraft drafts}. A term that is to be scored by
 * another count than the statistics have for it gets a boost that makes up the difference.
 *
 * <p>Invariant: counts that it is given stay as they are. A later page brings those of the first,
 * and so has the same scores.
 *
 * <p>A search is ranked in later snapshots than its terms were found in, so each of its lists of
 * terms ends in {@link Query.LaterTerms}.
 */
public final class DraftResolver {
  /** The units in an idf of 1, where statistics hold a sum of those. */
  private static final double IDF_UNITS = 1L << 32;

  private final Statistics found;
  private final Statistics statistics;
  private final Map<WordPattern, Long> cuts = new HashMap<>();

  /** The drafts to resolve, or none for all. */
  private List<QueryDraft> only = List.of();

  /** Whether a draft at this place in the query is left, though the filter has its like. */
  private boolean defers;

  private boolean opensLists;

  /** What the terms were found among, until a clause carries that. */
  private @Nullable Query among;

  /**
   * Prepares to resolve.
   *
   * @param given those of the query's {@link ScoredTerms}
   * @param found the answer to the {@link #expansionOf} its drafts
   */
  public DraftResolver(Statistics given, Statistics found) {
    this.found = found;
    statistics =
        new Statistics(
            new LinkedHashMap<>(found.fields()), new LinkedHashMap<>(given.documentFrequencies()));
    statistics.fields().putAll(given.fields());
  }

  /** The query's drafts, scored or not. */
  public static List<QueryDraft> draftsOf(Query query) {
    var drafts = new ArrayList<QueryDraft>(0);
    collect(query, drafts);
    return drafts;
  }

  /** Those of all its queries. */
  public static List<QueryDraft> draftsOf(Search search) {
    List<QueryDraft> drafts = draftsOf(search.query());
    collect(SideQueries.of(search), drafts);
    return drafts;
  }

  /**
   * What to find out next for a search with these drafts. The terms of a {@link QueryDraft.Shown}
   * filter's own drafts come first, as the others depend on what that matches.
   */
  public static Task.Expand expansionOf(List<QueryDraft> drafts) {
    Query filter = filterIn(drafts);
    List<QueryDraft> first = filter == null ? List.of() : draftsOf(filter);
    return first.isEmpty()
        ? new Task.Expand(patternsOf(drafts).stream().map(DraftResolver::withNext).toList(), filter)
        : new Task.Expand(patternsOf(first), null);
  }

  /** One term more shows where the list was cut. */
  private static WordPattern withNext(WordPattern pattern) {
    return pattern.limitedTo(pattern.limit() + 1);
  }

  /**
   * What must be measured to stand in for an expansion's answer, if anything. Terms that were found
   * among a filter's matches are scored by all their holders, even in shards that show none.
   */
  public static Task.@Nullable Measure recountOf(
      Search search, Task.Expand expansion, Statistics found) {
    if (expansion.among() == null || expansion.named() != null || !ScoredTerms.hasScores(search)) {
      return null;
    }
    var chosen = new LinkedHashSet<Query.Term>();
    for (WordPattern pattern : expansion.patterns()) {
      for (Variant variant : pattern.choose(found.documentFrequencies().keySet())) {
        chosen.add(new Query.Term(pattern.field(), variant.text()));
      }
    }
    return chosen.isEmpty() ? null : new Task.Measure(List.copyOf(chosen));
  }

  /** Whether its statistics must come from its expansion, and not from the whole collection. */
  public static boolean keepsSecrets(Search search) {
    for (QueryDraft draft : draftsOf(search.query())) {
      if (draft instanceof QueryDraft.Shown shown && shown.secret()) {
        return true;
      }
    }
    return false;
  }

  private static @Nullable Query filterIn(List<QueryDraft> drafts) {
    for (QueryDraft draft : drafts) {
      if (draft instanceof QueryDraft.Shown(Query filter, _)) {
        return filter;
      }
    }
    return null;
  }

  public static List<WordPattern> patternsOf(List<QueryDraft> drafts) {
    return drafts.stream()
        .flatMap(draft -> QueryDraft.patternsOf(draft).stream())
        .distinct()
        .toList();
  }

  private static void collect(List<Query> clauses, List<QueryDraft> drafts) {
    for (int i = 0; i < clauses.size(); i++) {
      collect(clauses.get(i), drafts);
    }
  }

  private static void collect(Query query, List<QueryDraft> drafts) {
    switch (query) {
      case Query.Bool bool -> {
        collect(bool.must(), drafts);
        collect(bool.should(), drafts);
        collect(bool.filter(), drafts);
        collect(bool.mustNot(), drafts);
      }
      case Query.DisMax best -> collect(best.clauses(), drafts);
      case Query.Boost boost -> collect(boost.query(), drafts);
      case Query.ConstantScore constant -> collect(constant.query(), drafts);
      case Query.Draft(QueryDraft draft) -> drafts.add(draft);
      default -> {}
    }
  }

  /** What to score the query on, once it is resolved. */
  public Statistics statistics() {
    return statistics;
  }

  /**
   * A digest of the terms chosen for each pattern that reached its limit, or 0 if none did. Only
   * there can one term push another out.
   */
  public long cutTerms() {
    return cuts.values().stream().mapToLong(Long::longValue).sum();
  }

  /**
   * It leaves the drafts that need a further expansion, and another resolver. Beside a secret
   * filter's own, those are all that are scored.
   */
  public Search resolve(Search search) {
    Query filter = filterIn(draftsOf(search.query()));
    only = filter == null ? List.of() : draftsOf(filter);
    defers = !only.isEmpty() && keepsSecrets(search);
    opensLists = only.isEmpty() && !search.closesLists();
    among = filter;
    return SideQueries.changed(search.matching(resolve(search.query())), this::resolve);
  }

  public Query resolve(Query query) {
    return switch (query) {
      case Query.Draft(QueryDraft.Shown(Query filter, boolean secret)) ->
          only.isEmpty()
              ? new Query.MatchAll()
              : new Query.Draft(new QueryDraft.Shown(unscored(filter), secret));
      case Query.Draft(QueryDraft draft)
          when defers || (!only.isEmpty() && !only.contains(draft)) ->
          query;
      case Query.Bool bool when only.isEmpty() && onlySaysWhatIsShown(bool) ->
          resolve(bool.must().getFirst());
      case Query.Bool bool ->
          new Query.Bool(
              resolve(bool.must()),
              bool.minimumShouldMatch() > 1 ? resolve(bool.should()) : flattened(bool.should()),
              bool.filter().stream().map(this::unscored).toList(),
              bool.mustNot().stream().map(this::unscored).toList(),
              bool.minimumShouldMatch());
      case Query.DisMax best -> new Query.DisMax(resolve(best.clauses()), best.tieBreaker());
      case Query.Boost boost -> new Query.Boost(resolve(boost.query()), boost.boost());
      case Query.ConstantScore constant -> new Query.ConstantScore(unscored(constant.query()));
      case Query.Draft(QueryDraft.Variants(WordPattern pattern)) -> anyVariant(pattern);
      case Query.Draft(QueryDraft.OpenPhrase open) -> anyEnding(open);
      case Query.Draft(QueryDraft.AcrossFields across) -> bestField(across);
      case Query.Draft(QueryDraft.OpenProximity(Query.Proximity open)) -> weighed(open);
      default -> query;
    };
  }

  private Query unscored(Query clause) {
    boolean outside = defers;
    defers = false;
    Query resolved = resolve(clause);
    defers = outside;
    return resolved;
  }

  private static boolean onlySaysWhatIsShown(Query.Bool bool) {
    return bool.must().size() == 1
        && bool.filter().size() == 1
        && bool.filter().getFirst() instanceof Query.Draft(QueryDraft.Shown shown)
        && bool.equals(shown.around(bool.must().getFirst()));
  }

  private List<Query> resolve(List<Query> clauses) {
    return clauses.stream().map(this::resolve).toList();
  }

  /** One flat disjunction is pruned far better than several within another. */
  private List<Query> flattened(List<Query> optional) {
    var flat = new ArrayList<Query>();
    for (Query clause : optional) {
      Query plain = resolve(clause);
      boolean isList = clause instanceof Query.Draft && plain instanceof Query.Bool;
      flat.addAll(isList ? ((Query.Bool) plain).should() : List.of(plain));
    }
    return flat;
  }

  private Query anyVariant(WordPattern pattern) {
    var clauses = new ArrayList<Query>();
    List<Variant> variants = variants(pattern);
    float idf = statistics.idf(pattern.blended());
    variants.forEach(variant -> clauses.add(TermLists.term(pattern, variant, idf, statistics)));
    if (opensLists) {
      clauses.add(later(pattern, null, idf));
    }
    return clauses.size() <= 1
        ? onlyOrNone(clauses)
        : new Query.Bool(List.of(), clauses, List.of(), List.of(), 0);
  }

  private Query anyEnding(QueryDraft.OpenPhrase open) {
    Query.Phrase phrase = open.phrase();
    List<Variant> variants = variants(open.pattern());
    double idf =
        QueryDraft.termsOf(open).stream().mapToDouble(statistics::idf).sum()
            + statistics.idf(open.pattern().blended());
    var clauses = new ArrayList<Query>();
    variants.forEach(variant -> clauses.add(TermLists.phrase(phrase, variant, idf, statistics)));
    if (opensLists) {
      clauses.add(later(open.pattern(), phrase, (float) idf));
    }
    return clauses.size() <= 1 ? onlyOrNone(clauses) : new Query.DisMax(clauses, 0);
  }

  private Query weighed(Query.Proximity open) {
    var counted = new HashSet<Query.Term>();
    double idf = 0;
    for (WordPattern pattern : ProximityTerms.patterns(open)) {
      List<Query.Term> terms =
          textsOf(chosen(pattern)).stream()
              .map(text -> new Query.Term(open.field(), text))
              .toList();
      long units =
          ProximityTerms.weighs(open, pattern)
              ? Math.round(IDF_UNITS * idfOfUncounted(terms, found, counted))
              : 0;
      idf +=
          statistics.documentFrequencies().computeIfAbsent(pattern.summed(), _ -> units)
              / IDF_UNITS;
    }
    idf += idfOfUncounted(ProximityTerms.named(open), statistics, counted);
    ProximityRule rule =
        opensLists
            ? ProximityRule.withWords(open.rule(), this::laterWord)
            : TermLists.spelledOut(open.rule(), pattern -> textsOf(variants(pattern)));
    return new Query.Proximity(open.field(), rule, open.spans(), open.spans() ? (float) idf : 0);
  }

  private Query laterWord(Query word) {
    return word instanceof Query.Draft(QueryDraft.Variants(WordPattern pattern))
        ? later(pattern, null, 0)
        : word;
  }

  private Query later(WordPattern pattern, Query.@Nullable Phrase phrase, float idf) {
    List<String> texts =
        withNext(pattern).choose(found.documentFrequencies().keySet()).stream()
            .map(Variant::text)
            .toList();
    boolean cut = texts.size() > pattern.limit();
    var later =
        new Query.LaterTerms(
            pattern,
            phrase,
            cut ? texts.subList(0, pattern.limit()) : texts,
            cut ? texts.getLast() : null,
            idf,
            among);
    among = null;
    return later;
  }

  /** As in Lucene's spans, a term that no document holds weighs nothing. */
  private double idfOfUncounted(
      List<Query.Term> terms, Statistics counts, Set<Query.Term> counted) {
    double idf = 0;
    for (Query.Term term : terms) {
      if (count(counts, term) > 0 && counted.add(term)) {
        idf += statistics.idf(term.field(), count(counts, term));
      }
    }
    return idf;
  }

  private static List<String> textsOf(List<Variant> variants) {
    return variants.stream().map(Variant::text).toList();
  }

  private List<Variant> chosen(WordPattern pattern) {
    List<Variant> chosen = pattern.choose(found.documentFrequencies().keySet());
    if (chosen.size() == pattern.limit()) {
      cuts.put(pattern, digest(pattern, chosen));
    }
    return chosen;
  }

  /** The pattern's terms, all of which the statistics then have. */
  private List<Variant> variants(WordPattern pattern) {
    List<Variant> variants = chosen(pattern);
    List<Query.Term> terms =
        variants.stream().map(each -> new Query.Term(pattern.field(), each.text())).toList();
    long most = terms.stream().mapToLong(term -> count(found, term)).max().orElse(0);
    long blended = statistics.documentFrequencies().computeIfAbsent(pattern.blended(), _ -> most);
    terms.forEach(term -> statistics.documentFrequencies().putIfAbsent(term, blended));
    return variants;
  }

  private static long digest(WordPattern pattern, List<Variant> variants) {
    var text = new StringBuilder(pattern.field()).append('\0').append(pattern.blended().text());
    variants.forEach(variant -> text.append('\0').append(variant.text()));
    return StringHelper.murmurhash3_x64_128(new BytesRef(text))[0];
  }

  /** As in OpenSearch, each field where it is rarer counts one document more, and so loses ties. */
  private Query bestField(QueryDraft.AcrossFields across) {
    List<Long> counts = across.terms().stream().map(term -> count(statistics, term)).toList();
    long most = counts.stream().mapToLong(count -> count).max().orElse(0);
    var clauses = new ArrayList<Query>();
    for (int i = 0; i < counts.size(); i++) {
      long own = counts.get(i);
      long blended = most + counts.stream().filter(other -> other > own).distinct().count();
      Query.Term term = across.terms().get(i);
      Statistics.Field totals = statistics.fields().get(term.field());
      long holders = totals == null ? blended : Math.min(blended, totals.documents());
      float ratio = statistics.idf(term.field(), holders) / statistics.idf(term);
      clauses.add(TermLists.boosted(term, across.boosts().get(i) * ratio));
    }
    return new Query.DisMax(clauses, across.tieBreaker());
  }

  private static long count(Statistics counts, Query.Term term) {
    return counts.documentFrequencies().getOrDefault(term, 0L);
  }

  private static Query onlyOrNone(List<Query> clauses) {
    return clauses.isEmpty() ? new Query.MatchNone() : clauses.getFirst();
  }
}
