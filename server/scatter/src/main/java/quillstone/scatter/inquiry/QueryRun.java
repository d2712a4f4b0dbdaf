package quillstone.scatter.inquiry;

import static quillstone.scatter.inquiry.Round.WHOLE_LISTS;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.Evidence;
import quillstone.model.runtime.Allowance;
import quillstone.model.runtime.Loop;
import quillstone.model.search.Answer;
import quillstone.model.search.Coverage;
import quillstone.model.search.DraftResolver;
import quillstone.model.search.Finding;
import quillstone.model.search.ProximityRule;
import quillstone.model.search.Query;
import quillstone.model.search.QueryDraft;
import quillstone.model.search.QueryLeaves;
import quillstone.model.search.ScoreFloor;
import quillstone.model.search.ScoredTerms;
import quillstone.model.search.Search;
import quillstone.model.search.Statistics;
import quillstone.model.search.Task;
import quillstone.scatter.dispatch.Dispatcher;
import quillstone.scatter.dispatch.QueryEvidence;
import quillstone.scatter.inquiry.FloorGuesser.Guess;
import quillstone.scatter.inquiry.Timeline.Stage;
import quillstone.scatter.message.Part;

/**
 * One admitted query, from the moment that its statistics are known to its answer.
 *
 * <p>A round with a floor, with short lists, or without text, is no answer until it is complete or
 * followed by another. So that a late shard costs only its own hits, such a round gets a
 * <i>backup</i> once it stalls or has used half of its time: a round over the shards that are not
 * late. Both run to the deadline, and the best answer wins.
 */
final class QueryRun {
  /** What all of a coordinator's queries share. */
  record Context(
      Loop loop,
      Allowance memory,
      Dispatcher dispatcher,
      FloorGuesser floors,
      TextPolicy text,
      StallMargin margin,
      Outcomes outcomes) {}

  /** A late text round can leave a part that covers more shards, but none of those with hits. */
  private static final Comparator<Part> USEFULNESS =
      Comparator.<Part>comparingInt(part -> part.hits().size())
          .thenComparingInt(part -> part.shards().size());

  /** Twice the longest tick. */
  private static final long SHORT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /**
   * Each is spoilt only if a shard is late, or a hit of the page changes between its two rounds.
   */
  private static final int MAX_PAGE_BACKUPS = 8;

  /** Finding a query's terms may take this share of the time that it has left. */
  private static final double EXPANSION_SHARE = 0.65;

  private final Context context;
  private final ShardSet collection;
  private final int hash;
  private final boolean freshStatistics;
  private final Admission.Ticket ticket;
  private final CompletableFuture<Answer> answer;
  private final List<Round> rounds = new ArrayList<>(2);
  private final Loop.Timer waiting;
  private final Timeline timeline;

  /** The terms that it counts among its filter's matches, or null if it is given statistics. */
  private final @Nullable List<Query.Term> ownTerms;

  /** Its drafts are resolved before it is ranked. */
  private Search search;

  private PendingEvidence pending = new PendingEvidence();
  private QueryEvidence evidence = Evidence.ByPeer::new;
  private Statistics statistics = Statistics.NONE;
  private long cutTerms;
  private ShardSet shards = ShardSet.EMPTY;

  // The shards of the latest backups. A round that is late and then fails asks for the same twice.
  private @Nullable ShardSet rankedAgain;
  private @Nullable ShardSet rankedPlainly;
  private @Nullable ShardSet countedAgain;

  /** Hits that changed between two rounds. They get their text with the next ranking. */
  private List<String> edited = List.of();

  private int pageBackups;
  private int running;
  private Part best;

  QueryRun(
      Context context,
      ShardSet collection,
      Search search,
      boolean freshStatistics,
      Admission.Ticket ticket,
      CompletableFuture<Answer> answer) {
    this.context = context;
    this.collection = collection;
    this.search = search;
    ownTerms =
        search.statistics() == null
                && ScoredTerms.hasScores(search)
                && DraftResolver.keepsSecrets(search)
            ? List.copyOf(ScoredTerms.of(search))
            : null;
    this.hash = FloorGuesser.hash(collection, search);
    this.freshStatistics = freshStatistics;
    this.ticket = ticket;
    this.answer = answer;
    timeline = new Timeline(ticket.arrivedNanos());
    best = Part.none(task(search, ScoreFloor.NONE));
    // Each round ends by the deadline, but a tick can outlast a short one before any has begun.
    long leftNanos = Math.max(0, deadlineNanos() - context.loop.nanos());
    waiting = leftNanos < SHORT_NANOS ? context.loop.schedule(leftNanos, this::finish) : () -> {};
  }

