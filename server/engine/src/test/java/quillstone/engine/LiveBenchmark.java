package quillstone.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.joining;
import static quillstone.engine.TestIndex.await;

import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.HdrHistogram.Recorder;
import quillstone.bench.workload.Corpus;
import quillstone.bench.workload.QueryMix;
import quillstone.bench.workload.Share;
import quillstone.bench.workload.StandardCorpus;
import quillstone.bench.workload.TextCorpus;
import quillstone.bench.workload.WriteMix;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.document.Key;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;
import quillstone.model.runtime.Disk.Space;
import quillstone.model.runtime.DiskGate;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Fetch;
import quillstone.model.search.Finding;
import quillstone.model.search.Hit;
import quillstone.model.search.Query;
import quillstone.model.search.Search;
import quillstone.model.search.Task;
import quillstone.model.wire.Codec;
import quillstone.store.Snapshot;

/**
 * Loads one node's store, and at once gives it searches, the standard writes and erasures. It
 * prints the store's shape and its threads' CPU as they go on, and at last a digest of some hits,
 * which is the same for any build. Its arguments are a new folder, a file that keeps the searches
 * from one run to the next, the shards, the documents and the seconds. The property {@code
 * quillstone.nodesOnMachine} divides the machine's memory, as it does for a node.
 */
final class LiveBenchmark {
  private static final int WRITES = Integer.getInteger("writes", 670);
  private static final int SEARCHES = Integer.getInteger("searches", 8000);

  /** Only one search in so many is run, and the store is told of the others. */
  private static final int SAMPLE = Integer.getInteger("sample", 1);

  /** A search's floor is its best hit of this rank after the load. With 0 it has none. */
  private static final int FLOOR = Integer.getInteger("floor", 5);

  /** The jobs go to each choice of so many equal ranges of the shards in turn. */
  private static final int COPYSETS = Integer.getInteger("copysets", 1);

  /** So many searches in a hundred are hedges, each of a hundredth of the shards. */
  private static final int HEDGES = Integer.getInteger("hedges", 0);

  private static final boolean HINTED = COPYSETS > 1 && !Boolean.getBoolean("unhinted");

  /** After any, it goes on with their folder. */
  private static final int EARLIER_RUNS = Integer.getInteger("earlier", 0);

  /** Files of real text, whose passages are the documents. */
  private static final String TEXT = System.getProperty("text", "");

  private static final int ERASE_SECONDS = Integer.getInteger("erase", 1800);
  private static final long DISK_BYTES = Integer.getInteger("disk", 30) * 1_000_000_000L;

  private static final int STEP_SECONDS = Integer.getInteger("step", 20);
  private static final int QUERIES = 40_000;
  private static final int WARM_UP = 10_000;
  private static final int BULK = 500;
  private static final int WRITES_PER_CALL = 5;

  record Saved(List<Task> tasks) {}

  private final Corpus corpus;
  private final AtomicInteger clock = new AtomicInteger(EARLIER_RUNS << 24);
  private final Recorder latency = new Recorder(2);
  private final Recorder segments = new Recorder(2);
  private final Map<Long, Long> threadNanos = new HashMap<>();
  private final Map<String, Long> totalNanos = new TreeMap<>();
  private final Map<String, Long> stepNanos = new TreeMap<>();
  private final TestIndex index;
  private final int documents;
  private volatile long leastFreeBytes = DISK_BYTES;

  private LiveBenchmark(TestIndex index, int documents) throws IOException {
    List<Path> files = Arrays.stream(TEXT.split(",")).map(Path::of).toList();
    corpus =
        TEXT.isEmpty()
            ? new StandardCorpus(1)
            : TextCorpus.read(files, true, Mapping.Analysis.FOLDED);
    this.index = index;
    this.documents = documents;
  }

  public static void main(String[] arguments) throws IOException {
    var collection = new CollectionSpec("archive", Integer.parseInt(arguments[2]), Mapping.DEFAULT);
    Runtime runtime = Runtime.getRuntime();
    int cores = Integer.getInteger("cores", runtime.availableProcessors());
    var settings = IndexSettings.forMachine(cores, runtime.maxMemory());
    try (var index = new TestIndex(Path.of(arguments[0]), collection, settings, DiskGate.OPEN)) {
      new LiveBenchmark(index, Integer.parseInt(arguments[3]))
          .run(Path.of(arguments[1]), Integer.parseInt(arguments[4]));
    }
  }

