package quillstone.scatter.census;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.Evidence;
import quillstone.model.freshness.EvidenceSource;
import quillstone.model.runtime.Loop;
import quillstone.model.search.Finding;
import quillstone.model.search.ScoreFloor;
import quillstone.model.search.Task;
import quillstone.model.search.WordCounts;
import quillstone.model.search.WordList;
import quillstone.scatter.dispatch.Dispatcher;
import quillstone.scatter.dispatch.Gather;
import quillstone.scatter.message.EncodedTask;
import quillstone.scatter.message.Part;

/** Takes the censuses that this coordinator is asked for, one small round at a time. */
final class CensusTaker {
  /**
   * The words that two of so many documents hold are about 450,000, and serve 96 queries in 100.
   */
  private static final long SAMPLE_DOCUMENTS = 500_000;

  private static final int MIN_HOLDERS = 2;

  /** Four times the usual slice. The commonest prefix of a language needs three. */
  private static final int MAX_SLICE_WORDS = 32_768;

  /** They cost a leaf about a millisecond, so that no query waits long behind them. */
  private static final int ROUND_WORDS = 512;

  /** All coordinators together start a round at most this often. */
  private static final long ROUND_GAP_NANOS = MILLISECONDS.toNanos(6);

  /** A busy leaf lists words with the time that searches leave, and a second try would too. */
  private static final long ROUND_NANOS = SECONDS.toNanos(30);

  /** Leaves that take longer over a slice's first census are cold or busy, and are given rests. */
  private static final long BRISK_NANOS = MILLISECONDS.toNanos(25);

  private static final long MAX_REST_NANOS = SECONDS.toNanos(1);
  private static final long REST_AFTER_FAILURE_NANOS = SECONDS.toNanos(2);

  // A census is renewed at a random age between these, so that the slices' work spreads out.
  private static final long MIN_RENEWAL_NANOS = SECONDS.toNanos(28);
  private static final long MAX_RENEWAL_NANOS = SECONDS.toNanos(45);

  private final Loop loop;
  private final Dispatcher dispatcher;
  private final ShardSet collection;
  private final EvidenceSource evidence;
  private final @Nullable Census[] table;
  private final IntSupplier takers;

  /** The slices that wait, behind the one in hand, each with the size of the collection. */
  private final LinkedHashMap<Integer, Long> wanted = new LinkedHashMap<>();

  private long nextRoundNanos;
  private boolean resting;

  /** It puts each census in the table. There are so many {@code takers} in the cluster. */
  CensusTaker(
      Loop loop,
      Dispatcher dispatcher,
      ShardSet collection,
      EvidenceSource evidence,
      @Nullable Census[] table,
      IntSupplier takers) {
    this.loop = loop;
    this.dispatcher = dispatcher;
    this.collection = collection;
    this.evidence = evidence;
    this.table = table;
    this.takers = takers;
    nextRoundNanos = loop.nanos();
  }

  /** Returns false if it has just failed to reach some shards, so that another should try. */
  boolean take(int slice, long documents) {
    if (!resting && wanted.put(slice, documents) == null && wanted.size() == 1) {
      startNext();
    }
    return !resting;
  }

  boolean isBusy() {
    return !wanted.isEmpty();
  }

  private void startNext() {
    if (wanted.isEmpty()) {
      return;
    }
    int slice = wanted.firstEntry().getKey();
    long documents = wanted.firstEntry().getValue();
    Census last = table[slice];
    if (last != null && last.hasUsableList(documents, loop.nanos())) {
      new Counting(slice, last.words(), last.listedNanos(), last.listedDocuments()).proceed();
    } else {
      list(slice, documents);
    }
  }

  private void list(int slice, long documents) {
    int shards = collection.size();
    int size = (int) Math.min(shards, Math.ceilDiv(SAMPLE_DOCUMENTS * shards, documents));
    int first = collection.next(0) + loop.random().nextInt(shards - size + 1);
    long least =
        MIN_HOLDERS * Math.max(1, documents * size / Math.max(1, shards) / SAMPLE_DOCUMENTS);
    scatter(
        new Task.ListWords(slice),
        ShardSet.range(first, first + size),
        finding -> {
          var common = ((Finding.Listed) finding).vocabulary().commonest(MAX_SLICE_WORDS, least);
          new Counting(slice, common.words(), loop.nanos(), documents).proceed();
        });
  }

