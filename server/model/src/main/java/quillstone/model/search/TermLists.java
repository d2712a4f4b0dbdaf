package quillstone.model.search;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.model.search.WordPattern.Variant;

/**
 * Completes one task's lists of terms with those that its shards have gained since the coordinator
 * made them. Otherwise a document that is edited from one spelling to another between the two
 * rounds would match in neither. All terms of a pattern are scored by one count, so a later one
 * ranks as a listed one does.
 */
public final class TermLists {
  private record Listed(Set<String> texts, @Nullable Variant next) {}

  private final Task task;
  private final Map<WordPattern, Listed> lists = new LinkedHashMap<>();
  private @Nullable Query among;

  private TermLists(Task task) {
    this.task = task;
    var _ = changed(this::note);
  }

  /** Null if the task has no {@link Query.LaterTerms} that it would run. */
  public static @Nullable TermLists of(Task task) {
    boolean any =
        switch (task) {
          case Task.Rank rank -> hasLater(rank.search());
          case Task.Read read ->
              !read.fetch().highlights().isEmpty()
                  && hasLater(Search.top(read.query(), 0, read.fetch()));
          case Task.Measure _, Task.Expand _, Task.Tally _ -> false;
        };
    return any ? new TermLists(task) : null;
  }

  private static boolean hasLater(Search search) {
    return hasLater(search.query()) || hasLater(SideQueries.of(search));
  }

  private static boolean hasLater(List<Query> clauses) {
    for (int i = 0; i < clauses.size(); i++) {
      if (hasLater(clauses.get(i))) {
        return true;
      }
    }
    return false;
  }

  private static boolean hasLater(Query query) {
    return switch (query) {
      case Query.Term _ -> false;
      case Query.Bool bool ->
          hasLater(bool.must())
              || hasLater(bool.should())
              || hasLater(bool.filter())
              || hasLater(bool.mustNot());
      case Query.DisMax best -> hasLater(best.clauses());
      case Query.Boost boost -> hasLater(boost.query());
      case Query.ConstantScore constant -> hasLater(constant.query());
      case Query.Proximity near -> hasLater(ProximityRule.wordsOf(near.rule()));
      default -> query instanceof Query.LaterTerms;
    };
  }

  private Query note(Query leaf) {
    if (leaf instanceof Query.Proximity near) {
      ProximityRule.wordsOf(near.rule()).forEach(this::note);
    } else if (leaf instanceof Query.LaterTerms later) {
      WordPattern pattern = later.pattern();
      Variant next = later.next() == null ? null : pattern.variant(later.next());
      lists.putIfAbsent(pattern, new Listed(new HashSet<>(later.listed()), next));
      among = among == null ? later.among() : among;
    }
    return leaf;
  }

  /** What finds the later terms, in the snapshot that the task is to run in. */
  public Task.Expand expansion() {
    return new Task.Expand(List.copyOf(lists.keySet()), among);
  }

  public boolean has(WordPattern pattern, Variant term) {
    return listOf(pattern).texts.contains(term.text());
  }

  /** Whether the pattern's limit keeps this term out, and every one that is further away. */
  public boolean isPastCut(WordPattern pattern, Variant term) {
    Variant next = listOf(pattern).next;
    return next != null && Variant.CLOSEST_FIRST.compare(term, next) >= 0;
  }

  private Listed listOf(WordPattern pattern) {
    return Objects.requireNonNull(lists.get(pattern));
  }

  /** The task with plain clauses, given the terms that the {@link #expansion} has found. */
  public Task completedWith(Set<Query.Term> found) {
    var gained = new HashMap<WordPattern, List<Variant>>();
    for (WordPattern pattern : lists.keySet()) {
      gained.put(
          pattern,
          pattern.limitedTo(found.size()).choose(found).stream()
              .filter(term -> !has(pattern, term) && !isPastCut(pattern, term))
              .limit(pattern.limit())
              .toList());
    }
    Function<WordPattern, List<Variant>> gains = it -> gained.getOrDefault(it, List.of());
    return changed(
        leaf ->
            switch (leaf) {
              case Query.LaterTerms later -> anyOf(later, gains.apply(later.pattern()));
              case Query.Proximity near when hasLater(near) -> completed(near, gains);
              default -> leaf;
            });
  }

