package quillstone.scatter.inquiry;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import quillstone.model.cluster.ShardSet;
import quillstone.model.runtime.Allowance;
import quillstone.model.runtime.Loop;
import quillstone.model.search.Hit;
import quillstone.model.search.ScoreFloor;
import quillstone.model.search.Search;
import quillstone.model.search.Statistics;
import quillstone.model.search.Task;
import quillstone.scatter.dispatch.Dispatcher;
import quillstone.scatter.dispatch.QueryEvidence;
import quillstone.scatter.message.Part;

/**
 * Guesses a ranking's floor: from the last answer to the same query, or by a <i>pilot</i> that
 * ranks a sample of the shards. Most leaves hold none of the best hits, and with a floor they need
 * not find, fetch and send their own. Where the leaves are few, it asks each for a <i>short
 * list</i> instead, as long as its share of the best hits may well be. That saves as much, with no
 * round.
 *
 * <p>{@link Round} notices a floor that was too high, or a list too short. So the sample may be
 * late or partial, two queries may be mistaken for each other, and no answer depends on either.
 */
final class FloorGuesser {
  /**
   * A floor, and about how many hits reach it.
   *
   * @param hits the most that all leaves together may send
   * @param listLength the most that one leaf need send
   */
  record Guess(ScoreFloor floor, double hits, int listLength) {
    Guess(ScoreFloor floor, double hits) {
      this(floor, hits, Round.WHOLE_LISTS);
    }
  }

  /** A pilot's floor is too high, or some list too short, at most this often. */
  private static final double MISS_SHARE = 0.0025;

  /** Longer lists are rare, and their floors low. */
  private static final int MAX_PILOT_LIMIT = 200;

  /** A query with less time left goes without a pilot. */
  private static final long MIN_REMAINING_NANOS = MILLISECONDS.toNanos(80);

  /**
   * A pilot has this long, or two fifths of the time that is left. It is late when the cluster is
   * busy, and a query without a floor is then three times as dear on every leaf.
   */
  private static final long PATIENCE_NANOS = MILLISECONDS.toNanos(80);

  /** It does not wait for slow shards once this share of its sample has answered. */
  private static final double ENOUGH_SHARE = 0.6;

  /** Leaves room for statistics that have moved, and for a few hits that have gone. */
  private static final float REPEAT_MARGIN = 0.97f;

  /** 2 MB in all. They hold hashes, and no text of any query. */
  private static final int REMEMBERED = 1 << 18;

  private final Loop loop;
  private final Allowance memory;
  private final Dispatcher dispatcher;
  private final QueryEvidence evidence;
  private final int pilotLeaves;
  private final Counter timelyPilots;
  private final Counter latePilots;

  /** Each is a hash, above the bits of a score. */
  private final long[] remembered = new long[REMEMBERED];

  private Countdown flying = new Countdown();

  /** The evidence may be old, since no hit of a pilot is returned. */
  FloorGuesser(
      Loop loop,
      Allowance memory,
      Dispatcher dispatcher,
      QueryEvidence evidence,
      int pilotLeaves,
      MeterRegistry meters) {
    timelyPilots = meters.counter("quillstone.search.pilots", "outcome", "in_time");
    latePilots = meters.counter("quillstone.search.pilots", "outcome", "late");
    this.loop = loop;
    this.memory = memory;
    this.dispatcher = dispatcher;
    this.evidence = evidence;
    this.pilotLeaves = pilotLeaves;
  }

  /** Counts the pilots from now to the next call, each until it has ended. */
  Countdown countPilots() {
    flying = new Countdown();
    return flying;
  }

  /** What the leaves send when there is no floor. */
  Guess none(ShardSet collection, Search search) {
    return new Guess(ScoreFloor.NONE, (double) dispatcher.leaves(collection) * search.limit());
  }

  void guess(
      ShardSet collection,
      Search search,
      int hash,
      Statistics statistics,
      long deadlineNanos,
      Consumer<Guess> then) {
    if (!search.sort().isEmpty() || search.limit() == 0) {
      then.accept(none(collection, search));
      return;
    }
    long last = remembered[slot(hash)];
    float lastScore = Float.intBitsToFloat((int) last);
    if (last >> Integer.SIZE == hash && lastScore > 0) {
      then.accept(new Guess(ScoreFloor.of(lastScore), 1.5 * search.limit()));
    } else if (dispatcher.leaves(collection) >= pilotLeaves
        && search.limit() <= MAX_PILOT_LIMIT
        && deadlineNanos - loop.nanos() >= MIN_REMAINING_NANOS) {
      pilot(collection, search, statistics, deadlineNanos, then);
    } else {
      then.accept(shortLists(collection, search));
    }
  }

