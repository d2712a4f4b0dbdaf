package quillstone.api.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static quillstone.api.query.Queries.ALL;
import static quillstone.api.query.Queries.NONE;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.api.input.Options;
import quillstone.api.query.DroppedClauses.Purpose;
import quillstone.http.ApiException;
import quillstone.http.Parameters;
import quillstone.model.schema.Glob;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Query;
import quillstone.model.search.QueryText;
import quillstone.model.search.Rescoring;

/** Reads one request's query. */
public final class QueryParser {
  /** The URL parameters that {@link #parse(Parameters)} reads. */
  public static final String PARAMETERS = "q df default_operator lenient analyze_wildcard analyzer";

  private final Context context;
  private final MatchClauses matches;
  private final ValueClauses values;
  private final @Nullable LikenessSource likenesses;
  private final QueryLimits sideLimits = new QueryLimits();
  private final ScoreParts parts = new ScoreParts();

  /** How many of the clauses around the one being read need not match in a hit. */
  private int optionalDepth;

  /** Whether a job takes each name that the mapping lacks as empty. */
  private boolean ignoresUnmapped;

  private @Nullable ApiException refusalIfNoMatch;

  /** How much of a hit's score a clause gives, from most to least. */
  private enum Share {
    WHOLE,
    PART,
    NOTHING
  }

  /** That of the clause being read. */
  private Share share = Share.WHOLE;

  private @Nullable Rescoring rescoring;
  private boolean provisional;
  private boolean percolates;
  private boolean shufflesByTime;

  /** The clauses with a {@code _name}. Only a saved search may have any. */
  private @Nullable Map<String, List<Query>> named;

  private Mapping searched;

  /** What the clauses that look documents up have come to. */
  private final List<Query> lookedUp = new ArrayList<>(0);

  /** Those of an earlier reading that this one has yet to meet, if it repeats one. */
  private @Nullable Iterator<Query> toRepeat;

  /** Starts on a request for which {@code now} is this time. */
  public QueryParser(Mapping mapping, long nowMillis) {
    this(mapping, nowMillis, new RegularExpressions());
  }

  /** Starts on one of a request's several searches or indices. */
  public QueryParser(Mapping mapping, long nowMillis, RegularExpressions regexps) {
    this(mapping, nowMillis, regexps, null);
  }

  /** With a source, it takes {@code more_like_this} too. */
  public QueryParser(
      Mapping mapping,
      long nowMillis,
      RegularExpressions regexps,
      @Nullable LikenessSource likenesses) {
    this.likenesses = likenesses;
    this.searched = mapping;
    this.context = new Context(mapping, nowMillis, regexps);
    this.matches = new MatchClauses(context);
    this.values = new ValueClauses(context);
  }

  /** Tells it that the request names several indices, which have these fields between them. */
  public QueryParser among(Mapping all) {
    searched = all;
    return this;
  }

  /** Tells it the index's own name, and then its aliases. */
  public QueryParser on(Supplier<List<String>> names) {
    context.expansion().nameIndex(names);
    return this;
  }

  /** Tells it what the first reading of this query knew. */
  QueryParser repeating(QueryText text) {
    toRepeat = text.lookedUp().iterator();
    return on(text::indexNames);
  }

  public String indexName() {
    return context.expansion().indexNames().getFirst();
  }

  /** The documents that none of some further queries match. */
  public Query noneOf(List<Query> unscored) {
    return QueryLimits.normalized(
        () -> new Query.Bool(List.of(), List.of(), List.of(ALL), unscored, 0));
  }

  /** Another for the same request, which takes any name that the mapping lacks as empty. */
  public QueryParser ignoringUnmapped() {
    var other =
        new QueryParser(
                context.mapping().allowingUnmapped(),
                context.dates().nowMillis(),
                regexps(),
                likenesses)
            .among(searched)
            .on(context.expansion()::indexNames);
    other.ignoresUnmapped = true;
    return dropped().isStrict() ? other.forJob() : other;
  }