  private void run(Path saved, int seconds) throws IOException {
    Thread.ofPlatform().daemon().start(this::watch);
    if (HINTED) {
      index.store().noteCopysets(IntStream.range(0, COPYSETS).mapToObj(this::copyset).toList());
    }
    long start = System.nanoTime();
    if (EARLIER_RUNS == 0) {
      load();
    }
    System.out.printf(
        "load %.1f s, CPU s %s %s%n", secondsSince(start), inSeconds(threadTimes()), shape());
    List<Task> tasks = tasks(saved);
    tasks.subList(0, WARM_UP).parallelStream().forEach(task -> index.run(task, index.all));
    var _ = threadTimes();
    totalNanos.clear();
    var writing = CompletableFuture.runAsync(() -> write(seconds), Thread.ofPlatform()::start);
    Thread.ofPlatform().daemon().start(() -> search(tasks, writing));
    start = System.nanoTime();
    for (int second = STEP_SECONDS; second <= seconds; second += STEP_SECONDS) {
      sleepUntil(start + SECONDS.toNanos(second));
      Map<String, Long> step = threadTimes();
      var micros = latency.getIntervalHistogram();
      System.out.printf(
          "%4d s: %.0f us a search of %.1f segments, p99.9 %d ms, CPU s %s %s%n",
          second,
          step.getOrDefault("search", 0L) / 1e3 / micros.getTotalCount(),
          segments.getIntervalHistogram().getMean(),
          micros.getValueAtPercentile(99.9) / 1000,
          inSeconds(step),
          shape());
    }
    writing.join();
    summarize(seconds, tasks);
  }

  private void summarize(int seconds, List<Task> tasks) throws IOException {
    double searching = totalNanos.getOrDefault("search", 0L) * (double) SAMPLE;
    double all = totalNanos.values().stream().mapToLong(Long::longValue).sum();
    double upkeep = all - searching / SAMPLE;
    double searches = 1e3 * SEARCHES * seconds;
    System.out.printf(
        "in all: %.1f us a search and %.1f of other work, CPU s %s, %.0f rows merged, most disk %.1f GB%n",
        searching / searches,
        upkeep / searches,
        inSeconds(totalNanos),
        index.mergedVersions(),
        (DISK_BYTES - leastFreeBytes) / 1e9);
    int digest =
        tasks.subList(0, 2000).stream()
            .flatMap(task -> ((Finding.Ranked) index.run(task, index.all)).hits().stream())
            .map(hit -> hit.id() + hit.score())
            .toList()
            .hashCode();
    index.checkpoint();
    index.close();
    long start = System.nanoTime();
    index.open();
    var _ = index.run(tasks.getFirst(), index.all);
    System.out.printf("hits %08x, restart %.2f s%n", digest, secondsSince(start));
  }

  private void watch() {
    while (true) {
      File[] files = index.folder.toFile().listFiles();
      long used = files == null ? 0 : Arrays.stream(files).mapToLong(File::length).sum();
      index.space = new Space(DISK_BYTES - used, DISK_BYTES);
      leastFreeBytes = Math.min(leastFreeBytes, DISK_BYTES - used);
      readThreads();
      LockSupport.parkNanos(100_000_000);
    }
  }

  private void load() {
    var room = new Semaphore(4);
    for (int from = 0; from < documents; from += BULK) {
      List<Change> bulk =
          IntStream.range(from, Math.min(documents, from + BULK))
              .parallel()
              .mapToObj(number -> change(number, false, corpus.source(number, 0)))
              .toList();
      room.acquireUninterruptibly();
      var _ = index.store().applyInBulk(bulk).whenComplete((_, _) -> room.release());
    }
    room.acquireUninterruptibly(4);
  }

  private List<Task> tasks(Path saved) throws IOException {
    Codec<Saved> codec = Codec.of(Saved.class);
    if (!Files.exists(saved)) {
      var mix = new QueryMix(QueryMix.Kind.UNIQUE, corpus, documents, 1);
      List<Query> queries =
          IntStream.range(0, QUERIES).mapToObj(_ -> mix.next().analyzed()).toList();
      Files.write(
          saved, codec.encode(new Saved(queries.parallelStream().map(this::task).toList())));
    }
    return codec.decode(Files.readAllBytes(saved)).tasks;
  }

  private Task task(Query query) {
    var measured = (Finding.Measured) index.run(index.measureOf(query), index.all);
    Search search = Search.top(query, 20, Fetch.only("title"));
    var unfloored = new Task.Rank(search, measured.statistics(), 0);
    List<Hit> hits = ((Finding.Ranked) index.run(unfloored, index.all)).hits();
    return FLOOR == 0 || hits.size() < FLOOR
        ? unfloored
        : new Task.Rank(search, measured.statistics(), hits.get(FLOOR - 1).score());
  }

  /** Each round of the searches asks for another number of hits, so that none is a repeat. */
  private void search(List<Task> tasks, CompletableFuture<Void> writing) {
    long start = System.nanoTime();
    for (int i = 0; !writing.isDone(); i++) {
      long due = start + i * (SECONDS.toNanos(SAMPLE) / SEARCHES);
      sleepUntil(due);
      var rank = (Task.Rank) tasks.get(i % tasks.size());
      Search search =
          Search.top(rank.search().query(), 20 + i / tasks.size() % 8, Fetch.only("title"));
      ShardSet shards = shardsOf(i);
      segments.recordValue(countSegmentsOf(shards));
      var _ =
          index
              .start(new Task.Rank(search, rank.statistics(), rank.floor()), shards)
              .finding
              .thenRun(() -> latency.recordValue((System.nanoTime() - due) / 1000));
      index.node.store().countSearches(SAMPLE - 1, 0);
    }
  }

