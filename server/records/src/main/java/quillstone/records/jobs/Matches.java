package quillstone.records.jobs;

import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import quillstone.analysis.AnalysisDeadline;
import quillstone.analysis.Rescans;
import quillstone.api.index.Index;
import quillstone.api.index.Indices;
import quillstone.api.query.MappingChange;
import quillstone.api.query.OpenNames;
import quillstone.api.query.QueryParser;
import quillstone.api.search.MappingUnions;
import quillstone.http.ApiException;
import quillstone.http.Request;
import quillstone.model.document.Change;
import quillstone.model.document.Condition;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Answer;
import quillstone.model.search.Fetch;
import quillstone.model.search.Finding;
import quillstone.model.search.Hit;
import quillstone.model.search.NewFields;
import quillstone.model.search.Query;
import quillstone.model.search.Search;
import quillstone.model.search.Slice;
import quillstone.model.search.SortKey;
import quillstone.model.search.Value;
import quillstone.search.HeldDocuments;
import quillstone.search.account.SearchAccount;

/**
 * The documents of one index that a query matches. The query takes in new fields, and any other
 * change of its meaning ends the job. It goes by no answer that lacks a shard. Thread-safe, and it
 * blocks.
 */
public final class Matches {
  private static final List<SortKey> BY_ID = List.of(new SortKey(SortKey.ID, false));
  private static final int MAX_SLICES = 8;
  private static final Duration TIME_TO_START = Duration.ofSeconds(20);

  /** About what a match takes while it is worked on, with an id of the usual length. */
  private static final int MATCH_BYTES = 512;

  private record Reading(
      Mapping mapping, Query query, @Nullable NewFields outdating, LateExclusions late) {
    static Reading of(Mapping mapping, Function<Mapping, Query> parse) {
      var names = new OpenNames(/* shardsReadAgain= */ false);
      Query query = names.during(() -> parse.apply(mapping));
      return new Reading(
          mapping, query, names.outdating(mapping), new LateExclusions(mapping, query));
    }
  }

  private final IndexBinding binding;
  private final Function<Mapping, Query> parse;
  private volatile Reading last;

  Matches(IndexBinding binding, Function<Mapping, Query> parse) {
    this.binding = binding;
    this.parse = parse;
    last = Reading.of(binding.first().spec().mapping(), parse);
  }

  /** Whatever filter its name has. */
  public static Matches allOf(IndexBinding binding) {
    return new Matches(binding, _ -> new Query.MatchAll());
  }

  /**
   * Reads a request's query for each index by its own mapping, within the filter of its alias. Its
   * analysis has the limits of a search's.
   */
  public static List<Matches> in(
      Request request, List<IndexBinding> indices, Function<QueryParser, Query> read) {
    long nowMillis = System.currentTimeMillis();
    Mapping all = MappingUnions.of(indices.stream().map(IndexBinding::first).toList()).next();
    BiFunction<Index, Mapping, Query> parse =
        (index, mapping) -> {
          try {
            QueryParser parser = new QueryParser(mapping, nowMillis).among(all).forJob();
            Query query = Rescans.charged(() -> read.apply(parser));
            return new QueryParser(mapping, nowMillis).limitedForJob(query, index.filter());
          } catch (ApiException refusal) {
            throw indices.size() == 1
                ? refusal
                : new ApiException(
                    refusal.status(),
                    refusal.type(),
                    "[%s] refuses the query, so leave it out or give it a job of its own: %s"
                        .formatted(index.name(), refusal.getMessage()));
          }
        };
    return AnalysisDeadline.within(
        () -> requireTime(request),
        () ->
            indices.stream()
                .map(
                    binding ->
                        new Matches(binding, mapping -> parse.apply(binding.first(), mapping)))
                .toList());
  }

  private static void requireTime(Request request) {
    long spentNanos = request.clock().nanos() - request.arrivalNanos();
    if (spentNanos > request.parameters().timeout(TIME_TO_START).toNanos()
        || request.sender().hasHungUp()) {
      throw ApiException.overloaded(
          "the timeout passed while the query was being analyzed: give it a longer [timeout]");
    }
  }