  /**
   * Tells it that documents are removed or written by the query. It then refuses a clause that
   * cannot run, and a field that is not indexed, unless that only narrows the query and is no slip:
   * another index of the request has it, or none has any field yet.
   */
  public QueryParser forJob() {
    dropped().readFor(Purpose.JOB);
    return this;
  }

  /** The fields of all the indices that the request names. */
  public Mapping searched() {
    return searched;
  }

  public Query parse(JsonNode query) {
    return settled(QueryText.Kind.BODY, () -> query, () -> whole(() -> scoredClause(query)));
  }

  private Query scoredClause(JsonNode query) {
    Query whole = clause("query", query);
    Rescoring.Part scored = parts.of(whole);
    if (scored != null) {
      rescoring = requireNonNullElse(rescoring, Rescoring.NONE).of(scored);
    }
    return whole;
  }

  /** Those of the whole request, which share their limits. */
  public RegularExpressions regexps() {
    return context.regexps();
  }

  /** Reads {@code ?q=}. */
  public Query parse(Parameters url) {
    return settled(
        QueryText.Kind.URL,
        () -> ownOf(url),
        () -> whole(() -> ended(QueryString.fromUrl(context.analyzedBy(url), url))));
  }

  private static JsonNode ownOf(Parameters url) {
    ObjectNode own = JsonNodeFactory.instance.objectNode();
    url.values().forEach(own::put);
    return own.retain(PARAMETERS.split(" "));
  }

  /** Reads one query, which may stand within another, and settles its {@link OpenNames}. */
  private Query settled(QueryText.Kind kind, Supplier<JsonNode> written, Supplier<Query> read) {
    FieldExpansion expansion = context.expansion();
    List<String> outer = expansion.takeOpenNames();
    int earlier = lookedUp.size();
    Query query = read.get();
    List<String> own = expansion.takeOpenNames();
    outer.forEach(expansion::noteOpen);
    return OpenNames.settled(
        query,
        own,
        context.mapping(),
        () ->
            new QueryText(
                kind,
                written.get().toString(),
                context.dates().nowMillis(),
                expansion.indexNames(),
                List.copyOf(lookedUp.subList(earlier, lookedUp.size()))));
  }

  private Query whole(Supplier<Query> build) {
    Query query = checked(build);
    if (dropped().isStrict()) {
      dropped()
          .requireHarmless(
              _ -> ignoresUnmapped,
              this::isNoSlip,
              "the index has no field [%s] to search: correct the name, or set [ignore_unmapped] to take it as empty in every document");
    }
    return query;
  }

  private boolean isNoSlip(String name) {
    return searched.fields().isEmpty()
        || Stream.concat(
                searched.fields().stream().map(Mapping.Field::name),
                searched.rules().aliases().keySet().stream())
            .anyMatch(known -> Glob.matches(name, known) || known.startsWith(name + "."));
  }

  private Query checked(Supplier<Query> build) {
    Query query = normalized(build);
    if (dropped().isStrict()) {
      context.ranges().checkBuilt(query);
    }
    return query;
  }

  private Query normalized(Supplier<Query> build) {
    return context.expansion().isSparing()
        ? QueryLimits.asBuilt(build)
        : QueryLimits.normalized(build);
  }

  /** Reads a further query of the request, whose scores play no part. */
  public Query parseUnscored(String place, JsonNode query) {
    optionalDepth++;
    Query parsed =
        settled(
            QueryText.Kind.BODY,
            () -> query,
            () -> sideLimits.next(() -> clause(place, query, Share.NOTHING)));
    optionalDepth--;
    return parsed;
  }

  /**
   * The query, with the same scores, among the documents that an alias shows.
   *
   * @param filter the JSON of a query, or empty for all
   */
  public Query limited(Query query, String filter) {
    return limited(query, filter, /* secret= */ false);
  }

  /** The same, but if what the alias hides is secret, it is scored as if that did not exist. */
  public Query limited(Query query, String filter, boolean secret) {
    if (filter.isEmpty()) {
      return query;
    }
    Query whole = WholeFilters.withNewFields(usable(filter), filter, context);
    return AliasFilters.limit(query, whole, secret);
  }