  /** Runs the task when the pace allows, and goes on only if every one of the shards answers. */
  private void scatter(Task task, ShardSet shards, Consumer<Finding> then) {
    long waitNanos = Math.max(0, nextRoundNanos - loop.nanos());
    nextRoundNanos = loop.nanos() + waitNanos + ROUND_GAP_NANOS * takers.getAsInt();
    long startNanos = loop.nanos() + waitNanos;
    var listener =
        new WholeRound(
            task,
            shards,
            finding -> {
              restIfSlow(loop.nanos() - startNanos);
              then.accept(finding);
            });
    Consumer<Evidence> submit =
        proof ->
            dispatcher.submit(
                new Gather(
                    new EncodedTask(task),
                    shards,
                    () -> proof,
                    loop.nanos() + ROUND_NANOS,
                    /* urgent= */ false,
                    listener));
    loop.schedule(
        waitNanos,
        () -> loop.when(evidence.gather(), submit, _ -> submit.accept(new Evidence.ByPeer())));
  }

  /** Queries survey until a first census is done, but a renewal must not outlast the last one. */
  private void restIfSlow(long tookNanos) {
    if (tookNanos > BRISK_NANOS && table[wanted.firstEntry().getKey()] == null) {
      long restedNanos = loop.nanos() + Math.min(MAX_REST_NANOS, 2 * (tookNanos - BRISK_NANOS));
      nextRoundNanos += Math.max(0, restedNanos - nextRoundNanos);
    }
  }

  private void fail() {
    wanted.clear();
    resting = true;
    loop.schedule(REST_AFTER_FAILURE_NANOS, () -> resting = false);
  }

  /** One slice's words, as they are being counted. */
  private final class Counting {
    private final int slice;
    private final WordList words;
    private final long listedNanos;
    private final long listedDocuments;
    private final long startNanos = loop.nanos();
    private final Map<String, WordCounts> fields = new LinkedHashMap<>();
    private int counted;

    Counting(int slice, WordList words, long listedNanos, long listedDocuments) {
      this.slice = slice;
      this.words = words;
      this.listedNanos = listedNanos;
      this.listedDocuments = listedDocuments;
    }

    void proceed() {
      if (counted == words.size()) {
        finish();
        return;
      }
      int end = Math.min(words.size(), counted + ROUND_WORDS);
      scatter(
          new Task.CountWords(words.select(IntStream.range(counted, end).toArray())),
          collection,
          finding -> {
            ((Finding.Counted) finding).fields().forEach(this::add);
            counted = end;
            proceed();
          });
    }

    private void add(String field, WordCounts some) {
      if (counted == 0) {
        fields.put(field, new WordCounts(some.totals(), new long[words.size()]));
      }
      WordCounts all = fields.get(field);
      if (all != null) {
        System.arraycopy(some.holders(), 0, all.holders(), counted, some.holders().length);
      }
    }

    /** A word that no live document holds any more leaves the list. */
    private void finish() {
      int[] held = IntStream.range(0, words.size()).filter(this::isHeld).toArray();
      fields.replaceAll((_, counts) -> counts.select(held));
      long renewalNanos = startNanos + loop.random().nextLong(MIN_RENEWAL_NANOS, MAX_RENEWAL_NANOS);
      table[slice] =
          new Census(
              words.select(held), fields, startNanos, renewalNanos, listedNanos, listedDocuments);
      wanted.remove(slice);
      startNext();
    }

    private boolean isHeld(int word) {
      for (WordCounts counts : fields.values()) {
        if (counts.holders()[word] > 0) {
          return true;
        }
      }
      return false;
    }
  }

  /** Joins the parts of one round. */
  private final class WholeRound implements Gather.Listener {
    private final Task task;
    private final ShardSet shards;
    private final Consumer<Finding> then;
    private Part all;

    WholeRound(Task task, ShardSet shards, Consumer<Finding> then) {
      this.task = task;
      this.shards = shards;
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
      if (all.shards().equals(shards) && !(all.finding() instanceof Finding.Rejected)) {
        then.accept(all.finding());
      } else {
        fail();
      }
    }
  }
}
