package quillstone.testkit.search;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.document.Condition;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.SourceFilter;
import quillstone.model.schema.SourceParser;
import quillstone.model.search.Collapse;
import quillstone.model.search.DraftResolver;
import quillstone.model.search.Fetch;
import quillstone.model.search.Finding;
import quillstone.model.search.Hit;
import quillstone.model.search.HitOrder;
import quillstone.model.search.Query;
import quillstone.model.search.QueryDraft;
import quillstone.model.search.Search;
import quillstone.model.search.SortKey;
import quillstone.model.search.Statistics;
import quillstone.model.search.Task;
import quillstone.model.search.TermLists;
import quillstone.model.search.Value;
import quillstone.model.search.WordCounts;
import quillstone.model.search.WordPattern;
import quillstone.model.search.WordSlices;

/**
 * Answers tasks by reading every document. Each call takes the greatest change of every id, and
 * skips the deletion records among them. It makes no highlights. Thread-safe.
 */
public final class BruteForce {
  private final Mapping mapping;
  private final SourceParser parser;
  private final Map<Change, ParsedDocument> parsed = new ConcurrentHashMap<>();

  public BruteForce(Mapping mapping) {
    this.mapping = mapping;
    this.parser = new SourceParser(mapping);
  }

  public Finding run(Task task, Collection<Change> documents) {
    return switch (task) {
      case Task.Rank rank -> rank(rank, documents);
      case Task.Read read -> read(read, documents);
      case Task.Measure measure -> new Finding.Measured(measure(measure.terms(), documents));
      case Task.Expand expand -> new Finding.Measured(expand(expand, documents));
      case Task.Tally tally -> tally(tally, documents);
    };
  }

  private Task completed(Task task, Collection<Change> documents) {
    TermLists lists = TermLists.of(task);
    return lists == null
        ? task
        : lists.completedWith(termsOf(shownBy(lists.expansion(), documents), lists.expansion()));
  }

  private List<Change> shownBy(Task.Expand task, Collection<Change> documents) {
    Query among = requireNonNullElse(task.among(), new Query.MatchAll());
    return documents.stream()
        .filter(
            change ->
                live(List.of(change)).stream()
                    .anyMatch(each -> new Scoring(mapping, Statistics.NONE, each).matches(among)))
        .toList();
  }

  /** All that these documents have in the patterns' fields. */
  private Set<Query.Term> termsOf(List<Change> documents, Task.Expand task) {
    var terms = new LinkedHashSet<Query.Term>();
    for (String field : task.patterns().stream().map(WordPattern::field).distinct().toList()) {
      for (ParsedDocument document : live(documents)) {
        document.field(field).terms().forEach(text -> terms.add(new Query.Term(field, text)));
      }
    }
    return terms;
  }

  /** The patterns' terms with their counts, and the totals of their fields. */
  public Statistics expand(Task.Expand task, Collection<Change> documents) {
    List<Change> shown = shownBy(task, documents);
    Set<Query.Term> all = termsOf(shown, task);
    var chosen = new ArrayList<Query.Term>();
    var fields = new ArrayList<Query.Term>();
    for (WordPattern pattern : task.patterns()) {
      pattern.choose(all).forEach(each -> chosen.add(new Query.Term(pattern.field(), each.text())));
      fields.add(pattern.blended());
    }
    for (Query.Term term : requireNonNullElse(task.named(), List.<Query.Term>of())) {
      fields.add(term);
      if (live(shown).stream()
          .anyMatch(each -> each.field(term.field()).terms().contains(term.text()))) {
        chosen.add(term);
      }
    }
    return new Statistics(
        measure(fields, task.named() == null ? documents : shown).fields(),
        measure(chosen, shown).documentFrequencies());
  }

  /** What resolves the search's drafts among these documents, on these statistics. */
  public DraftResolver resolver(Search search, Statistics given, Collection<Change> documents) {
    Task.Expand expansion = DraftResolver.expansionOf(DraftResolver.draftsOf(search));
    Statistics found = expand(expansion, documents);
    Task.Measure recount = DraftResolver.recountOf(search, expansion, found);
    Statistics whole = recount == null ? found : measure(recount.terms(), documents);
    return new DraftResolver(given, new Statistics(found.fields(), whole.documentFrequencies()));
  }

