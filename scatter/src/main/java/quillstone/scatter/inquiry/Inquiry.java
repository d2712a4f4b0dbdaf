package quillstone.scatter.inquiry;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.Evidence;
import quillstone.model.runtime.Allowance;
import quillstone.model.runtime.Loop;
import quillstone.model.search.Answer;
import quillstone.model.search.Coverage;
import quillstone.model.search.Finding;
import quillstone.model.search.Search;
import quillstone.model.search.Statistics;
import quillstone.model.search.Task;
import quillstone.scatter.dispatch.Dispatcher;
import quillstone.scatter.dispatch.Gather;
import quillstone.scatter.message.Parcel;
import quillstone.scatter.message.Part;

/** One admitted query, from the moment that its statistics are known to its answer. */
final class Inquiry {
  /** What all of a coordinator's inquiries share. */
  record Context(
      Loop loop,
      Allowance memory,
      Dispatcher dispatcher,
      Pilot pilot,
      TextPolicy text,
      Outcomes outcomes) {}

  /** When text has a round of its own, ranking may take this share of the time. */
  private static final double RANKING_SHARE = 0.75;

  private final Context context;
  private final Search search;
  private final boolean freshStatistics;
  private final Admission.Ticket ticket;
  private final CompletableFuture<Answer> answer;
  private Evidence evidence = new Evidence.ByPeer();
  private Statistics statistics = Statistics.NONE;
  private ShardSet shards = ShardSet.EMPTY;
  private String laggards = "";

  Inquiry(
      Context context,
      Search search,
      boolean freshStatistics,
      Admission.Ticket ticket,
      CompletableFuture<Answer> answer) {
    this.context = context;
    this.search = search;
    this.freshStatistics = freshStatistics;
    this.ticket = ticket;
    this.answer = answer;
  }

  Search search() {
    return search;
  }

  boolean wantsFreshStatistics() {
    return freshStatistics;
  }

  long deadlineNanos() {
    return ticket.deadlineNanos();
  }

  /** The query waits for shards that are down, and no longer adds to the cluster's load. */
  void stall() {
    ticket.release(context.loop.nanos());
  }

  void noteLaggards(Round round) {
    laggards = round.laggards().isEmpty() ? laggards : round.laggards();
  }

  /** Ranks these shards. They are all of them, unless the statistics come from only these. */
  void rank(Statistics statistics, ShardSet shards, Evidence evidence) {
    this.statistics = statistics;
    this.shards = shards;
    this.evidence = evidence;
    if (context.text.needsOwnRound(search, context.dispatcher.width())) {
      long nowNanos = context.loop.nanos();
      long cutoffNanos = nowNanos + (long) ((deadlineNanos() - nowNanos) * RANKING_SHARE);
      rankExactly(TextRound.ranking(search), cutoffNanos, this::fetchText);
    } else {
      rankExactly(search, deadlineNanos(), this::finish);
    }
  }

  void reject(Finding.Rejected rejection) {
    finish(new Part(ShardSet.EMPTY, rejection));
  }

  /** Ranks with a floor and short lists, and again without them if too few hits come back. */
  private void rankExactly(Search wanted, long cutoffNanos, Consumer<Part> then) {
    Consumer<Round> check =
        round -> {
          if (round.guessedWrong()) {
            rankAgain(wanted, cutoffNanos, round.exact(), then);
          } else {
            then.accept(round.exact());
          }
        };
    context.pilot.guess(
        task(wanted),
        evidence,
        cutoffNanos,
        task -> scatter(task, shards, cutoffNanos, true, check));
  }

  private void fetchText(Part ranked) {
    if (ranked.hits().isEmpty()) {
      finish(ranked);
      return;
    }
    var text = new TextRound(search, ranked);
    scatter(
        task(text.search()),
        text.shards(),
        deadlineNanos(),
        false,
        round -> {
          Part whole = text.join(round.exact());
          if (whole != null) {
            finish(whole);
          } else {
            Part none = Part.none(task(search));
            rankAgain(search, deadlineNanos(), none, this::finish);
          }
        });
  }

  /** Ranks with no guess at all. If time runs out, the fallback may cover more. */
  private void rankAgain(Search wanted, long cutoffNanos, Part fallback, Consumer<Part> then) {
    context.outcomes.repeated();
    scatter(
        task(wanted),
        shards,
        cutoffNanos,
        false,
        round -> {
          boolean wider = round.exact().shards().size() >= fallback.shards().size();
          then.accept(wider ? round.exact() : fallback);
        });
  }

  private Task.Rank task(Search wanted) {
    return new Task.Rank(wanted, statistics, 0);
  }

  private void scatter(
      Task.Rank task, ShardSet over, long cutoffNanos, boolean guessing, Consumer<Round> then) {
    var round =
        new Round(
            task,
            context.memory,
            this::stall,
            ended -> {
              noteLaggards(ended);
              then.accept(ended);
            });
    if (guessing) {
      round.allowRepeat();
    }
    context
        .dispatcher
        .departures()
        .add(new Gather(new Parcel(task), over, evidence, cutoffNanos, guessing, round));
  }

  private void finish(Part part) {
    long nowNanos = context.loop.nanos();
    ticket.release(nowNanos);
    Answer result =
        switch (part.finding()) {
          case Finding.Ranked ranked -> {
            context.text.learn(search.fetch(), ranked);
            var coverage = new Coverage(context.dispatcher.shardCount(), part.shards());
            yield new Answer.Found(ranked, coverage, statistics);
          }
          case Finding.Rejected(String reason) -> new Answer.Rejected(reason);
          case Finding.Measured _ -> throw new IllegalStateException("a ranking was measured");
        };
    context.outcomes.answered(search, result, laggards, ticket.arrivedNanos(), nowNanos);
    answer.complete(result);
  }
}