  /** The hits of a slice lie in fewer shards, and groups are not spread evenly. */
  private Guess shortLists(ShardSet collection, Search search) {
    if (search.slice() != null || search.collapse() != null || search.rescoring() != null) {
      return none(collection, search);
    }
    double share = dispatcher.widestShare(collection);
    int length = safeRank(search.limit(), share, MISS_SHARE * share);
    return new Guess(ScoreFloor.NONE, (double) dispatcher.leaves(collection) * length, length);
  }

  /** Hears the best hits of a search, in case it comes again. */
  void remember(Search search, int hash, List<Hit> hits) {
    if (search.sort().isEmpty() && search.limit() > 0) {
      // Only a floor with an id cuts ties, and a pilot finds one.
      boolean useful = hits.size() == search.limit() && !endsInTie(hits);
      float score = useful ? REPEAT_MARGIN * hits.getLast().score() : 0;
      remembered[slot(hash)] =
          (long) hash << Integer.SIZE | Integer.toUnsignedLong(Float.floatToRawIntBits(score));
    }
  }

  private void pilot(
      ShardSet collection,
      Search search,
      Statistics statistics,
      long deadlineNanos,
      Consumer<Guess> then) {
    ShardSet sample = dispatcher.sample(collection);
    int length = safeRank(search.limit(), share(sample, collection), MISS_SHARE);
    if (length >= search.limit()) {
      then.accept(none(collection, search));
      return;
    }
    Runnable landed = flying.add();
    var trial = search.trial(length);
    var round =
        new Round(
            new Task.Rank(trial, statistics, ScoreFloor.NONE),
            sample,
            evidence,
            loop.nanos() + Math.min(PATIENCE_NANOS, (deadlineNanos - loop.nanos()) / 5 * 2),
            /* urgent= */ true,
            memory,
            ended -> {
              Part sampled = ended.exact();
              boolean enough = sampled.shards().size() >= ENOUGH_SHARE * sample.size();
              (enough ? timelyPilots : latePilots).increment();
              then.accept(guessFrom(sampled, collection, search));
              landed.run();
            });
    round.onStall(round.gather()::end);
    round.onPart(
        () -> {
          if (round.answered().size() >= ENOUGH_SHARE * sample.size()) {
            round.gather().end();
          }
        });
    dispatcher.submitPilot(round.gather());
  }

  private Guess guessFrom(Part sampled, ShardSet collection, Search search) {
    double share = share(sampled.shards(), collection);
    int rank = safeRank(search.limit(), share, MISS_SHARE);
    if (sampled.hits().size() < rank) {
      return none(collection, search);
    }
    List<Hit> best = sampled.hits().subList(0, rank);
    // An id is a quarter of a query's bytes, so it is sent only where ties are likely.
    Hit last = best.getLast();
    ScoreFloor floor = endsInTie(best) ? ScoreFloor.at(last) : ScoreFloor.of(last.score());
    return new Guess(floor, rank / share);
  }

  /**
   * The first rank in a sample at which a hit is very unlikely to be among the best {@code limit}
   * of all. Ids are hashed to shards, so the number of those that the sample holds is binomial.
   */
  private static int safeRank(int limit, double sampledShare, double missShare) {
    double share = Math.min(0.5, sampledShare);
    int draws = limit - 1;
    double exactly = StrictMath.pow(1 - share, draws);
    double more = 1 - exactly;
    int held = 0;
    while (more > missShare && held < draws) {
      exactly *= (draws - held) * share / ((held + 1) * (1 - share));
      more -= exactly;
      held++;
    }
    return share < 0.5 ? held + 1 : limit;
  }

  private static double share(ShardSet sample, ShardSet collection) {
    return (double) sample.size() / collection.size();
  }

  private static boolean endsInTie(List<Hit> hits) {
    return hits.size() > 1 && hits.getLast().score() == hits.get(hits.size() - 2).score();
  }

  /** What a search is remembered by. */
  static int hash(ShardSet collection, Search search) {
    return Objects.hash(search.query(), search.after(), search.limit(), search.refinement())
        + collection.next(0);
  }

  private static int slot(int hash) {
    return Math.floorMod(hash ^ (hash >>> 14), REMEMBERED);
  }
}