  /** The same for a job, which reads it again whenever a new field has outdated it. */
  public Query limitedForJob(Query query, String filter) {
    if (filter.isEmpty()) {
      return query;
    }
    Query read = usable(filter);
    context.expansion().takeOpenNames().forEach(OpenNames::note);
    return AliasFilters.limit(query, read, /* secret= */ false);
  }

  /** Reads an alias's filter, and throws unless it can be used. */
  Query usable(String filter) {
    Query read = filterOf(filter);
    requireFilterFields();
    AliasFilters.requireIndexed(read, context.mapping());
    return read;
  }

  /** Throws if the filter that was read cannot be used until the mapping has gained some field. */
  private void requireFilterFields() {
    dropped()
        .requireHarmless(
            _ -> false,
            _ -> true,
            "an alias's filter names [%s], which the index lacks, and so might show what it is to hide: correct the name, or map that field");
  }

  /** Reads an alias's filter, even if that cannot be used yet. */
  Query filterOf(String json) {
    JsonNode filter =
        Options.parse("alias", ("{\"filter\":" + json + "}").getBytes(UTF_8))
            .requiredNode("filter");
    dropped().readFor(Purpose.FILTER);
    return WholeFilters.withoutLists(
        checked(() -> clause("filter", filter, Share.NOTHING)), context.mapping());
  }

  /** Those of the query that was read which stand for no field. */
  List<String> missingNames() {
    return dropped().missingNames();
  }

  private DroppedClauses dropped() {
    return context.dropped();
  }

  private Query ended(Query clause) {
    return dropped().endClause(clause);
  }

  /** What is wrong with the query that was read, if it proves to match nothing. */
  public @Nullable ApiException refusalIfNoMatch() {
    return refusalIfNoMatch;
  }

  /** What changes the scores of the query that was read. */
  public @Nullable Rescoring rescoring() {
    return rescoring;
  }

  /** Whether a clause was left out, because its {@link LikenessSource} does not know enough. */
  public boolean isProvisional() {
    return provisional;
  }

  private Query lookUp(Supplier<Query> clause) {
    lookedUp.add(toRepeat == null ? clause.get() : toRepeat.next());
    return lookedUp.getLast();
  }

  private Query moreLikeThis(Options body) {
    if (likenesses == null) {
      throw ApiException.badRequest(
          "[more_like_this] is only for searches, since any write may change its terms");
    }
    Query query = new MoreLikeThis(context, body, likenesses).build();
    provisional |= query == null;
    return query == null ? NONE : query;
  }

  /** Whether it has a {@code random_score} with no seed. */
  public boolean shufflesByTime() {
    return shufflesByTime;
  }

  void noteShuffleByTime() {
    shufflesByTime = true;
  }

  public boolean percolates() {
    return percolates;
  }

  private Query percolate(JsonNode node, Options body) {
    if (likenesses == null) {
      throw ApiException.badRequest("[percolate] is only for searches");
    }
    percolates = true;
    Query query = likenesses.matchesOf(Percolate.parse(context.mapping(), node, body));
    provisional |= query == null;
    return query == null ? NONE : query;
  }

  /** Reads a saved search. It takes the names of clauses out of the tree. */
  SavedQuery parseSaved(JsonNode query) {
    named = new LinkedHashMap<>();
    Query read = checked(() -> clause("query", query, Share.NOTHING));
    return new SavedQuery(
        read, named, context.expansion().hasReadPatterns() || !missingNames().isEmpty());
  }

  /** The same for documents with values only in these fields, without the limits of a search. */
  SavedQuery parseSavedFor(JsonNode query, Set<Mapping.Field> filled) {
    context.expansion().spareAllBut(filled);
    context.text().liftLimit();
    return parseSaved(query);
  }