  /** The shards of the collection that it searches. */
  ShardSet collection() {
    return collection;
  }

  Search search() {
    return search;
  }

  boolean countsForItself() {
    return ownTerms != null;
  }

  boolean wantsFreshStatistics() {
    return freshStatistics;
  }

  long deadlineNanos() {
    return ticket.deadlineNanos();
  }

  void enter(Stage stage) {
    timeline.enter(stage, context.loop.nanos());
  }

  /** The query waits for shards that are down, and no longer adds to the cluster's load. */
  void stall() {
    ticket.release();
  }

  /** Notes a round that it shared with other queries, for the log. */
  void tookPartIn(Round round) {
    rounds.add(round);
  }

  /** Ranks these shards. They are all of them, unless the statistics come from only these. */
  void rank(Statistics statistics, ShardSet measured, PendingEvidence pending) {
    waiting.cancel();
    this.statistics = statistics;
    this.shards = searchable(measured);
    this.pending = pending;
    pending.whenRead(read -> evidence = read);
    if (search.countUpTo() > 0 && shards.equals(collection)) {
      search = search.sharingCount(true);
    }
    resolveDrafts(measured);
  }

  private void resolveDrafts(ShardSet over) {
    List<QueryDraft> drafts = DraftResolver.draftsOf(search);
    if (drafts.isEmpty()) {
      rankWithBestGuess();
      return;
    }
    Task.Expand next = DraftResolver.expansionOf(drafts);
    Task.Expand expansion =
        ownTerms == null || next.among() == null ? next : next.counting(ownTerms);
    if (expansion.size() == 0) {
      resolve(Statistics.NONE, over);
    } else {
      pending.whenRead(_ -> expand(expansion, over));
    }
  }

  /** A slice would pass for whole, though its counts or terms came from only some shards. */
  private ShardSet searchable(ShardSet measured) {
    if (search.slice() == null) {
      return measured;
    }
    return measured.equals(collection) ? search.slice().of(collection) : ShardSet.EMPTY;
  }

  /**
   * Invariant: a shard is ranked only if its terms were looked at. No expansion is cached, since a
   * new document may be the first to hold a term.
   */
  private void expand(Task.Expand expansion, ShardSet over) {
    measure(
        expansion,
        over,
        (found, expanded) -> {
          if (expansion.named() != null) {
            statistics = statistics.with(found, expansion.named());
          }
          Task recount = DraftResolver.recountOf(search, expansion, found);
          if (expansion.among() == null && DraftResolver.keepsSecrets(search)) {
            // These are the filter's own terms, of hidden documents too. No cursor may show them.
            search = new DraftResolver(statistics, found).resolve(search);
            shards = searchable(expanded);
            resolveDrafts(expanded);
          } else if (recount == null) {
            resolve(found, expanded);
          } else {
            measure(
                recount,
                expanded,
                (whole, counted) ->
                    resolve(new Statistics(found.fields(), whole.documentFrequencies()), counted));
          }
        });
  }

  private void measure(Task task, ShardSet over, BiConsumer<Statistics, ShardSet> then) {
    long nowNanos = context.loop.nanos();
    var round =
        new Round(
            task,
            over,
            evidence,
            nowNanos + (long) (EXPANSION_SHARE * (deadlineNanos() - nowNanos)),
            /* urgent= */ false,
            context.memory,
            ended -> {
              Part part = ended.exact();
              if (part.finding() instanceof Finding.Measured(Statistics found)) {
                then.accept(found, part.shards());
              } else {
                offer(part);
              }
            });
    round.onStall(this::stall);
    rounds.add(round);
    context.dispatcher.submit(round.gather());
  }

  private void resolve(Statistics found, ShardSet over) {
    var resolver = new DraftResolver(statistics, found);
    search = resolver.resolve(search);
    statistics = resolver.statistics();
    cutTerms += resolver.cutTerms();
    shards = searchable(over);
    resolveDrafts(over);
  }

