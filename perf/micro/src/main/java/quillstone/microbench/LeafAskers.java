package quillstone.microbench;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.HdrHistogram.Histogram;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardMap;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.Evidence;
import quillstone.model.search.Fetch;
import quillstone.model.search.ScoreFloor;
import quillstone.model.search.Search;
import quillstone.model.search.Task;
import quillstone.scatter.ScatterSettings;
import quillstone.scatter.dispatch.Dispatcher;
import quillstone.scatter.dispatch.Gather;
import quillstone.scatter.message.EncodedTask;
import quillstone.scatter.message.Level;
import quillstone.scatter.message.Part;
import quillstone.scatter.message.PartMerger;
import quillstone.transport.net.Address;
import quillstone.transport.net.LinkSecurity;
import quillstone.transport.net.NodeIdentity;
import quillstone.transport.net.TcpNetwork;
import quillstone.transport.thread.SocketThreads;
import quillstone.transport.thread.ThreadLoop;

/**
 * Real dispatchers that know of one leaf only, as when the other replicas of its copyset are
 * paused. So it gets its own hedges too, in place of theirs. All are owned by one loop.
 */
final class LeafAskers {
  static final int PILOT_HITS = 5;

  /** Each query sends a pilot to a twentieth of the copysets. */
  private static final int QUERIES_PER_PILOT = 20;

  private static final long DEADLINE_NANOS = MILLISECONDS.toNanos(200);
  private static final NodeId LEAF = new NodeId("leaf");
  private static final Evidence NO_MARKS = new Evidence.ByMarks(0, List.of(), List.of());

  /** The queries that have ended. Their pilots count only in the bytes. */
  record Tally(long queries, long complete, long hits, double requestBytes, Histogram nanos) {}

  private final ThreadLoop loop = new ThreadLoop("askers", LeafAskers::crash);
  private final MeterRegistry meters = new SimpleMeterRegistry();
  private final ShardSet shards;
  private final List<Task.Rank> tasks;
  private final int askers;
  private final long tickNanos;
  private volatile int rate;
  private int started;
  private long complete;
  private long hits;
  private double talliedBytes;
  private Histogram nanos = new Histogram(2);

  LeafAskers(
      Map<NodeId, Address> controllers,
      Address leaf,
      int shardCount,
      List<Task.Rank> tasks,
      int askers,
      int tickMillis) {
    this.tasks = tasks;
    this.askers = askers;
    shards = ShardSet.range(0, shardCount);
    tickNanos = MILLISECONDS.toNanos(tickMillis);
    var map = new ShardMap(1, List.of(), List.of(new ShardMap.Copyset(List.of(LEAF), shards)));
    var settings = new ScatterSettings(tickNanos, 1, 1);
    var sockets = new SocketThreads("sockets", 1);
    for (int i = 0; i < askers; i++) {
      // They listen nowhere, since a leaf answers on the connection that an asker opens.
      var nowhere = new Address(leaf.host(), leaf.port() + 50);
      var identity = new NodeIdentity(new NodeId("asker-" + i), nowhere, 0, controllers);
      var network = new TcpNetwork(identity, new LinkSecurity.None(), sockets, meters);
      network.learn(LEAF, leaf);
      var dispatcher =
          Dispatcher.start(Level.COORDINATOR, loop, network, () -> map, settings, meters);
      long firstNanos = loop.nanos() + tickNanos * i / askers;
      loop.execute(() -> feed(dispatcher, firstNanos, 0));
    }
  }

  void setRate(int perSecond) {
    rate = perSecond;
  }

  /** What has happened since the last call. */
  Tally takeTally() {
    return CompletableFuture.supplyAsync(
            () -> {
              double bytes =
                  meters.counter("quillstone.network.sent.bytes", "protocol", "40").count();
              var tally =
                  new Tally(nanos.getTotalCount(), complete, hits, bytes - talliedBytes, nanos);
              talliedBytes = bytes;
              complete = 0;
              hits = 0;
              nanos = new Histogram(2);
              return tally;
            },
            loop)
        .join();
  }

  private void feed(Dispatcher dispatcher, long dueNanos, double owed) {
    double wanted = owed + rate * (tickNanos / 1e9) / askers;
    for (int i = 0; i < (int) wanted; i++) {
      Task.Rank task = tasks.get(started++ % tasks.size());
      dispatcher.submit(new Ranking(task, false).gather);
      if (started % QUERIES_PER_PILOT == 0) {
        Task.Rank other = tasks.get(loop.random().nextInt(tasks.size()));
        var trial = Search.top(other.search().query(), PILOT_HITS, Fetch.NOTHING);
        var pilot = new Task.Rank(trial, other.statistics(), ScoreFloor.NONE);
        dispatcher.submitPilot(new Ranking(pilot, true).gather);
      }
    }
    long nextNanos = dueNanos + tickNanos;
    loop.schedule(nextNanos - loop.nanos(), () -> feed(dispatcher, nextNanos, wanted % 1));
  }

  private static void crash(Throwable failure) {
    failure.printStackTrace(System.err);
    Runtime.getRuntime().halt(1);
  }

  private final class Ranking implements Gather.Listener {
    private final Task task;
    private final boolean pilot;
    private final long startNanos = loop.nanos();
    private final PartMerger parts;
    final Gather gather;

    Ranking(Task task, boolean pilot) {
      this.task = task;
      this.pilot = pilot;
      parts = new PartMerger(task, shards);
      gather =
          new Gather(
              new EncodedTask(task),
              shards,
              () -> NO_MARKS,
              startNanos + DEADLINE_NANOS,
              pilot,
              this);
    }

    @Override
    public void found(Part part) {
      parts.add(part);
    }

    @Override
    public ScoreFloor floor() {
      return parts.merged().bar(task);
    }

    @Override
    public void stalled() {}

    @Override
    public void ended() {
      if (!pilot) {
        complete += gather.missing().isEmpty() ? 1 : 0;
        hits += parts.merged().hits().size();
        nanos.recordValue(loop.nanos() - startNanos);
      }
    }
  }
}
