package quillstone.scatter.inquiry;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import quillstone.model.cluster.ShardSet;
import quillstone.model.runtime.Allowance;
import quillstone.model.runtime.Loop;
import quillstone.model.search.DraftResolver;
import quillstone.model.search.Finding;
import quillstone.model.search.Query;
import quillstone.model.search.ScoredTerms;
import quillstone.model.search.Statistics;
import quillstone.model.search.Task;
import quillstone.scatter.census.WordTable;
import quillstone.scatter.dispatch.Dispatcher;
import quillstone.scatter.dispatch.QueryEvidence;

/**
 * Gives each query of one collection its statistics: from the table of words or the cache, or else
 * from a survey that they share.
 */
final class Surveyor {
  /** A survey may take this share of its queries' time. The rest is for ranking. */
  private static final double SURVEY_SHARE = 0.65;

  /** A query that would take a survey past this many terms starts another. */
  private static final int MAX_SHARED_TERMS = 256;

  private record Waiter(QueryRun query, Statistics cached, List<Query.Term> lacking) {}

  /** One measurement, for queries that have about as much time as each other. */
  private static final class Survey {
    final Set<Query.Term> terms = new LinkedHashSet<>();
    final List<Waiter> waiters = new ArrayList<>();
    long remainingNanos;

    Survey(long remainingNanos) {
      this.remainingNanos = remainingNanos;
    }

    boolean suits(int moreTerms, long otherRemainingNanos) {
      return terms.size() + moreTerms <= MAX_SHARED_TERMS
          && Math.abs(otherRemainingNanos - remainingNanos) <= remainingNanos / 4;
    }
  }

  private final Loop loop;
  private final Allowance memory;
  private final Dispatcher dispatcher;
  private final ShardSet all;
  private final WordTable table;
  private final StatisticsCache cache;
  private final Counter cached;
  private final Counter surveyed;

  Surveyor(
      Loop loop,
      Allowance memory,
      Dispatcher dispatcher,
      ShardSet collection,
      StatisticsCache.Terms terms,
      WordTable table,
      MeterRegistry meters) {
    this.table = table;
    this.all = collection;
    cache = new StatisticsCache(collection.next(0), terms, table::find);
    this.memory = memory;
    this.loop = loop;
    this.dispatcher = dispatcher;
    cached = meters.counter("quillstone.search.statistics", "from", "cache");
    surveyed = meters.counter("quillstone.search.statistics", "from", "shards");
  }

  /** Starts each query's ranking, now or once its terms are measured. */
  void prepare(List<QueryRun> batch, PendingEvidence evidence) {
    long nowNanos = loop.nanos();

    var surveys = new ArrayList<Survey>();
    var ready = new ArrayList<Waiter>();
    for (QueryRun query : batch) {
      Statistics given = query.countsForItself() ? Statistics.NONE : query.search().statistics();
      if (given != null) {
        ready.add(new Waiter(query, given, List.of()));
        continue;
      }
      Set<Query.Term> terms = ScoredTerms.of(query.search());
      var toMeasure = new LinkedHashSet<Query.Term>();
      // Only drafts weigh a term that no document holds otherwise than one that one holds.
      boolean toldApart = !DraftResolver.draftsOf(query.search().query()).isEmpty();
      Statistics known =
          query.wantsFreshStatistics()
              ? Statistics.NONE
              : cache.lookUp(terms, toldApart, toMeasure, nowNanos);
      if (toMeasure.isEmpty() && known.documentFrequencies().size() == terms.size()) {
        ready.add(new Waiter(query, known, List.of()));
        continue;
      }
      terms.removeAll(known.documentFrequencies().keySet());
      toMeasure.addAll(terms);
      var waiter = new Waiter(query, known, List.copyOf(terms));
      if (!toMeasure.isEmpty()) {
        Survey survey = surveyFor(surveys, toMeasure.size(), query.deadlineNanos() - nowNanos);
        survey.terms.addAll(toMeasure);
        if (!terms.isEmpty()) {
          survey.waiters.add(waiter);
        }
      }
      if (terms.isEmpty()) {
        ready.add(waiter);
      }
    }
    table.noteQueries(batch.size(), cache.totals());
    cached.increment(ready.size());
    surveyed.increment(batch.size() - ready.size());
    // Surveys go first, since their queries have another round to come.
    surveys.forEach(survey -> evidence.whenRead(read -> start(survey, evidence, read, nowNanos)));
    ready.forEach(waiter -> waiter.query.rank(waiter.cached, all, evidence));
  }

  private static Survey surveyFor(List<Survey> surveys, int terms, long remainingNanos) {
    for (Survey survey : surveys) {
      if (survey.suits(terms, remainingNanos)) {
        survey.remainingNanos = Math.min(survey.remainingNanos, remainingNanos);
        return survey;
      }
    }
    surveys.add(new Survey(remainingNanos));
    return surveys.getLast();
  }

  private void start(Survey survey, PendingEvidence evidence, QueryEvidence read, long nowNanos) {
    var task = new Task.Measure(List.copyOf(survey.terms));
    var round =
        new Round(
            task,
            all,
            read,
            nowNanos + (long) (survey.remainingNanos * SURVEY_SHARE),
            /* urgent= */ true,
            memory,
            ended -> {
              if (ended.exact().finding() instanceof Finding.Measured(Statistics statistics)
                  && ended.exact().shards().equals(all)) {
                cache.store(task.terms(), statistics, nowNanos);
              }
              survey.waiters.forEach(waiter -> resume(waiter, ended, evidence));
            });
    round.onStall(() -> survey.waiters.forEach(waiter -> waiter.query.stall()));
    round.onLate(loop, survey.remainingNanos / 2, _ -> {}); // It notes what holds it up.
    dispatcher.submit(round.gather());
  }

  /**
   * Invariant: an answer marked complete was scored on statistics of all shards. So a query ranks
   * only the shards that its survey covered, and is partial if the survey was.
   */
  private void resume(Waiter waiter, Round survey, PendingEvidence evidence) {
    ShardSet covered = survey.exact().shards();
    waiter.query.tookPartIn(survey);
    switch (survey.exact().finding()) {
      case Finding.Measured(Statistics measured) -> {
        // Scaled up to the whole collection, a partial survey fits beside cached numbers.
        double scale = (double) all.size() / Math.max(1, covered.size());
        waiter.query.rank(complete(waiter, measured, scale), covered, evidence);
      }
      case Finding.Rejected rejection -> waiter.query.reject(rejection);
      case Finding.Ranked _, Finding.Tallied _ ->
          throw new IllegalStateException("a survey was not measured");
    }
  }

  private static Statistics complete(Waiter waiter, Statistics measured, double scale) {
    var fields = new LinkedHashMap<>(waiter.cached.fields());
    var holders = new LinkedHashMap<>(waiter.cached.documentFrequencies());
    for (Query.Term term : waiter.lacking) {
      holders.put(term, Math.round(scale * measured.documentFrequencies().getOrDefault(term, 0L)));
      Statistics.Field totals = measured.fields().get(term.field());
      if (totals != null) {
        fields.put(
            term.field(),
            new Statistics.Field(
                Math.round(scale * totals.documents()), Math.round(scale * totals.terms())));
      }
    }
    return new Statistics(fields, holders);
  }
}
