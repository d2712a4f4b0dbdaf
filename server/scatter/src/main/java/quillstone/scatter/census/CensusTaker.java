package quillstone.scatter.census;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.Evidence;
import quillstone.model.freshness.EvidenceSource;
import quillstone.model.runtime.Loop;
import quillstone.model.search.Finding;
import quillstone.model.search.ScoreFloor;
import quillstone.model.search.Statistics;
import quillstone.model.search.Task;
import quillstone.model.search.WordCounts;
import quillstone.scatter.dispatch.Dispatcher;
import quillstone.scatter.dispatch.Gather;
import quillstone.scatter.message.EncodedTask;
import quillstone.scatter.message.Part;

/** Takes the censuses that this coordinator is asked for, one small round at a time. */
final class CensusTaker {
  /**
   * How to count a slice.
   *
   * @param least as in {@link Census}
   * @param first whether the table has none of it yet
   */
  record Order(long least, boolean first) {}

  /** They cost a leaf a millisecond or two, so that no query waits long behind them. */
  private static final int ROUND_WORDS = 2048;

  /** A slice's rounds double in size after each so many, up to three times, so that it ends. */
  private static final int ROUNDS_PER_SIZE = 16;

  private static final int MAX_DOUBLINGS = 3;
  private static final int SLICES_AT_ONCE = 2;

  /** All coordinators together start a round at most this often. */
  private static final long ROUND_GAP_NANOS = MILLISECONDS.toNanos(4);

  /** A busy leaf may count with only the time that searches leave, and a second try would too. */
  private static final long ROUND_NANOS = SECONDS.toNanos(30);

  /** Leaves that take longer over a slice's first census are cold or busy, and are given rests. */
  private static final long BRISK_NANOS = MILLISECONDS.toNanos(60);

  private static final long MAX_REST_NANOS = SECONDS.toNanos(1);
  private static final long REST_AFTER_FAILURE_NANOS = SECONDS.toNanos(2);

  // The next census should end at a random age between these, so that the slices' work spreads out.
  private static final long MIN_RENEWAL_NANOS = SECONDS.toNanos(32);
  private static final long MAX_RENEWAL_NANOS = SECONDS.toNanos(46);

  private final Loop loop;
  private final Dispatcher dispatcher;
  private final ShardSet collection;
  private final EvidenceSource evidence;
  private final IntFunction<Order> orders;
  private final ObjIntConsumer<Census> table;
  private final IntSupplier takers;
  private final LinkedHashSet<Integer> waiting = new LinkedHashSet<>();
  private final Set<Integer> inHand = new HashSet<>();

  private long nextRoundNanos;
  private boolean resting;

  /** It gives each census to the table. There are so many {@code takers} in the cluster. */
  CensusTaker(
      Loop loop,
      Dispatcher dispatcher,
      ShardSet collection,
      EvidenceSource evidence,
      IntFunction<Order> orders,
      ObjIntConsumer<Census> table,
      IntSupplier takers) {
    this.loop = loop;
    this.dispatcher = dispatcher;
    this.collection = collection;
    this.evidence = evidence;
    this.orders = orders;
    this.table = table;
    this.takers = takers;
    nextRoundNanos = loop.nanos();
  }

  /** Returns false if it has just failed to reach some shards, so that another should try. */
  boolean take(int slice) {
    if (!resting && !inHand.contains(slice)) {
      waiting.add(slice);
      startNext();
    }
    return !resting;
  }

  boolean isBusy() {
    return !inHand.isEmpty();
  }

  private void startNext() {
    if (!waiting.isEmpty() && inHand.size() < SLICES_AT_ONCE) {
      int slice = waiting.removeFirst();
      inHand.add(slice);
      new Counting(slice, orders.apply(slice)).countFrom(new byte[0]);
    }
  }