  public IndexBinding binding() {
    return binding;
  }

  /** As it was when the job began. */
  public Index index() {
    return binding.first();
  }

  /** As it was last read. */
  public Query query() {
    return last.query;
  }

  public long count() {
    return search(
            query ->
                new Search(query, 0, List.of(), null, Long.MAX_VALUE, List.of(), Fetch.NOTHING),
            new Retries())
        .total();
  }

  /** In order of id. */
  public List<String> first(int count) {
    return next(count, null);
  }

  /** The same, after this id. */
  List<String> next(int count, @Nullable String after) {
    return page(UnaryOperator.identity(), count, after, null, new Retries());
  }

  static long bytesOf(int matches) {
    return (long) matches * MATCH_BYTES;
  }

  /**
   * Those of the documents' ids that match now, each with the version that was found. The one
   * replica that is searched may have another than was read, even one that no majority will ever
   * have.
   */
  Map<String, Condition.Unchanged> among(Collection<Change> read) {
    List<String> ids = read.stream().map(change -> change.key().id()).distinct().toList();
    UnaryOperator<Query> both =
        query ->
            new Query.Bool(List.of(), List.of(), List.of(new Query.Ids(ids), query), List.of(), 0);
    Fetch revisions = Fetch.NOTHING.withRevisions(true);
    Function<Query, Search> search =
        query -> new Search(both.apply(query), ids.size(), BY_ID, null, 0, List.of(), revisions);
    var found = new LinkedHashMap<String, Condition.Unchanged>();
    for (Hit hit : ids.isEmpty() ? List.<Hit>of() : search(search, new Retries()).hits()) {
      found.put(hit.id(), Objects.requireNonNull(hit.revision()));
    }
    return found;
  }

  /** Whether the search found the id of what was read, but by another version. */
  static boolean differs(Change read, Map<String, Condition.Unchanged> found) {
    Condition.Unchanged seen = found.get(read.key().id());
    return seen != null && seen.seqNo() != read.version().seqNo();
  }

  /** Whether this very version matches, by its own source, and as an index would have it. */
  boolean includes(Change put) {
    Reading reading = readingFor(binding.current());
    return includes(reading.query, put, reading.mapping.asOf(put.version().fields()));
  }

  /** Whether the query would find it, if it were indexed by this mapping. */
  static boolean includes(Query query, Change put, Mapping mapping) {
    var source = new LinkedHashMap<>(Map.of(put.key().id(), put.body()));
    try (var account = SearchAccount.alone()) {
      return !new HeldDocuments(mapping, source, account).matches(query, account).isEmpty();
    }
  }

  /**
   * Gives each match once, in batches, for as long as the job goes on. It uses several threads,
   * unless the job has a {@code max_docs}, which must always pick the same: the first by id.
   */
  public void walk(int batchSize, JobProgress job, Consumer<List<String>> action) {
    new SettledWalk(binding, job).once(() -> walkSlices(batchSize, job, action));
  }

  /** The same for an action that removes the matches, which may be given again if it has not. */
  void drain(int batchSize, JobProgress job, Consumer<List<String>> action) {
    new SettledWalk(binding, job).untilSettled(() -> walkSlices(batchSize, job, action));
  }

  private void walkSlices(int batchSize, JobProgress job, Consumer<List<String>> action) {
    int slices = job.hasMaxDocs() ? 1 : Math.min(MAX_SLICES, index().spec().shardCount());
    job.inParts(slices, slice -> walk(new Slice(slice, slices), batchSize, job, action));
  }