  /** The same for one that is to be saved, all of which must run. */
  SavedQuery parseToSave(JsonNode query) {
    dropped().readFor(Purpose.ALERT);
    SavedQuery saved = parseSaved(query);
    dropped()
        .requireHarmless(
            _ -> false,
            _ -> false,
            "the saved search names [%s], which the index lacks: map that field first, or put the text in quotes");
    return saved;
  }

  private void refuseIfNoMatch(ApiException refusal) {
    if (optionalDepth > 0) {
      throw refusal;
    }
    refusalIfNoMatch = refusal;
  }

  private Query functionScore(Options body) {
    body.refuseNull("query");
    Rescoring functions = new ScoreFunctions(context, this).parse(body);
    JsonNode node = body.node("query");
    Query query =
        node == null ? ALL : clause("query", node, functions == null ? Share.WHOLE : Share.PART);
    return functions == null ? query : rescored(query, functions);
  }

  private Query boosting(Options body) {
    var _ = body.required("negative_boost");
    var demotion =
        new Rescoring.ScoreFunction(
            parseUnscored("negative", body.requiredNode("negative")),
            body.real("negative_boost", 1, Queries.MAX_BOOST),
            null);
    Query positive = clause("positive", body.requiredNode("positive"), Share.PART);
    var functions =
        new Rescoring(
            List.of(demotion), Rescoring.Mode.FIRST, Rescoring.Mode.MULTIPLY, Float.MAX_VALUE);
    return parts.hasFunctions(positive)
        ? parts.demoted(positive, functions)
        : rescored(positive, functions);
  }

  /** Functions of a hit's whole score let the shards skip matches, which those of a part do not. */
  private Query rescored(Query query, Rescoring functions) {
    if (share == Share.WHOLE) {
      rescoring = functions;
    }
    return share == Share.PART ? parts.changed(query, functions) : query;
  }

  /** Reads a clause that gives this much of the score of the one around it. */
  private Query clause(String place, JsonNode node, Share own) {
    Share outer = share;
    share = own.compareTo(outer) > 0 ? own : outer;
    Query query = clause(place, node);
    share = outer;
    return query;
  }

  private Query clause(String place, JsonNode node) {
    Map<String, List<Query>> names = named;
    String name = names == null ? null : takeName(node);
    Query query = ended(ofType(place, node));
    if (names != null && name != null) {
      Query own = normalized(() -> query);
      names.computeIfAbsent(name, _ -> new ArrayList<>(1)).add(own);
    }
    return query;
  }

  /** It is among the clause's options, which may be under the name of its field. */
  private static @Nullable String takeName(JsonNode clause) {
    for (JsonNode body : clause) {
      JsonNode options = body.size() == 1 && !body.has("_name") ? body.elements().next() : body;
      if (options instanceof ObjectNode object && object.has("_name")) {
        return object.remove("_name").asText();
      }
    }
    return null;
  }

