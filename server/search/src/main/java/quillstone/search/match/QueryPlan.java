package quillstone.search.match;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import quillstone.index.io.Prefetcher;
import quillstone.index.segment.FieldIndex;
import quillstone.index.segment.HashedTerm;
import quillstone.index.segment.NumberRange;
import quillstone.index.segment.Postings;
import quillstone.index.segment.SegmentView;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Key;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Query;
import quillstone.model.search.Statistics;
import quillstone.search.account.SearchAccount;
import quillstone.search.highlight.StoredPassages;

/** A query with its weights, ready for any segment. Owned by one thread at a time. */
public final class QueryPlan {
  /** So many terms of a list are cheaper as a disjunction than joined in a bitmap beforehand. */
  private static final int MAX_LISTED_TERMS = 8;

  // Binding cannot pause, and its matchers are all held together.
  private static final int MAX_BOUND_TERMS = 2048;
  private static final int MAX_SET_BITS = 1 << 23;

  /** About the heap of a clause, and of a leaf's matcher in one segment. */
  private static final int CLAUSE_BYTES = 128;

  /** Finding an id is about as much work as reading so many postings. */
  private static final int ID_WORK = 256;

  /** A field that the mapping lacks has a negative number and no type. */
  private record Field(String name, int number, Mapping.@Nullable Type type, float averageLength) {}

  final Prefetcher prefetcher = new Prefetcher();
  final ZoneFilter zones;

  private final CollectionSpec collection;
  private final Statistics statistics;
  private final StoredPassages.Documents documents;
  private final SearchAccount account;
  final Workspace space;
  private final BooleanSupplier turnIsOver;
  private final QueryTerms lookups = new QueryTerms();
  private final Clause root;

  /** How many of its clauses make a bitmap of each segment. */
  private int sets;

  private boolean hasPhrases;
  private boolean hasIdsOrSlop;
  private boolean readsText;

  /** False while a deferred clause is bound, in the middle of a pass that would lose candidates. */
  private boolean mayStartAgain;

  // A query mostly names a title and a body by turns.
  private @Nullable Field lastField;
  private @Nullable Field fieldBefore;

  /**
   * Compiles a query.
   *
   * @param statistics may be {@link Statistics#NONE} if no score will be asked for
   * @param turnIsOver once it is true, a binding that is reading many terms throws {@link
   *     java.util.concurrent.CancellationException}, and may be tried again
   */
  public QueryPlan(
      CollectionSpec collection,
      Query query,
      Statistics statistics,
      StoredPassages.Documents documents,
      SearchAccount account,
      BooleanSupplier turnIsOver) {
    this.collection = collection;
    this.statistics = statistics;
    this.documents = documents;
    this.account = account;
    this.turnIsOver = () -> mayStartAgain && turnIsOver.getAsBoolean();
    space = new Workspace(account);
    zones = new ZoneFilter(collection.mapping(), query);
    root = compile(query, 1);
  }

  /** A plan for a search that has the process to itself, and needs no stored text. */
  public QueryPlan(CollectionSpec collection, Query query, Statistics statistics) {
    this(collection, query, statistics, (_, _) -> List.of(), SearchAccount.alone(), () -> false);
  }

  /** Whether a document may cost more than a look at its postings. */
  public boolean hasPhrases() {
    return hasPhrases;
  }

  /** Whether only a document's stored text may tell if that matches. */
  public boolean readsText() {
    return readsText;
  }

  /** Whether it joins many lists, looks ids up or reads positions that no bound can spare it. */
  public boolean isDearToMatch() {
    return sets > 0 || hasIdsOrSlop;
  }

  /** No document scores more. */
  public double ceiling() {
    return root.ceiling;
  }

  /** Makes the searches of these segments, which are about to begin, a little quicker. */
  public void prefetch(List<SegmentView> views, ShardSet shards) {
    prefetch(
        views.stream()
            .map(view -> new Scope(view, view.segment().ranges(shards)))
            .filter(scope -> scope.docs > 0)
            .toList());
  }

  void prefetch(List<Scope> scopes) {
    lookups.prefetch(scopes, prefetcher);
  }

  @Nullable Matcher bind(Binding binding, float bar) {
    if (binding.segments() > 0) {
      space.dropMatchers();
      space.chargeMatchers((long) CLAUSE_BYTES * lookups.count() * binding.segments());
    }
    mayStartAgain = binding.segments() > 0;
    try {
      return binding.bind(root, Matcher.needOf(bar, root.ceiling));
    } finally {
      mayStartAgain = false;
    }
  }

  /** Whether it may be bound to so many segments at once, which have so many documents. */
  boolean bindsAtOnce(int segments, long docs) {
    return (long) lookups.count() * segments <= MAX_BOUND_TERMS && sets * docs <= MAX_SET_BITS;
  }