  private Finding.Tallied tally(Task.Tally task, Collection<Change> documents) {
    List<String> fields = WordSlices.fieldsOf(mapping);
    var totals = new LinkedHashMap<String, Statistics.Field>();
    var holders = new TreeMap<BytesRef, long[]>();
    for (String field : fields) {
      int place = totals.size();
      Statistics measured = measure(List.of(new Query.Term(field, "")), documents);
      totals.put(field, measured.fields().getOrDefault(field, new Statistics.Field(0, 0)));
      live(documents).stream()
          .flatMap(document -> document.field(field).terms().stream().distinct())
          .map(BytesRef::new)
          .filter(word -> WordSlices.of(word) == task.slice())
          .filter(word -> word.length <= WordSlices.MAX_WORD_BYTES)
          .forEach(word -> holders.computeIfAbsent(word, _ -> new long[fields.size()])[place]++);
    }
    var rest = holders.tailMap(new BytesRef(task.from()));
    BytesRef end = rest.keySet().stream().skip(task.words()).findFirst().orElse(null);
    var words = new WordCounts.Builder(fields.size());
    (end == null ? rest : rest.headMap(end)).forEach(words::add);
    return new Finding.Tallied(
        totals, List.of(words.build()), end == null ? null : BytesRef.deepCopyOf(end).bytes);
  }

  /** Ranks on the statistics of these very documents. */
  public Finding.Ranked search(Search search, Collection<Change> documents) {
    Search plain = search.withClosedLists();
    Statistics statistics = statistics(search.query(), documents);
    while (!DraftResolver.draftsOf(plain).isEmpty()) {
      var resolver = resolver(plain, statistics, documents);
      plain = resolver.resolve(plain);
      statistics = resolver.statistics();
    }
    return rank(new Task.Rank(plain, statistics, 0), documents);
  }

  /** The statistics that the query needs. */
  public Statistics statistics(Query query, Collection<Change> documents) {
    var terms = new ArrayList<Query.Term>();
    collectTerms(query, terms);
    return measure(terms, documents);
  }

  /** Every term and each of their fields has an entry, even one that counts nothing. */
  public Statistics measure(List<Query.Term> terms, Collection<Change> documents) {
    List<ParsedDocument> live = live(documents);
    var fields = new LinkedHashMap<String, Statistics.Field>();
    var frequencies = new LinkedHashMap<Query.Term, Long>();
    for (Query.Term term : terms) {
      var contents = live.stream().map(document -> document.field(term.field())).toList();
      fields.put(
          term.field(),
          new Statistics.Field(
              contents.stream().filter(content -> content.length() > 0).count(),
              contents.stream().mapToLong(ParsedDocument.Content::length).sum()));
      frequencies.put(
          term, contents.stream().filter(content -> content.terms().contains(term.text())).count());
    }
    return new Statistics(fields, frequencies);
  }

  /** The total is always exact. */
  public Finding.Ranked rank(Task.Rank asked, Collection<Change> documents) {
    var task = (Task.Rank) completed(asked, documents);
    Search search = task.search();
    var order = new HitOrder(search.sort());
    var matches = new ArrayList<ParsedDocument>();
    var hits = new ArrayList<Hit>();
    for (ParsedDocument document : live(documents)) {
      var scoring = new Scoring(mapping, task.statistics(), document);
      OptionalDouble score = scoring.score(search.query(), 1);
      if (score.isPresent()) {
        matches.add(document);
        Query filter = search.postFilter();
        if (filter == null || scoring.matches(filter)) {
          hits.add(
              hit(
                  search,
                  document,
                  scoring.rescored(search.rescoring(), (float) score.getAsDouble())));
        }
      }
    }
    var buckets =
        new Buckets((query, each) -> new Scoring(mapping, task.statistics(), each).matches(query));
    List<Value> after = search.after();
    List<Hit> sorted =
        hits.stream()
            .filter(hit -> !search.sort().isEmpty() || task.floor().admits(hit.score(), hit.id()))
            .filter(hit -> after == null || order.compareValues(hit.sortValues(), after) > 0)
            .sorted(order)
            .toList();
    List<Hit> best = firstOfGroups(search.collapse(), sorted).limit(search.limit()).toList();
    return new Finding.Ranked(
        IntStream.range(0, best.size())
            .mapToObj(
                i ->
                    withTextOrStamp(
                        best.get(i),
                        i < search.fetch().firstHits()
                            || search.fetch().alsoIds().contains(best.get(i).id())))
            .toList(),
        hits.size(),
        true,
        search.facets().stream().map(facet -> buckets.count(facet, matches)).toList());
  }