  private Task changed(UnaryOperator<Query> change) {
    UnaryOperator<Query> inLeaves = query -> QueryLeaves.changed(query, change);
    return switch (task) {
      case Task.Rank(Search search, Statistics statistics, ScoreFloor floor) ->
          new Task.Rank(QueryLeaves.changed(search, change), statistics, floor);
      case Task.Read read ->
          new Task.Read(
              read.keys(), read.fetch().withQueries(inLeaves), inLeaves.apply(read.query()));
      case Task.Measure _, Task.Expand _, Task.Tally _ -> task;
    };
  }

  private Query anyOf(Query.LaterTerms later, List<Variant> terms) {
    if (terms.isEmpty()) {
      return new Query.MatchNone();
    }
    Statistics statistics = task instanceof Task.Rank rank ? rank.statistics() : Statistics.NONE;
    Query.Phrase phrase = later.phrase();
    if (phrase != null) {
      return new Query.DisMax(
          terms.stream().map(it -> phrase(phrase, it, later.idf(), statistics)).toList(), 0);
    }
    List<Query> clauses =
        terms.stream().map(it -> term(later.pattern(), it, later.idf(), statistics)).toList();
    return new Query.Bool(List.of(), clauses, List.of(), List.of(), 0);
  }

  private static Query completed(Query.Proximity near, Function<WordPattern, List<Variant>> gains) {
    var texts = new HashMap<WordPattern, List<String>>();
    ProximityRule open =
        ProximityRule.withWords(
            near.rule(),
            word -> {
              if (!(word instanceof Query.LaterTerms later)) {
                return word;
              }
              Stream<String> gained = gains.apply(later.pattern()).stream().map(Variant::text);
              texts.put(later.pattern(), Stream.concat(later.listed().stream(), gained).toList());
              return new Query.Draft(new QueryDraft.Variants(later.pattern()));
            });
    ProximityRule rule = spelledOut(open, pattern -> texts.getOrDefault(pattern, List.of()));
    return new Query.Proximity(near.field(), rule, near.spans(), near.idf());
  }

  /** The rule with these terms in the place of each pattern. */
  static ProximityRule spelledOut(ProximityRule rule, Function<WordPattern, List<String>> texts) {
    return ProximityRule.withExpandedWords(
        rule,
        (pattern, named) -> {
          var others = new ArrayList<>(texts.apply(pattern));
          var choices = new ArrayList<Query>();
          for (Query.Term term : named) {
            if (others.remove(term.text())) {
              choices.add(term);
            }
          }
          choices.add(new Query.Terms(pattern.field(), others));
          return choices;
        });
  }

  /** One of a pattern's terms, which is to weigh so much in place of its own idf. */
  static Query term(WordPattern pattern, Variant variant, float idf, Statistics statistics) {
    var term = new Query.Term(pattern.field(), variant.text());
    return boosted(term, Math.max(0, variant.closeness()) * (idf / statistics.idf(term)));
  }

  /** The same for a phrase that ends in the term. */
  static Query phrase(Query.Phrase open, Variant ending, double idf, Statistics statistics) {
    var terms = new ArrayList<>(open.terms());
    terms.set(terms.size() - 1, ending.text());
    double own =
        terms.stream()
            .mapToDouble(text -> statistics.idf(new Query.Term(open.field(), text)))
            .sum();
    var whole = new Query.Phrase(open.field(), terms, open.positions(), open.slop());
    return boosted(whole, (float) (idf / own));
  }

  static Query boosted(Query query, float boost) {
    return boost == 1 ? query : new Query.Boost(query, boost);
  }
}
