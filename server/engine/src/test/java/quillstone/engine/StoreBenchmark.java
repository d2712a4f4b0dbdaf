package quillstone.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static quillstone.engine.TestIndex.await;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.HdrHistogram.ConcurrentHistogram;
import quillstone.bench.workload.Corpus;
import quillstone.bench.workload.QueryMix;
import quillstone.bench.workload.Share;
import quillstone.bench.workload.StandardCorpus;
import quillstone.bench.workload.WriteMix;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.document.Key;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;
import quillstone.model.runtime.DiskGate;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Fetch;
import quillstone.model.search.Finding;
import quillstone.model.search.Hit;
import quillstone.model.search.Search;
import quillstone.model.search.Task;

/**
 * Measures one node's index alone, on the standard workload, in CPU time for each kind of thread.
 * Its arguments are an empty folder, the shards, the documents, and the writes that follow the
 * load.
 */
final class StoreBenchmark {
  private static final int BULK = 500;
  private static final int BULKS_IN_FLIGHT = 4;
  private static final int WRITES_PER_CALL = 6;
  private static final int WRITES_PER_SECOND = Integer.getInteger("rate", 3000);
  private static final int SMALL_JOBS = 200_000;
  private static final int FEWEST_SMALL_SHARDS = 100;
  private static final int JOBS_IN_BATCH = 10;
  private static final int QUERIES = Integer.getInteger("queries", 2000);

  private static final int SEARCHES_PER_SECOND = Integer.getInteger("searches", 0);

  private interface Phase {
    void run() throws IOException;
  }

  private final Corpus corpus = new StandardCorpus(1);
  private final AtomicInteger clock = new AtomicInteger();
  private final List<Task> tasks = new ArrayList<>();
  private final TestIndex index;
  private final int documents;

  private StoreBenchmark(TestIndex index, int documents) {
    this.index = index;
    this.documents = documents;
  }

  public static void main(String[] arguments) throws IOException {
    var collection = new CollectionSpec("archive", Integer.parseInt(arguments[1]), Mapping.DEFAULT);
    Runtime runtime = Runtime.getRuntime();
    var settings = IndexSettings.forMachine(runtime.availableProcessors(), runtime.maxMemory());
    long start = System.nanoTime();
    try (var index = new TestIndex(Path.of(arguments[0]), collection, settings, DiskGate.OPEN)) {
      System.out.printf("created in %.2f s%n", (System.nanoTime() - start) / 1e9);
      new StoreBenchmark(index, Integer.parseInt(arguments[2])).run(Integer.parseInt(arguments[3]));
    }
  }

  private void run(int writes) throws IOException {
    measure("load", documents, this::load);
    measure("checkpoint", documents, index::checkpoint);
    measure("tidy", documents, () -> await(index.node.tidy()));
    index.checkpoint();
    searches(1);
    measure("write", writes, () -> write(writes));
    if (SEARCHES_PER_SECOND > 0) {
      measure(
          "write and search",
          writes,
          () -> searchWhile(CompletableFuture.runAsync(() -> write(writes))));
    }
    searches(2);
    if (index.collection.shardCount() >= FEWEST_SMALL_SHARDS) {
      smallJobs();
    }
    measure("erase", documents, () -> await(index.store().erase(index.all, 0)));
    measure("restart", documents, index::restart);
  }

  private void load() {
    var room = new Semaphore(BULKS_IN_FLIGHT);
    for (int from = 0; from < documents; from += BULK) {
      List<Change> bulk =
          IntStream.range(from, Math.min(documents, from + BULK))
              .parallel()
              .mapToObj(number -> change(number, corpus.source(number, 0)))
              .toList();
      room.acquireUninterruptibly();
      var _ = index.store().applyInBulk(bulk).whenComplete((_, _) -> room.release());
    }
    room.acquireUninterruptibly(BULKS_IN_FLIGHT);
  }

  /** Reads the heads first, as a replica does. */
  private void write(int writes) {
    var mix = new WriteMix(documents, documents, clock.get(), Share.ALL);
    long start = System.nanoTime();
    long slowest = 0;
    for (int done = 0; done < writes; done += WRITES_PER_CALL) {
      var changes = new ArrayList<Change>();
      while (changes.size() < WRITES_PER_CALL) {
        WriteMix.Write write = mix.next();
        boolean put = write.kind() == WriteMix.Kind.UPDATE || write.kind() == WriteMix.Kind.CREATE;
        Change change =
            change(write.number(), put ? corpus.source(write.number(), 1) : new byte[0]);
        var down = new Version(true, 0, change.version().stamp());
        changes.add(
            write.kind() == WriteMix.Kind.TAKEDOWN
                ? new Change(change.key(), down, "{}".getBytes(UTF_8))
                : change);
      }
      LockSupport.parkNanos(start + done * 1_000_000_000L / WRITES_PER_SECOND - System.nanoTime());
      long sent = System.nanoTime();
      await(index.store().heads(changes.stream().map(Change::key).toList()));
      index.apply(changes);
      slowest = Math.max(slowest, System.nanoTime() - sent);
    }
    System.out.printf("the slowest write took %.1f ms%n", slowest / 1e6);
  }