  private void rankWithBestGuess() {
    enter(Stage.MARKS);
    pending.whenRead(
        _ -> {
          enter(Stage.PILOT);
          guess(
              guess -> {
                enter(Stage.RANKING);
                rankWith(guess, shards);
              });
        });
  }

  private void guess(Consumer<Guess> then) {
    if (MatchBound.isRare(search, statistics)) {
      then.accept(new Guess(ScoreFloor.NONE, MatchBound.of(search.query(), statistics)));
    } else {
      context.floors.guess(
          new FloorGuesser.Ranking(
              collection, shards, search, statistics, evidence, deadlineNanos()),
          hash,
          then);
    }
  }

  void reject(Finding.Rejected rejection) {
    offer(new Part(ShardSet.EMPTY, rejection));
  }

  private void rankWith(Guess guess, ShardSet over) {
    int withText =
        context.text.hitsWithText(
            search, statistics, context.dispatcher.leaves(collection), guess.hits());
    boolean textLater = withText < search.limit();
    // A leaf works out its likely winners from the length of its list.
    int listLength = textLater || !over.equals(collection) ? WHOLE_LISTS : guess.listLength();
    Part piloted = textLater ? null : guess.piloted();
    if (!textLater
        && piloted == null
        && guess.floor().equals(ScoreFloor.NONE)
        && listLength >= search.limit()) {
      rankPlainly(over);
      return;
    }
    Consumer<Part> use = textLater ? this::fetchText : this::offer;
    scatter(
        task(textLater ? TextRound.ranking(search, withText, edited) : search, guess.floor()),
        listLength,
        piloted,
        over,
        late -> {
          if (!late.floorWasTooHigh()) {
            use.accept(late.exact());
          } else {
            rankAgain(late.answered());
          }
        },
        ended -> {
          if (ended.floorWasTooHigh()) {
            rankAgain(ended.answered());
          }
          if (!textLater || !ended.floorWasTooHigh()) {
            use.accept(ended.exact());
          }
        });
  }

  private void rankAgain(ShardSet over) {
    if (!Objects.equals(over, rankedAgain)) {
      rankedAgain = over;
      context.outcomes.repeated();
      rankWith(context.floors.none(collection, search), over);
    }
  }

  /** Ranks with no floor and with text, so that whatever has answered at any time is an answer. */
  private void rankPlainly(ShardSet over) {
    if (!Objects.equals(over, rankedPlainly)) {
      rankedPlainly = over;
      Round round =
          open(
              task(search, ScoreFloor.NONE),
              WHOLE_LISTS,
              null,
              over,
              ended -> offer(ended.exact()));
      context.dispatcher.submit(round.gather());
    }
  }

  private void fetchText(Part ranked) {
    var text = new TextRound(search, ranked);
    if (!text.isNeeded()) {
      offer(ranked);
      return;
    }
    scatter(
        text.task(),
        WHOLE_LISTS,
        null,
        text.shards(),
        late -> backUpText(ranked.shards().minus(late.gather().missing())),
        ended -> {
          Part whole = text.join(ended.exact());
          if (whole != null) {
            offer(whole);
          } else {
            context.outcomes.repeated();
            edited = Stream.concat(edited.stream(), text.edited(ended.exact()).stream()).toList();
            backUpText(ranked.shards().minus(ended.gather().missing()));
          }
        });
  }

  /** The text of the hits before a later page could be far more than a search may carry. */
  private void backUpText(ShardSet over) {
    if (!search.skipsText()) {
      rankPlainly(over);
    } else if (pageBackups++ < MAX_PAGE_BACKUPS) {
      rankWith(context.floors.none(collection, search), over);
    }
  }

  /** Starts a round that needs a backup if it is late. */
  private void scatter(
      Task task,
      int listLength,
      @Nullable Part piloted,
      ShardSet over,
      Consumer<Round> onLate,
      Consumer<Round> onEnd) {
    Round round = open(task, listLength, piloted, over, onEnd);
    round.onLate(context.loop, (deadlineNanos() - context.loop.nanos()) / 2, onLate);
    context.dispatcher.submit(round.gather());
  }