  private static Stream<Hit> firstOfGroups(@Nullable Collapse collapse, List<Hit> sorted) {
    if (collapse == null) {
      return sorted.stream();
    }
    Map<Value, List<Hit>> groups =
        sorted.stream().collect(Collectors.groupingBy(Collapse::groupOf));
    return sorted.stream()
        .filter(
            hit ->
                requireNonNull(groups.get(Collapse.groupOf(hit))).stream()
                    .limit(collapse.hitsPerGroup())
                    .anyMatch(hit::equals));
  }

  private static Hit withTextOrStamp(Hit hit, boolean text) {
    return text
        ? hit.withTextOf(hit)
        : new Hit(
            hit.shard(),
            hit.id(),
            hit.version(),
            hit.score(),
            hit.sortValues(),
            new byte[0],
            Map.of(),
            hit.stamp(),
            null,
            null,
            false);
  }

  /** The hits are in the order of the keys. */
  private Finding read(Task.Read task, Collection<Change> documents) {
    Search search = Search.top(task.query(), task.keys().size(), task.fetch());
    return Finding.Ranked.of(
        live(documents).stream()
            .filter(document -> task.keys().contains(document.change().key()))
            .sorted(
                Comparator.comparingInt(document -> task.keys().indexOf(document.change().key())))
            .map(document -> hit(search, document, Float.NaN))
            .toList());
  }

  private List<ParsedDocument> live(Collection<Change> documents) {
    return documents.stream()
        .filter(change -> change.action() == Action.PUT)
        .map(change -> parsed.computeIfAbsent(change, _ -> ParsedDocument.of(change, parser)))
        .toList();
  }

  private Hit hit(Search search, ParsedDocument document, float score) {
    Change change = document.change();
    Fetch fetch = search.fetch();
    boolean scored =
        search.sort().isEmpty()
            || search.sort().stream().anyMatch(key -> key.field().equals(SortKey.SCORE));
    var keys = new ArrayList<>(search.sort());
    if (search.collapse() instanceof Collapse(String field, _)) {
      keys.add(new SortKey(field, false));
    }
    return new Hit(
        change.key().shard(),
        document.id(),
        change.version().number(),
        scored ? score : Float.NaN,
        keys.stream().map(key -> sortValue(key, document, score)).toList(),
        fetch.source()
            ? new SourceFilter(fetch.includes(), fetch.excludes()).apply(change.body())
            : new byte[0],
        Map.of(),
        change.version().latestStamp(),
        fetch.revisions() ? Condition.Unchanged.since(change.version()) : null,
        change.version().routing(),
        fetch.revisions() && change.version().unrouted());
  }

  private Value sortValue(SortKey key, ParsedDocument document, float score) {
    SortKey.Blend blend = key.blend();
    List<Value> values = document.field(key.field()).values;
    if (blend != null && !values.isEmpty()) {
      long[] numbers =
          values.stream().mapToLong(it -> ((Value.Numeric) it).value()).sorted().toArray();
      return new Value.Numeric(
          blend.of(requireNonNull(mapping.field(key.field())).type(), numbers));
    }
    return switch (key.field()) {
      case SortKey.SCORE -> new Value.Score(score);
      case SortKey.ID -> new Value.Text(document.id());
      default ->
          document.field(key.field()).values.stream()
              .min((a, b) -> HitOrder.compareValue(a, b, key.descending() != key.byLastValue()))
              .orElseGet(Value.Missing::new);
    };
  }

  private static void collectTerms(Query query, List<Query.Term> terms) {
    switch (query) {
      case Query.Term term -> terms.add(term);
      case Query.Phrase phrase ->
          phrase.terms().forEach(text -> terms.add(new Query.Term(phrase.field(), text)));
      case Query.Bool bool -> {
        bool.must().forEach(clause -> collectTerms(clause, terms));
        bool.should().forEach(clause -> collectTerms(clause, terms));
      }
      case Query.DisMax disMax -> disMax.clauses().forEach(clause -> collectTerms(clause, terms));
      case Query.Boost boost -> collectTerms(boost.query(), terms);
      case Query.Draft(QueryDraft draft) -> terms.addAll(QueryDraft.termsOf(draft));
      default -> {} // The rest score 1, whatever they hold.
    }
  }
}