  /** As in Lucene, boosts multiply on the way down. */
  private Clause compile(Query query, float boost) {
    account.charge(CLAUSE_BYTES);
    return switch (query) {
      case Query.Term term -> term(term, boost);
      case Query.Phrase phrase -> phrase(phrase, boost);
      case Query.Proximity near -> proximity(near, boost);
      case Query.Bool bool -> bool(bool, boost);
      case Query.DisMax disMax -> disMax(disMax, boost);
      case Query.Boost(Query inner, float factor) -> compile(inner, factor * boost);
      case Query.ConstantScore(Query inner) -> constant(compile(inner, 0), boost);
      case Query.Terms terms when terms.texts().size() <= MAX_LISTED_TERMS ->
          constant(anyOf(terms), boost);
      case Query.Terms terms -> termSet(terms.field(), TermSetClause.expand(terms, account), boost);
      case Query.TermRange range -> termSet(range.field(), TermSetClause.expand(range), boost);
      case Query.Wildcard like -> termSet(like.field(), TermSetClause.expand(like, account), boost);
      case Query.Regexp like -> termSet(like.field(), TermSetClause.expand(like, account), boost);
      case Query.Fuzzy like ->
          termSet(like.pattern().field(), TermSetClause.expand(like, account), boost);
      case Query.LaterFields later -> compile(later.in(collection.mapping()), boost);
      case Query.Range range -> range(range, boost);
      case Query.Ranges ranges -> ranges(ranges, boost);
      case Query.HashedIds some -> hashedIds(some, boost);
      case Query.Draft _, Query.LaterTerms _ ->
          throw new IllegalArgumentException("a draft was not resolved");
      case Query.Ids(List<String> ids) -> ids(ids, boost);
      case Query.Exists(String name) -> exists(name, boost);
      case Query.MatchAll _ -> all(boost);
      case Query.MatchNone _ -> Clause.none();
    };
  }

  private List<Clause> compileAll(List<Query> queries, float boost) {
    var clauses = new ArrayList<Clause>(queries.size());
    for (Query query : queries) {
      clauses.add(compile(query, boost));
    }
    return clauses;
  }

  private Clause term(Query.Term term, float boost) {
    account.charge(HashedTerm.bytesOf(term.text()));
    var text = new HashedTerm(term.text());
    Field known = field(term.field());
    lookups.add(known.number, text);
    Bm25.Weight weight = weight(known, boost == 0 ? 0 : boost * statistics.idf(term));
    boolean keyword = known.type == Mapping.Type.KEYWORD;
    return new LeafClause.OnField(known.number, weight.weight()) {
      @Override
      @Nullable Matcher bindIn(FieldIndex field, Scope scope) {
        Postings postings = field.postings(text);
        if (postings == null) {
          return null;
        }
        account.poll(postings.lookUpWork());
        return TermMatcher.of(space, postings, new Bm25(weight, field), keyword);
      }
    };
  }

  private Clause phrase(Query.Phrase query, float boost) {
    Field known = field(query.field());
    if (known.type != Mapping.Type.TEXT) {
      return Clause.none();
    }
    double idf = 0;
    for (String text : query.terms()) {
      account.charge(HashedTerm.bytesOf(text));
      idf += statistics.idf(new Query.Term(query.field(), text));
    }
    Bm25.Weight weight = weight(known, boost * (float) idf);
    var phrase = PhraseTerms.of(query);
    hasIdsOrSlop |= query.slop() > 0;
    hasPhrases = true;
    phrase.terms().forEach(text -> lookups.add(known.number, text));
    return new LeafClause.OnField(known.number, weight.weight()) {
      @Override
      @Nullable Matcher bindIn(FieldIndex field, Scope scope) {
        Postings[] words = phrase.postings(field, account);
        if (words == null) {
          return null;
        }
        return phrase.slop() == 0
            ? PhraseMatcher.of(space, field, phrase, words, new Bm25(weight, field))
            : ProximityMatcher.of(space, field, phrase, words, weight);
      }
    };
  }

  private Clause proximity(Query.Proximity query, float boost) {
    Field known = field(query.field());
    if (known.type != Mapping.Type.TEXT) {
      return Clause.none();
    }
    hasPhrases = true;
    sets++;
    Bm25.Weight weight = weight(known, query.spans() ? boost * query.idf() : boost);
    var clause = new RuleClause(query, collection.mapping(), weight, documents, space, turnIsOver);
    readsText |= clause.finder.shape().hasPassage();
    return clause;
  }

  private Clause bool(Query.Bool bool, float boost) {
    List<Clause> required = compileAll(bool.must(), boost);
    required.addAll(compileAll(bool.filter(), 0));
    return new BooleanClause(
        required,
        compileAll(bool.should(), boost),
        Math.max(bool.minimumShouldMatch(), required.isEmpty() ? 1 : 0),
        compileAll(bool.mustNot(), 0));
  }