  private Round open(
      Task task, int listLength, @Nullable Part piloted, ShardSet over, Consumer<Round> onEnd) {
    running++;
    var round =
        new Round(
            task,
            listLength,
            piloted,
            over,
            evidence,
            deadlineNanos(),
            /* urgent= */ false,
            context.memory,
            ended -> {
              enter(Stage.LATER_ROUNDS);
              onEnd.accept(ended);
              if (--running == 0) {
                finish();
              }
            });
    round.onStall(this::stall);
    rounds.add(round);
    return round;
  }

  private Task.Rank task(Search wanted, ScoreFloor floor) {
    return new Task.Rank(wanted, statistics, floor);
  }

  private void offer(Part part) {
    boolean rejected = part.finding() instanceof Finding.Rejected;
    if (rejected && fallsShortOfCount(best) && best.shards().equals(shards)) {
      // Only the second count was refused.
      finish();
      return;
    }
    boolean countsAgain = fallsShortOfCount(part) && !isOutOfTimeForText();
    if (countsAgain) {
      countAgain(part.shards());
    }
    boolean last = rejected || (part.shards().equals(shards) && !countsAgain);
    int order = USEFULNESS.compare(part, best);
    if (last || order > 0 || (order == 0 && fallsShortOfCount(best))) {
      best = part;
    }
    if (last) {
      finish();
    }
  }

  /**
   * Some shards stopped at their share of the count, and the others lacked theirs or are missing.
   */
  private boolean fallsShortOfCount(Part part) {
    return part.finding() instanceof Finding.Ranked ranked
        && !ranked.totalExact()
        && ranked.total() > 0
        && ranked.total() < search.countUpTo();
  }

  /**
   * A count that reads text stops after a third of the time. A second one would be late too, and
   * the leaves would then refuse searches like it.
   */
  private boolean isOutOfTimeForText() {
    long nowNanos = context.loop.nanos();
    return deadlineNanos() - nowNanos < 3 * (nowNanos - ticket.arrivedNanos())
        && QueryLeaves.any(
            search.query(),
            leaf -> leaf instanceof Query.Proximity near && ProximityRule.hasPassage(near.rule()));
  }

  private void countAgain(ShardSet over) {
    if (!Objects.equals(over, countedAgain)) {
      countedAgain = over;
      context.outcomes.repeated();
      search = search.sharingCount(false);
      rankedPlainly = null;
      rankWith(context.floors.none(collection, search), over);
    }
  }

  private void finish() {
    if (answer.isDone()) {
      return;
    }
    waiting.cancel();
    rounds.forEach(Round::cancel);
    long nowNanos = context.loop.nanos();
    if (best.finding().equals(Finding.Rejected.BUSY)) {
      ticket.noteShed(nowNanos);
    }
    context.margin.noteEnded(nowNanos - deadlineNanos() >= 0);
    ticket.release();
    Answer result =
        switch (best.finding()) {
          case Finding.Ranked ranked -> {
            context.text.learn(search, ranked);
            context.floors.remember(search, hash, ranked.hits());
            ShardSet covered = best.shards().union(search.skipped(collection));
            int toOwn = -collection.next(0);
            yield new Answer.Found(
                ranked.shifted(toOwn),
                new Coverage(collection.size(), covered.shifted(toOwn)),
                statistics,
                cutTerms);
          }
          case Finding.Rejected(String reason) -> new Answer.Rejected(reason);
          case Finding.Measured _, Finding.Tallied _ ->
              throw new IllegalStateException("a ranking was not ranked");
        };
    long tookNanos = timeline.end(nowNanos);
    if (result instanceof Answer.Found found && found.coverage().partial()) {
      ShardSet missing = found.coverage().missing().shifted(collection.next(0));
      var why = Shortfalls.of(rounds, missing, timeline, deadlineNanos());
      result = found.with(found.coverage().because(why));
    }
    context.outcomes.answered(search, result, this::laggards, timeline, tookNanos, nowNanos);
    answer.complete(result);
  }

  private String laggards() {
    return rounds.reversed().stream()
        .map(round -> round.gather().laggards())
        .filter(text -> !text.isEmpty())
        .findFirst()
        .orElse("");
  }
}