  private void walk(Slice slice, int batchSize, JobProgress job, Consumer<List<String>> action) {
    for (String after = null; job.awaitTurn(batchSize); ) {
      try (PageRoom.Lease lease = job.means().ids().enter()) {
        int size = (int) Math.min(batchSize, job.documentsLeft());
        lease.hold(bytesOf(size));
        if (job.isOver()) {
          return;
        }
        // One more shows whether there is another turn to wait for.
        List<String> found = page(UnaryOperator.identity(), size + 1, after, slice, job.retries());
        List<String> ids = found.subList(0, Math.min(size, found.size()));
        lease.hold(bytesOf(ids.size()) + 2 * ids.stream().mapToLong(String::length).sum());
        job.admit(ids.size(), batchSize);
        action.accept(ids);
        lease.progressed();
        if (found.size() <= size) {
          return;
        }
        after = ids.getLast();
      }
    }
  }

  private List<String> page(
      UnaryOperator<Query> narrow,
      int size,
      @Nullable String after,
      @Nullable Slice slice,
      Retries retries) {
    List<Value> cursor = after == null ? null : List.of(new Value.Text(after));
    return search(
            query ->
                new Search(narrow.apply(query), size, BY_ID, cursor, 0, List.of(), Fetch.NOTHING)
                    .within(slice),
            retries)
        .hits()
        .stream()
        .map(Hit::id)
        .toList();
  }

  /** A search brings this node's catalog up to date, so the binding is checked after it too. */
  private Finding.Ranked search(Function<Query, Search> search, Retries retries) {
    while (true) {
      Index index = binding.current();
      Reading reading = readingFor(index);
      Answer answer =
          index
              .searches()
              .search(
                  search.apply(reading.query).unlessOutdatedBy(reading.outdating),
                  false,
                  System.nanoTime() + retries.leftNanos())
              .join();
      var _ = binding.current();
      switch (answer) {
        case Answer.Found found when !found.coverage().restoring().isEmpty() ->
            throw new ApiException(
                409,
                "restore_in_progress_exception",
                "[%s] is being restored, and may lack some matches: send this again once that has ended. Takedowns by id work meanwhile"
                    .formatted(index.name()));
        case Answer.Found found when found.coverage().partial() ->
            retries.pause(
                new ApiException(
                    503,
                    "search_phase_execution_exception",
                    "shards [%s] of [%s] did not answer"
                        .formatted(found.coverage().missing(), index.name())));
        case Answer.Found found when found.cutTerms() != 0 ->
            throw ApiException.badRequest(
                "a fuzzy word or an open phrase has reached [max_expansions], so its terms would change on the way: raise that, or narrow the word");
        case Answer.Found found -> {
          return found.ranked();
        }
        case Answer.Overloaded(String detail) -> retries.pause(ApiException.overloaded(detail));
        case Answer.Rejected(String reason) when reason.equals(Finding.Rejected.BUSY.reason()) ->
            retries.pause(ApiException.overloaded(reason));
        case Answer.Rejected _ when answer.equals(Answer.Rejected.OUTDATED) ->
            retries.pause(Indices.changed());
        case Answer.Rejected(String reason) -> throw ApiException.badRequest(reason);
      }
    }
  }

  /**
   * The index at which to act on versions that were read at an earlier revision, and then found to
   * match. A field that has been added since does not index them, so only a change of analyzers
   * calls for another look, which the earlier revision's refusal brings about.
   */
  Index after(Index read) {
    Index now = binding.current();
    return now.spec().mapping().analysisSettings().equals(read.spec().mapping().analysisSettings())
        ? now
        : read;
  }

  /** For the matches that a search has just found. */
  LateExclusions lateExclusions() {
    return readingFor(binding.current()).late;
  }

  private Reading readingFor(Index index) {
    Reading earlier = last;
    Mapping mapping = index.spec().mapping();
    if (earlier.mapping.equals(mapping)) {
      return earlier;
    }
    try {
      if (new MappingChange(earlier.mapping, mapping).keeps(parse)) {
        Reading reading = Reading.of(mapping, parse);
        last = reading;
        return reading;
      }
    } catch (ApiException refusal) {
      throw IndexBinding.changed(
          index.name(), "the query does not fit its new mapping: " + refusal.getMessage());
    }
    throw IndexBinding.changed(
        index.name(),
        "its analyzers, default fields or field aliases give the query another meaning");
  }
}
