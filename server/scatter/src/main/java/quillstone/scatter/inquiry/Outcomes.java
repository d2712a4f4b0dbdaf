package quillstone.scatter.inquiry;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static quillstone.model.search.SlowSearches.brief;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.model.cluster.ShardSet;
import quillstone.model.runtime.RedactedFailure;
import quillstone.model.search.Answer;
import quillstone.model.search.Coverage;
import quillstone.model.search.Search;
import quillstone.model.search.Shortfall;
import quillstone.model.search.SlowSearches;
import quillstone.scatter.inquiry.Timeline.Stage;

/** Counts how queries end, and logs the slow ones. */
final class Outcomes {
  /**
   * Where the queue stands that a search is refused for: in the sockets, the loop or the cluster.
   */
  enum Queue {
    UNREAD,
    LOOP,
    WINDOW
  }

  private static final Logger SLOW_LOG = LoggerFactory.getLogger(SlowSearches.LOGGER);

  /** When one query is slow, thousands are. The log takes one in this time. */
  private static final long LOG_GAP_NANOS = SECONDS.toNanos(1);

  private final MeterRegistry meters;
  private final Counter complete;
  private final Counter partial;
  private final Counter unanswered;
  private final Counter rejected;
  private final Counter shed;
  private final Map<Queue, Counter> shedFor = new EnumMap<>(Queue.class);
  private final Counter missingShards;
  private final Counter repeats;
  private final Timer latency;
  private final Map<Stage, Counter> completeStages;
  private final Map<Stage, Counter> partialStages;
  private boolean hasLogged;
  private long loggedNanos;
  private long unlogged;

  Outcomes(MeterRegistry meters) {
    this.meters = meters;
    complete = meters.counter("quillstone.search.queries", "outcome", "complete");
    partial = meters.counter("quillstone.search.queries", "outcome", "partial");
    unanswered = meters.counter("quillstone.search.unanswered");
    rejected = meters.counter("quillstone.search.queries", "outcome", "rejected");
    shed = meters.counter("quillstone.search.queries", "outcome", "shed");
    for (Queue queue : Queue.values()) {
      String cause = queue.name().toLowerCase(Locale.ROOT);
      shedFor.put(queue, meters.counter("quillstone.search.refusals", "cause", cause));
    }
    missingShards = meters.counter("quillstone.search.shards.missing");
    repeats = meters.counter("quillstone.search.repeats");
    completeStages = stageCounters("complete", meters);
    partialStages = stageCounters("partial", meters);
    latency =
        Timer.builder("quillstone.search.latency")
            .serviceLevelObjectives(
                IntStream.of(1, 2, 5, 10, 20, 50, 100, 150, 200, 250, 1_000)
                    .mapToObj(Duration::ofMillis)
                    .toArray(Duration[]::new))
            .register(meters);
  }

  /** Notes a refusal. Any thread may call it. */
  void shed(Queue cause) {
    shed.increment();
    requireNonNull(shedFor.get(cause)).increment();
  }

  /** A guess was wrong, and the query is ranked again. */
  void repeated() {
    repeats.increment();
  }

  void answered(
      Search search,
      Answer answer,
      Supplier<String> laggards,
      Timeline timeline,
      long tookNanos,
      long nowNanos) {
    latency.record(tookNanos, NANOSECONDS);
    if (!(answer instanceof Answer.Found(_, Coverage coverage, _, _))) {
      rejected.increment();
      return;
    }
    ShardSet missing = coverage.partial() ? coverage.missing() : ShardSet.EMPTY;
    (missing.isEmpty() ? complete : partial).increment();
    (missing.isEmpty() ? completeStages : partialStages)
        .forEach((stage, seconds) -> seconds.increment(timeline.nanos(stage) / 1e9));
    if (!missing.isEmpty()) {
      missingShards.increment(missing.size());
      unanswered.increment(coverage.anyAnswered() ? 0 : 1);
    }
    Shortfall why = coverage.shortfall();
    if (why != null) {
      meters
          .counter("quillstone.search.partials", "round", why.round(), "cause", why.cause())
          .increment();
    }
    if (missing.isEmpty() && tookNanos < SlowSearches.SLOW_NANOS) {
      return;
    }
    if (hasLogged && nowNanos - loggedNanos < LOG_GAP_NANOS) {
      unlogged++;
      return;
    }
    SLOW_LOG.info(
        "search {} took {} ms, slow shards [{}], missing shards [{}], stages [{}], {} others since the last line: {}",
        SlowSearches.numberOf(search),
        NANOSECONDS.toMillis(tookNanos),
        brief(laggards.get()),
        brief(missing),
        timeline,
        unlogged,
        brief(RedactedFailure.LOG_USER_TEXT ? search.query() : QueryShape.of(search.query())));
    hasLogged = true;
    loggedNanos = nowNanos;
    unlogged = 0;
  }

  private static Map<Stage, Counter> stageCounters(String outcome, MeterRegistry meters) {
    var counters = new EnumMap<Stage, Counter>(Stage.class);
    for (Stage stage : Stage.ALL) {
      counters.put(
          stage,
          meters.counter(
              "quillstone.search.stage.seconds", "outcome", outcome, "stage", stage.tag()));
    }
    return counters;
  }
}
