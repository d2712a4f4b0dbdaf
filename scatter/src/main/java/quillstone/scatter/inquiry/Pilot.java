package quillstone.scatter.inquiry;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import java.util.function.Consumer;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.Evidence;
import quillstone.model.runtime.Allowance;
import quillstone.model.runtime.Loop;
import quillstone.model.search.Fetch;
import quillstone.model.search.Search;
import quillstone.model.search.Task;
import quillstone.scatter.dispatch.Dispatcher;
import quillstone.scatter.dispatch.Gather;
import quillstone.scatter.dispatch.ShortLists;
import quillstone.scatter.message.Parcel;

/**
 * Guesses a ranking's floor from a sample of the shards. In a wide cluster most leaves hold none of
 * the best hits, and with a floor they need not find, fetch and send their own.
 *
 * <p>Only a score comes of it, and {@link Round} notices when that was too high. So the sample may
 * be late or partial, and no answer depends on it.
 */
final class Pilot {
  /** One shard in this many is in the sample. With fewer leaves than that, it would not pay. */
  private static final int ONE_IN = 20;

  /** A query with less time left goes without. */
  private static final long MIN_REMAINING_NANOS = MILLISECONDS.toNanos(150);

  private static final long PATIENCE_NANOS = MILLISECONDS.toNanos(35);

  /** Queries that come this close together share a sample, and so its messages. */
  private static final long SAMPLE_NANOS = MILLISECONDS.toNanos(5);

  private final Loop loop;
  private final Allowance memory;
  private final Dispatcher dispatcher;
  private final ShortLists shortLists = new ShortLists();
  private ShardSet sample = ShardSet.EMPTY;
  private long sampledNanos;

  Pilot(Loop loop, Allowance memory, Dispatcher dispatcher) {
    this.loop = loop;
    this.memory = memory;
    this.dispatcher = dispatcher;
  }

  /** Hands on the task, with a floor if one can be guessed. */
  void guess(Task.Rank task, Evidence evidence, long cutoffNanos, Consumer<Task.Rank> then) {
    long nowNanos = loop.nanos();
    Search search = task.search();
    boolean pays =
        dispatcher.width() >= ONE_IN
            && dispatcher.shardCount() >= ONE_IN
            && cutoffNanos - nowNanos >= MIN_REMAINING_NANOS
            && search.ranksOnly();
    // The sample is unlikely to hold this many of the best, so the last of them is below the best.
    int length = pays ? shortLists.length(search.limit(), 1.0 / ONE_IN) : 0;
    if (length == 0) {
      then.accept(task);
      return;
    }
    var trial =
        new Task.Rank(
            new Search(
                search.query(), length, List.of(), search.after(), 0, List.of(), Fetch.NOTHING),
            task.statistics(),
            0);
    var round =
        new Round(
            trial,
            memory,
            () -> {},
            ended -> then.accept(task.narrowedTo(search.limit(), ended.floor())));
    dispatcher
        .express()
        .add(
            new Gather(
                new Parcel(trial),
                sample(nowNanos),
                evidence,
                nowNanos + PATIENCE_NANOS,
                false,
                round));
  }

  /** Neighbouring shards, since those share nodes and relays. */
  private ShardSet sample(long nowNanos) {
    if (sample.isEmpty() || nowNanos - sampledNanos > SAMPLE_NANOS) {
      int size = dispatcher.shardCount() / ONE_IN;
      int first = size * loop.random().nextInt(ONE_IN);
      sample = ShardSet.range(first, first + size);
      sampledNanos = nowNanos;
    }
    return sample;
  }
}