  /** One slice's words, as they are being counted. */
  private final class Counting {
    private final int slice;
    private final Order order;
    private final long startNanos = loop.nanos();
    private Map<String, Statistics.Field> totals = Map.of();
    private WordCounts.Builder words = new WordCounts.Builder(0);
    private int rounds;

    Counting(int slice, Order order) {
      this.slice = slice;
      this.order = order;
    }

    /** Runs the next round when the pace allows. */
    void countFrom(byte[] word) {
      int size = ROUND_WORDS << Math.min(MAX_DOUBLINGS, rounds / ROUNDS_PER_SIZE);
      var task = new Task.Tally(slice, word, size);
      long waitNanos = Math.max(0, nextRoundNanos - loop.nanos());
      long sentNanos = loop.nanos() + waitNanos;
      nextRoundNanos = sentNanos + ROUND_GAP_NANOS * takers.getAsInt();
      var listener = new WholeRound(task, found -> add(found, loop.nanos() - sentNanos));
      Consumer<Evidence> submit =
          proof ->
              dispatcher.submit(
                  new Gather(
                      new EncodedTask(task),
                      collection,
                      () -> proof,
                      loop.nanos() + ROUND_NANOS,
                      /* urgent= */ false,
                      listener));
      loop.schedule(
          waitNanos,
          () -> loop.when(evidence.gather(), submit, _ -> submit.accept(new Evidence.ByPeer())));
    }

    /** Invariant: a word is left out only if every shard has counted past it. */
    private void add(Finding.@Nullable Tallied found, long tookNanos) {
      if (found != null && rounds++ == 0) {
        totals = found.totals();
        words = new WordCounts.Builder(totals.size());
      }
      if (found == null || !fieldsOf(found.totals()).equals(fieldsOf(totals))) {
        fail();
        return;
      }
      found.addTo(words, order.least());
      // Queries survey until a first census is done, but a renewal must not outlast the last one.
      if (order.first() && tookNanos > BRISK_NANOS) {
        long restedNanos = loop.nanos() + Math.min(MAX_REST_NANOS, tookNanos - BRISK_NANOS);
        nextRoundNanos += Math.max(0, restedNanos - nextRoundNanos);
      }
      if (found.end() != null) {
        countFrom(found.end());
      } else {
        finish();
      }
    }

    private void finish() {
      long tookNanos = loop.nanos() - startNanos;
      long lifeNanos = loop.random().nextLong(MIN_RENEWAL_NANOS, MAX_RENEWAL_NANOS) - tookNanos;
      table.accept(
          new Census(
              fieldsOf(totals),
              List.copyOf(totals.values()),
              words.build(),
              order.least(),
              startNanos,
              // Its copies are asked for after its end, and must not be due by then.
              startNanos + Math.max(lifeNanos, tookNanos + REST_AFTER_FAILURE_NANOS)),
          slice);
      inHand.remove(slice);
      startNext();
    }

    private void fail() {
      inHand.remove(slice);
      waiting.clear();
      resting = true;
      loop.schedule(REST_AFTER_FAILURE_NANOS, () -> resting = false);
    }

    private static List<String> fieldsOf(Map<String, Statistics.Field> totals) {
      return List.copyOf(totals.keySet());
    }
  }

  /** Joins the parts of one round. It gives null unless every shard has answered. */
  private final class WholeRound implements Gather.Listener {
    private final Task task;
    private final Consumer<Finding.@Nullable Tallied> then;
    private Part all;

    WholeRound(Task task, Consumer<Finding.@Nullable Tallied> then) {
      this.task = task;
      this.then = then;
      all = Part.none(task);
    }

    @Override
    public void found(Part part) {
      all = all.plus(part, task);
    }

    @Override
    public ScoreFloor floor() {
      return ScoreFloor.NONE;
    }

    @Override
    public void stalled() {
      // Its time is long enough to outwait a pause.
    }

    @Override
    public void ended() {
      boolean whole = all.shards().equals(collection);
      then.accept(whole && all.finding() instanceof Finding.Tallied found ? found : null);
    }
  }
}