  private ShardSet shardsOf(int search) {
    int hedged = Math.max(1, index.all.size() / 100);
    if (search * 37L % 100 < HEDGES) {
      int first = search % (index.all.size() / hedged) * hedged;
      return ShardSet.range(first, first + hedged);
    }
    int choice = 1 + search % ((1 << COPYSETS) - 1);
    return ShardSet.unionOf(
        IntStream.range(0, COPYSETS).filter(bit -> (choice >> bit & 1) == 1).boxed().toList(),
        this::copyset);
  }

  private long countSegmentsOf(ShardSet shards) {
    try (Snapshot snapshot = index.node.store().pin()) {
      return snapshot.views().stream()
          .filter(view -> view.segment().ranges(shards).length > 0)
          .count();
    }
  }

  private ShardSet copyset(int number) {
    int shards = index.all.size();
    return ShardSet.range(shards * number / COPYSETS, shards * (number + 1) / COPYSETS);
  }

  private void write(int seconds) {
    var mix =
        new WriteMix(
            documents,
            documents + EARLIER_RUNS * seconds * WRITES / 5,
            1 + EARLIER_RUNS,
            Share.ALL);
    long start = System.nanoTime();
    for (int done = 0; done < seconds * WRITES; done += WRITES_PER_CALL) {
      var changes = new ArrayList<Change>();
      while (changes.size() < WRITES_PER_CALL) {
        WriteMix.Write write = mix.next();
        byte[] body =
            switch (write.kind()) {
              case UPDATE, CREATE -> corpus.source(write.number(), 1);
              case DELETE -> new byte[0];
              case TAKEDOWN -> "{}".getBytes(UTF_8);
            };
        changes.add(change(write.number(), write.kind() == WriteMix.Kind.TAKEDOWN, body));
      }
      sleepUntil(start + SECONDS.toNanos(done) / WRITES);
      await(index.store().heads(changes.stream().map(Change::key).toList()));
      index.apply(changes);
      if ((done + WRITES_PER_CALL) % (ERASE_SECONDS * WRITES) < WRITES_PER_CALL) {
        var _ = index.store().erase(index.all, SECONDS.toNanos(ERASE_SECONDS) / 4);
      } else if (done % (60 * WRITES) < WRITES_PER_CALL) {
        var _ = index.store().checkpoint();
      }
    }
  }

  private Change change(long number, boolean takenDown, byte[] body) {
    var version = new Version(takenDown, 0, new Stamp(1, clock.incrementAndGet(), number));
    return new Change(Key.of(Corpus.id(number), index.collection.shardCount()), version, body);
  }

  /** The thousands of documents in each segment and buffer. */
  private String shape() {
    try (Snapshot snapshot = index.node.store().pin()) {
      return snapshot.views().size() > 16
          ? snapshot.views().size() + " segments"
          : snapshot.views().stream()
              .map(view -> String.valueOf(Math.round(view.segment().size() / 1e3)))
              .collect(joining(" ", "[", "]"));
    }
  }

  /** Since the last call, by kind of thread. */
  private synchronized Map<String, Long> threadTimes() {
    readThreads();
    var nanos = new TreeMap<>(stepNanos);
    stepNanos.clear();
    nanos.forEach((kind, used) -> totalNanos.merge(kind, used, Long::sum));
    return nanos;
  }

  /** An idle thread ends within seconds, and takes its time with it. */
  private synchronized void readThreads() {
    var threads = ManagementFactory.getThreadMXBean();
    for (ThreadInfo thread : threads.getThreadInfo(threads.getAllThreadIds())) {
      long now = thread == null ? 0 : threads.getThreadCpuTime(thread.getThreadId());
      if (now > 0 && thread.getThreadName().startsWith("index-")) {
        long used = now - threadNanos.getOrDefault(thread.getThreadId(), 0L);
        threadNanos.put(thread.getThreadId(), now);
        stepNanos.merge(thread.getThreadName().split("-", -1)[1], used, Long::sum);
      }
    }
  }

  private static String inSeconds(Map<String, Long> nanos) {
    return nanos.entrySet().stream()
        .filter(each -> each.getValue() > 200_000_000)
        .map(each -> "%s %.1f".formatted(each.getKey(), each.getValue() / 1e9))
        .collect(joining(", "));
  }

  private static double secondsSince(long startNanos) {
    return (System.nanoTime() - startNanos) / 1e9;
  }

  private static void sleepUntil(long nanos) {
    for (long left; (left = nanos - System.nanoTime()) > 0; ) {
      LockSupport.parkNanos(left);
    }
  }
}