  /** Sends searches when they are due, whether or not earlier ones have been answered. */
  private void searchWhile(CompletableFuture<Void> writing) {
    var micros = new ConcurrentHistogram(3);
    long due = System.nanoTime();
    for (int i = 0; !writing.isDone(); i++, due += 1_000_000_000L / SEARCHES_PER_SECOND) {
      LockSupport.parkNanos(due - System.nanoTime());
      long sent = due;
      var _ =
          index
              .start(tasks.get(i % tasks.size()), index.all)
              .finding
              .thenRun(() -> micros.recordValue((System.nanoTime() - sent) / 1000));
    }
    for (double percentile : new double[] {50, 90, 99, 99.9}) {
      System.out.printf("p%s %.1f ms, ", percentile, micros.getValueAtPercentile(percentile) / 1e3);
    }
  }

  private void searches(int seed) throws IOException {
    var mix = new QueryMix(QueryMix.Kind.UNIQUE, corpus, documents, seed);
    for (String label : List.of("warm-up ", "")) {
      var queries = new ArrayList<>(IntStream.range(0, QUERIES).mapToObj(_ -> mix.next()).toList());
      tasks.clear();
      measure(
          label + "measure",
          QUERIES,
          () ->
              queries.forEach(
                  query -> {
                    var terms = index.measureOf(query.analyzed());
                    var measured = (Finding.Measured) index.run(terms, index.all);
                    Search search = Search.top(query.analyzed(), 20, Fetch.only("title"));
                    tasks.add(new Task.Rank(search, measured.statistics(), 0));
                  }));
      measure(label + "rank", QUERIES, () -> tasks.forEach(task -> index.run(task, index.all)));
    }
  }

  /** Jobs like a hedge's, or a large cluster's: batches over two shards, with and with no floor. */
  private void smallJobs() throws IOException {
    var floored = new ArrayList<Task>();
    for (Task task : tasks) {
      var rank = (Task.Rank) task;
      List<Hit> hits = ((Finding.Ranked) index.run(task, index.all)).hits();
      float floor = hits.size() < rank.search().limit() ? 0 : hits.getLast().score();
      floored.add(new Task.Rank(rank.search(), rank.statistics(), floor));
    }
    for (String label : List.of("warm-up ", "")) {
      measure(label + "two shards", SMALL_JOBS, () -> inSmallBatches(tasks));
      measure(label + "two shards and a floor", SMALL_JOBS, () -> inSmallBatches(floored));
    }
  }

  private void inSmallBatches(List<Task> asked) {
    var random = new SplittableRandom(1);
    int shards = index.collection.shardCount();
    for (int done = 0; done < SMALL_JOBS; ) {
      var batch = new ArrayList<TestJob>();
      while (batch.size() < JOBS_IN_BATCH) {
        batch.add(
            new TestJob(
                asked.get(done++ % asked.size()),
                ShardSet.of(random.nextInt(shards), random.nextInt(shards))));
      }
      index.node.searcher().search(batch);
      batch.forEach(job -> await(job.finding));
    }
  }

  private static Duration processTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }

  private Change change(long number, byte[] body) {
    var version = new Version(false, 0, new Stamp(1, clock.incrementAndGet(), number));
    return new Change(Key.of(Corpus.id(number), index.collection.shardCount()), version, body);
  }

  private void measure(String name, int count, Phase phase) throws IOException {
    var threads = ManagementFactory.getPlatformMXBean(com.sun.management.ThreadMXBean.class);
    Map<Long, Long> before = new HashMap<>();
    for (long thread : threads.getAllThreadIds()) {
      before.put(thread, threads.getThreadCpuTime(thread));
    }
    long allocated = threads.getTotalThreadAllocatedBytes();
    Duration process = processTime();
    long start = System.nanoTime();
    phase.run();
    double seconds = (System.nanoTime() - start) / 1e9;
    var micros = new TreeMap<String, Long>();
    long jvm = processTime().minus(process).toNanos();
    for (Thread thread : Thread.getAllStackTraces().keySet()) {
      long used =
          threads.getThreadCpuTime(thread.threadId()) - before.getOrDefault(thread.threadId(), 0L);
      jvm -= used;
      if (thread.getName().startsWith("index-")) {
        micros.merge(thread.getName().replaceAll("^index-|-\\d+$", ""), used, Long::sum);
      }
    }
    micros.put("collector and compiler", jvm);
    long total = micros.values().stream().mapToLong(Long::longValue).sum();
    micros.replaceAll((_, nanos) -> Math.round(nanos / 1e3 / count));
    micros.values().removeIf(each -> each == 0);
    System.out.printf(
        "%s: %.1f s, %.0f a second, %.1f us each %s, %d KB allocated each; %.0f files of %.0f bytes a document%n",
        name,
        seconds,
        count / seconds,
        total / 1e3 / count,
        micros,
        (threads.getTotalThreadAllocatedBytes() - allocated) / count / 1024,
        index.meters.get("quillstone.index.segments").gauge().value(),
        index.meters.get("quillstone.index.disk.bytes").gauge().value() / documents);
  }
}