  private Clause disMax(Query.DisMax disMax, float boost) {
    List<Clause> clauses = compileAll(disMax.clauses(), boost);
    double best = 0;
    for (Clause clause : clauses) {
      best = Math.max(best, clause.ceiling);
    }
    double ceiling = best + disMax.tieBreaker() * (Clause.sumOfCeilings(clauses) - best);
    if (disMax.tieBreaker() > 0) {
      return Clause.of(
          ceiling,
          (binding, _) -> DisMaxMatcher.of(binding.bindAll(clauses, 0), disMax.tieBreaker()));
    }
    return Clause.of(
        ceiling, (binding, need) -> DisMaxMatcher.of(binding.bindAll(clauses, need), 0));
  }

  private Clause anyOf(Query.Terms terms) {
    List<Clause> each =
        terms.texts().stream().map(text -> term(new Query.Term(terms.field(), text), 0)).toList();
    return new BooleanClause(List.of(), each, 1, List.of());
  }

  private static Clause constant(Clause unscored, float score) {
    return Clause.of(
        score,
        (binding, _) -> {
          Matcher matcher = binding.bind(unscored, 0);
          return matcher == null || score == 0 ? matcher : new ConstantScoreMatcher(matcher, score);
        });
  }

  private Clause termSet(String name, TermSetClause.Expansion expansion, float score) {
    sets++;
    return new TermSetClause(field(name).number, expansion, score, space, turnIsOver);
  }

  private Clause range(Query.Range query, float score) {
    return new LeafClause.OnField(field(query.field()).number, score) {
      @Override
      @Nullable Matcher bindIn(FieldIndex field, Scope scope) {
        NumberRange range = field.column().range(query.min(), query.max());
        return range.estimate() == 0
            ? null
            : new DocSetMatcher.OfRange(account, range, scope.segment().size(), score);
      }

      // Its ends take two binary searches, in which most loads wait for the one before.
      @Override
      boolean isDeferred() {
        return true;
      }
    };
  }

  private Clause ranges(Query.Ranges query, float score) {
    sets++;
    return new LeafClause.OnField(field(query.field()).number, score) {
      @Override
      @Nullable Matcher bindIn(FieldIndex field, Scope scope) {
        space.chargeMatchers(field.column().valueCount() / Byte.SIZE);
        int docs = scope.segment().size();
        var listed = new ListedNumbers(field.column(), docs, query, account);
        return listed.estimate() == 0
            ? null
            : new DocSetMatcher.OfRange(account, listed, docs, score);
      }
    };
  }

  private Clause exists(String name, float score) {
    return new LeafClause.OnField(field(name).number, score) {
      @Override
      Matcher bindIn(FieldIndex field, Scope scope) {
        return new DocSetMatcher.OfSet(field.withValue(), scope.segment().size(), score);
      }
    };
  }

  private static Clause all(float score) {
    return new LeafClause(score) {
      @Override
      Matcher bindIn(Scope scope) {
        return new DocSetMatcher.All(scope.segment().size(), score);
      }
    };
  }

  private Clause ids(List<String> ids, float score) {
    account.charge((long) CLAUSE_BYTES * ids.size());
    hasIdsOrSlop = true;
    List<Key> keys = ids.stream().distinct().map(collection::keyOf).toList();
    return new LeafClause(score) {
      @Override
      @Nullable Matcher bindIn(Scope scope) {
        int[] docs = new int[keys.size()];
        int count = 0;
        for (Key key : keys) {
          account.poll(ID_WORK);
          int doc = scope.segment().find(key.shard(), key.id().getBytes(UTF_8));
          if (scope.from() <= doc && doc < scope.to()) {
            docs[count++] = doc;
          }
        }
        if (count == 0) {
          return null;
        }
        space.chargeMatchers(CLAUSE_BYTES + (long) Integer.BYTES * count);
        Arrays.sort(docs, 0, count);
        return new DocSetMatcher.OfList(Arrays.copyOf(docs, count), score);
      }
    };
  }

  private Clause hashedIds(Query.HashedIds ids, float score) {
    hasIdsOrSlop = true;
    return new LeafClause(score) {
      @Override
      Matcher bindIn(Scope scope) {
        return new DocSetMatcher.OfHashedIds(account, scope.segment(), ids, score);
      }
    };
  }

  private Bm25.Weight weight(Field field, float weight) {
    Mapping mapping = collection.mapping();
    return new Bm25.Weight(
        weight, mapping.k1(field.number), mapping.b(field.number), field.averageLength);
  }

  private Field field(String name) {
    if (fieldBefore != null && fieldBefore.name.equals(name)) {
      return fieldBefore;
    }
    if (lastField == null || !lastField.name.equals(name)) {
      fieldBefore = lastField;
      int number = collection.mapping().numberOf(name);
      Mapping.Type type = number < 0 ? null : collection.mapping().fields().get(number).type();
      lastField = new Field(name, number, type, statistics.averageLength(name));
    }
    return lastField;
  }
}
