package quillstone.scatter.inquiry;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.Evidence;
import quillstone.model.runtime.Allowance;
import quillstone.model.runtime.Loop;
import quillstone.model.search.Finding;
import quillstone.model.search.Hit;
import quillstone.model.search.ScoreFloor;
import quillstone.model.search.Search;
import quillstone.model.search.Statistics;
import quillstone.model.search.Task;
import quillstone.scatter.ScatterSettings;
import quillstone.scatter.dispatch.Dispatcher;
import quillstone.scatter.dispatch.QueryEvidence;
import quillstone.scatter.message.Part;

/**
 * Guesses a ranking's floor: from the last answer to the same query, or by a <i>pilot</i> that
 * ranks a sample of the shards first. Most leaves hold none of the best hits, and with a floor they
 * need not find, fetch and send their own. Where a few leaves have time to spare, it saves the
 * pilot's round, and asks each for a <i>short list</i>, as long as its share of the best hits may
 * well be.
 *
 * <p>{@link Round} notices a floor that was too high, or a list too short. So the sample may be
 * late or partial, two queries may be mistaken for each other, and no answer depends on either.
 */
final class FloorGuesser {
  /** A search that is about to rank these shards of its collection. */
  record Ranking(
      ShardSet collection,
      ShardSet shards,
      Search search,
      Statistics statistics,
      QueryEvidence evidence,
      long deadlineNanos) {}

  /**
   * A floor, and about how many hits reach it.
   *
   * @param hits the most that all leaves together may send
   * @param listLength the most that one leaf need send
   * @param piloted a part of the answer, with its text, that the pilot has found
   */
  record Guess(ScoreFloor floor, double hits, int listLength, @Nullable Part piloted) {
    Guess(ScoreFloor floor, double hits) {
      this(floor, hits, Round.WHOLE_LISTS, null);
    }

    Guess with(Part found) {
      return new Guess(floor, hits, listLength, found);
    }
  }

  /** With fewer, a pilot would be half of the work. */
  private static final int FEWEST_PILOT_LEAVES = 3;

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
  private final TextPolicy text;
  private final ScatterSettings settings;
  private final Counter timelyPilots;
  private final Counter latePilots;

  /** Each is a hash, above the bits of a score. */
  private final long[] remembered = new long[REMEMBERED];

  FloorGuesser(
      Loop loop,
      Allowance memory,
      Dispatcher dispatcher,
      TextPolicy text,
      ScatterSettings settings,
      MeterRegistry meters) {
    timelyPilots = meters.counter("quillstone.search.pilots", "outcome", "in_time");
    latePilots = meters.counter("quillstone.search.pilots", "outcome", "late");
    this.loop = loop;
    this.memory = memory;
    this.dispatcher = dispatcher;
    this.text = text;
    this.settings = settings;
  }

  /** What the leaves send when there is no floor. */
  Guess none(ShardSet collection, Search search) {
    return new Guess(ScoreFloor.NONE, (double) dispatcher.leaves(collection) * search.limit());
  }

  void guess(Ranking ranking, int hash, Consumer<Guess> then) {
    ShardSet collection = ranking.collection;
    Search search = ranking.search;
    if (!search.sort().isEmpty() || search.limit() == 0) {
      then.accept(none(collection, search));
      return;
    }
    long last = remembered[slot(hash)];
    float lastScore = Float.intBitsToFloat((int) last);
    if (last >> Integer.SIZE == hash && lastScore > 0) {
      then.accept(new Guess(ScoreFloor.of(lastScore), 1.5 * search.limit()));
    } else if (!tryPilot(ranking, then)) {
      then.accept(shortLists(collection, search));
    }
  }

  /** The hits of a slice lie in fewer shards, and groups are not spread evenly. */
  private static boolean isSpreadEvenly(Search search) {
    return search.slice() == null && search.collapse() == null && search.rescoring() == null;
  }

  private Guess shortLists(ShardSet collection, Search search) {
    if (!isSpreadEvenly(search)) {
      return none(collection, search);
    }
    double share = dispatcher.widestShare(collection);
    int length = safeRank(search.limit(), share, MISS_SHARE * share);
    return new Guess(
        ScoreFloor.NONE, (double) dispatcher.leaves(collection) * length, length, null);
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

  /** Returns false if a pilot would not repay its round. */
  private boolean tryPilot(Ranking ranking, Consumer<Guess> then) {
    ShardSet collection = ranking.collection;
    Search search = ranking.search;
    int leaves = dispatcher.leaves(collection);
    boolean wide = leaves >= settings.pilotLeaves();
    if (!(wide || (leaves >= FEWEST_PILOT_LEAVES && settings.beat().periodNanos() > 0))
        || search.limit() > MAX_PILOT_LIMIT
        || ranking.deadlineNanos - loop.nanos() < MIN_REMAINING_NANOS) {
      return false;
    }
    ShardSet sample = dispatcher.sample(collection, ranking.evidence);
    double share = share(sample, collection);
    int length = safeRank(search.limit(), share, MISS_SHARE);
    if (sample.isEmpty() || length >= search.limit()) {
      return false;
    }
    // Most hits of a pilot lose, so it is part of the answer only if their text costs little.
    boolean counts =
        isSpreadEvenly(search)
            && ranking.shards.equals(collection)
            && text.hitsWithText(search, ranking.statistics, leaves, length / share)
                == search.limit();
    if (!counts && !wide) {
      return false;
    }
    Search asked = counts ? search.paged(search.after(), length) : search.trial(length);
    var task = new Task.Rank(asked, ranking.statistics, ScoreFloor.NONE);
    pilot(
        task,
        sample,
        ranking,
        sampled -> {
          Guess guess = guessFrom(sampled, collection, search);
          then.accept(
              counts && sampled.finding() instanceof Finding.Ranked found
                  ? guess.with(new Part(sampled.shards(), found, sampled.bar(task)))
                  : guess);
        });
    return true;
  }

  /** The shards that it leaves unanswered are ranked with the rest. */
  private void pilot(Task task, ShardSet sample, Ranking ranking, Consumer<Part> then) {
    long nowNanos = loop.nanos();
    long patienceNanos = Math.min(PATIENCE_NANOS, (ranking.deadlineNanos - nowNanos) / 5 * 2);
    if (ranking.evidence.current() instanceof Evidence.ByPeer) {
      // It bears the wait for a proof, which the ranking would otherwise have.
      patienceNanos += patienceNanos / 2;
    }
    var round =
        new Round(
            task,
            sample,
            ranking.evidence,
            nowNanos + patienceNanos,
            /* urgent= */ true,
            memory,
            ended -> {
              Part sampled = ended.exact();
              boolean enough = sampled.shards().size() >= ENOUGH_SHARE * sample.size();
              (enough ? timelyPilots : latePilots).increment();
              then.accept(sampled);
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
      return shortLists(collection, search);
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