  private Query ofType(String place, JsonNode node) {
    Options wrapper = Options.of(place, node);
    String type = wrapper.onlyOtherKey("query type");
    Options body = Options.of(type, wrapper.requiredNode(type));
    body.refuseNull("fields", "default_field", "values", "queries");
    return switch (type) {
      case "match" -> ofField(body, "query", matches::match);
      case "match_phrase" -> ofField(body, "query", matches::phrase);
      case "match_phrase_prefix" -> ofField(body, "query", matches::phrasePrefix);
      case "match_bool_prefix" -> ofField(body, "query", matches::boolPrefix);
      case "fuzzy" -> ofField(body, "value", values::fuzzy);
      case "term" -> ofField(body, "value", values::term);
      case "prefix" -> ofField(body, "value", values::prefix);
      case "wildcard" -> ofField(body, "value", values::wildcard);
      case "regexp" -> ofField(body, "value", values::regexp);
      case "intervals" ->
          ofField(body, "rule", (field, rule) -> IntervalRules.parse(context, field, rule));
      case "span_near",
          "span_term",
          "span_multi",
          "span_or",
          "span_not",
          "span_first",
          "span_containing",
          "span_within" ->
          SpanRules.parse(context, type, body);
      case "range" -> ofField(body, "range", values::range);
      case "terms" -> finished(body, values.terms(body));
      case "ids" -> finished(body, ValueQueries.ids(body.texts("values")));
      case "exists" -> finished(body, ValueQueries.exists(context, body.required("field")));
      case "multi_match" -> finished(body, matches.multiMatch(body));
      case "query_string" -> finished(body, QueryString.fromClause(context.analyzedBy(body), body));
      case "simple_query_string" ->
          finished(body, SimpleQueryString.fromClause(context.analyzedBy(body), body));
      case "search_box" ->
          finished(
              body,
              SearchBox.fromClause(context, searched, body, this::refuseIfNoMatch, this::ended));
      case "bool" -> scored(body, bool(body));
      case "dis_max" -> scored(body, disMax(body));
      case "constant_score" ->
          finished(
              body,
              new Query.ConstantScore(
                  clause("filter", body.requiredNode("filter"), Share.NOTHING)));
      case "function_score" -> scored(body, functionScore(body));
      case "boosting" -> scored(body, boosting(body));
      case "more_like_this" -> lookUp(() -> finished(body, moreLikeThis(body)));
      case "percolate" -> lookUp(() -> finished(body, percolate(node, body)));
      case "match_all" -> finished(body, ALL);
      case "match_none" -> finished(body, NONE);
      default -> throw ApiException.malformed("unknown or unsupported query [" + type + "]");
    };
  }

  /** Reads {@code {field: value}} or {@code {field: {mainKey: value, ...}}}. */
  private static Query ofField(
      Options body, String mainKey, BiFunction<String, Options, Query> build) {
    String field = body.onlyOtherKey("field");
    Options options = Options.ofShorthand(body.name(), body.requiredNode(field), mainKey);
    return finished(options, build.apply(field, options));
  }

  static Query finished(Options options, Query query) {
    float boost = options.real("boost", 1, Queries.MAX_BOOST);
    options.finish();
    return Queries.boosted(query, boost);
  }

  /** The same for a clause that may have functions in it. */
  private Query scored(Options options, Query query) {
    float boost = options.real("boost", 1, Queries.MAX_BOOST);
    options.finish();
    return parts.boosted(query, boost);
  }

  private Query disMax(Options body) {
    var best =
        new Query.DisMax(clauses(body, "queries", Share.PART), body.real("tie_breaker", 0, 1));
    return parts.joined(best, best.clauses(), best.tieBreaker());
  }

  private Query bool(Options body) {
    boolean oneScores = body.nodes("must").size() + body.nodes("should").size() == 1;
    List<Query> must = clauses(body, "must", oneScores ? Share.WHOLE : Share.PART);
    List<Query> should = clauses(body, "should", Share.PART);
    List<Query> filter = clauses(body, "filter", Share.NOTHING);
    List<Query> mustNot = dropped().excluding(() -> clauses(body, "must_not", Share.NOTHING));
    String minimum = Queries.minimumOf(body);
    var _ = body.choice("adjust_pure_negative", "true");
    if (must.isEmpty() && should.isEmpty() && filter.isEmpty()) {
      // To Lucene, excluded clauses alone match nothing. To OpenSearch, they match all the rest,
      // whatever the minimum.
      return mustNot.isEmpty() ? ALL : new Query.Bool(must, should, List.of(ALL), mustNot, 0);
    }
    Query whole = Queries.withMinimum(new Query.Bool(must, should, filter, mustNot, 0), minimum);
    return parts.isEmpty()
        ? whole
        : parts.joined(whole, Stream.concat(must.stream(), should.stream()).toList(), 1);
  }

  private List<Query> clauses(Options body, String key, Share each) {
    var clauses = new ArrayList<Query>();
    int optional = key.equals("must") || key.equals("filter") ? 0 : 1;
    optionalDepth += optional;
    for (JsonNode node : body.nodes(key)) {
      clauses.add(clause(key, node, each));
    }
    optionalDepth -= optional;
    return clauses;
  }
}
