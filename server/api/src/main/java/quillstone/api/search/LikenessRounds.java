package quillstone.api.search;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import quillstone.api.index.Index;
import quillstone.api.index.Indices;
import quillstone.api.query.LikedDocument;
import quillstone.api.query.LikenessSource.Counts;
import quillstone.api.query.QueryParser;
import quillstone.api.search.LikenessLookups.Lookup;
import quillstone.http.ApiException;
import quillstone.http.Request;
import quillstone.model.runtime.Allowance;
import quillstone.model.search.Answer;
import quillstone.model.search.Fetch;
import quillstone.model.search.Hit;
import quillstone.model.search.Query;
import quillstone.model.search.Search;

/**
 * Reads the documents that a search likes, and then counts their terms, each within a third of its
 * time. Both are searches, so a takedown or an alias's filter hides a document here as anywhere.
 * Owned by one thread at a time. See journal/more-like-this.md.
 */
final class LikenessRounds {
  private static final int MAX_SOURCE_MIB = 8;

  /** For each byte of a source: itself, its text, and the counts of its terms. */
  private static final int HELD_BYTES = 4;

  private static final Result LEARNED = new Result(200, 0, _ -> {});

  private record Question(Index index, Search search, Consumer<Answer.Found> learn) {}

  private final ParsingTurns turns;
  private final Request request;
  private final LikenessLookups lookups;
  private final SearchPolicy policy;
  private final Allowance room;
  private long sourceBytes;
  private boolean countsArePartial;

  LikenessRounds(ParsingTurns turns, LikenessLookups lookups, SearchPolicy policy, Allowance room) {
    this.turns = turns;
    this.request = turns.request();
    this.lookups = lookups;
    this.policy = policy;
    this.room = room;
  }

  /** Parses the search again after each round, and runs it as it is after the last. */
  CompletableFuture<Result> run(
      Supplier<SearchPlan> parse, Function<SearchPlan, CompletableFuture<Result>> search) {
    Supplier<CompletableFuture<Result>> choose =
        () -> {
          lookups.noteCounted();
          return search.apply(parse.get());
        };
    List<Question> reads =
        lookups.all().stream().filter(lookup -> !lookup.ids.isEmpty()).map(this::reading).toList();
    Supplier<CompletableFuture<Result>> count =
        () -> {
          if (!reads.isEmpty()) {
            var _ = parse.get();
          }
          return ask(countings(), 2, choose);
        };
    return ask(reads, 1, count)
        .whenComplete(
            (_, _) -> {
              lookups.all().clear();
              room.release(HELD_BYTES * sourceBytes);
            });
  }

  /** The search's answer, which a later page may follow only with the same terms. */
  Answer.Found confirm(Answer.Found found) {
    if (countsArePartial && !found.coverage().partial()) {
      throw ApiException.overloaded(
          "some shards did not count the terms of [more_like_this] in time: try again, or give a longer timeout");
    }
    return new Answer.Found(
        found.ranked(), found.coverage(), found.statistics(), found.cutTerms() + lookups.digest());
  }

  private Question reading(Lookup lookup) {
    Index index = lookup.index;
    Query shown =
        new QueryParser(index.spec().mapping(), System.currentTimeMillis())
            .limited(new Query.Ids(List.copyOf(lookup.ids)), index.filter());
    var search =
        new Search(
            shown,
            lookup.ids.size(),
            List.of(),
            null,
            0,
            List.of(),
            Fetch.SOURCE.withRevisions(true));
    return new Question(index, search, found -> keepDocuments(lookup, found));
  }

  private void keepDocuments(Lookup lookup, Answer.Found found) {
    if (found.coverage().partial() && found.ranked().hits().size() < lookup.ids.size()) {
      throw new ApiException(
          503, "search_phase_execution_exception", "a liked document could not be read in time");
    }
    for (Hit hit : found.ranked().hits()) {
      long bytes = hit.source().length;
      if (sourceBytes + bytes > MAX_SOURCE_MIB << 20) {
        throw ApiException.badRequest(
            "[more_like_this] may read at most " + MAX_SOURCE_MIB + " MiB of documents");
      }
      if (!room.tryTake(HELD_BYTES * bytes, HELD_BYTES * sourceBytes)) {
        throw ApiException.overloaded(
            "too many large documents are being read: send fewer at once");
      }
      sourceBytes += bytes;
      lookup.documents.put(hit.id(), new LikedDocument(lookup.index.spec().mapping(), hit));
    }
  }

  private List<Question> countings() {
    var questions = new ArrayList<Question>();
    for (Lookup lookup : lookups.all()) {
      if (!lookup.terms.isEmpty()) {
        questions.add(countingDocuments(lookup));
        questions.add(countingTerms(lookup));
      }
    }
    return questions;
  }

  private Question countingDocuments(Lookup lookup) {
    Query all = counted(lookup.index);
    return new Question(
        lookup.index,
        new Search(all, 0, List.of(), null, Long.MAX_VALUE, List.of(), Fetch.NOTHING),
        found ->
            keepCounts(lookup, found, new Counts(found.ranked().total(), lookup.counts.holders())));
  }

  /** A search that matches nothing still comes back with the statistics of its terms. */
  private Question countingTerms(Lookup lookup) {
    var none =
        new Query.Bool(
            List.of(),
            List.copyOf(lookup.terms),
            List.of(new Query.MatchNone(), counted(lookup.index)),
            List.of(),
            1);
    return new Question(
        lookup.index,
        new Search(none, 1, List.of(), null, 0, List.of(), Fetch.NOTHING),
        found ->
            keepCounts(
                lookup,
                found,
                new Counts(lookup.counts.documents(), found.statistics().documentFrequencies())));
  }

  /** The documents by which a term is rare or common. */
  private static Query counted(Index index) {
    return new QueryParser(index.spec().mapping(), System.currentTimeMillis())
        .limited(new Query.MatchAll(), index.secret() ? index.filter() : "", index.secret());
  }

  private void keepCounts(Lookup lookup, Answer.Found found, Counts counts) {
    lookup.counts = counts;
    countsArePartial |= found.coverage().partial();
  }

  /** Asks them side by side, until so many thirds of the time have passed. A refusal ends all. */
  private CompletableFuture<Result> ask(
      List<Question> questions, int thirds, Supplier<CompletableFuture<Result>> next) {
    // Cached statistics may lack a term that new documents hold.
    var hurried =
        new SearchPolicy(
            policy.timeout().multipliedBy(thirds).dividedBy(3),
            /* namesTimeout= */ true,
            /* freshStatistics= */ true,
            policy.partials());
    var lessons = new ArrayList<Runnable>(); // Only the request's loop adds to it.
    var results = new ArrayList<CompletableFuture<Result>>();
    for (Question question : questions) {
      results.add(
          new SearchRunner(question.index.searches(), question.index.spec().shardCount(), room)
              .run(
                  request,
                  SearchRequest.plain(question.search, hurried, null),
                  completedFuture(null),
                  found -> {
                    lessons.add(() -> question.learn.accept(found));
                    return LEARNED;
                  }));
    }
    return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
        .thenComposeAsync(
            _ -> {
              for (CompletableFuture<Result> result : results) {
                if (result.join().status() != LEARNED.status()) {
                  return result;
                }
              }
              lessons.forEach(Runnable::run);
              // A thread for each search would take every core from those of other requests.
              return turns.defer(policy.timeout(), next);
            },
            Indices.OFF_LOOP);
  }
}
