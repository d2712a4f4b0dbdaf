package quillstone.records.jobs;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import quillstone.api.index.Indices;
import quillstone.http.ApiException;

/** One job's progress, in the shape of OpenSearch's answer. Thread-safe. */
public final class JobProgress {
  /** Each has about a megabyte of documents under way. */
  private static final int WORKERS = 8;

  private static final int MAX_FAILURES = 100;
  private static final int CONFLICT = 409;

  /** What can become of a document. */
  public enum Count {
    UPDATED,
    CREATED,
    DELETED,
    TAKEN_DOWN,
    VERSION_CONFLICTS,
    NOOPS
  }

  /**
   * What any job can be asked.
   *
   * @param pastConflicts whether a version conflict is only counted
   * @param perSecond the most documents, or -1
   */
  public record Limits(boolean pastConflicts, long maxDocs, double perSecond) {}

  private final Limits limits;
  private final long startNanos = System.nanoTime();
  private final CountDownLatch stopped = new CountDownLatch(1);
  private final Map<Count, Long> counts = new EnumMap<>(Count.class);
  private final ArrayNode failures = JsonNodeFactory.instance.arrayNode();
  private long total;
  private long admitted;
  private long batches;
  private long throttledNanos;
  private int status = 200;
  private boolean cancelled;

  public JobProgress(Limits limits) {
    this.limits = limits;
  }

  /** Does the parts side by side. It begins none after one has thrown, and then throws the same. */
  public static void inParallel(int parts, IntConsumer work) {
    var next = new AtomicInteger();
    Runnable worker =
        () -> {
          try {
            for (int part = next.getAndIncrement(); part < parts; part = next.getAndIncrement()) {
              work.accept(part);
            }
          } finally {
            next.set(parts);
          }
        };
    CompletableFuture.allOf(
            IntStream.range(0, Math.min(parts, WORKERS))
                .mapToObj(_ -> CompletableFuture.runAsync(worker, Indices.OFF_LOOP))
                .toArray(CompletableFuture<?>[]::new))
        .join();
  }

  public synchronized void expect(long documents) {
    total = Math.min(limits.maxDocs, total + documents);
  }

  /** Whether the job is to begin no further batch. */
  public synchronized boolean isOver() {
    return stopped.getCount() == 0 || admitted >= limits.maxDocs;
  }

  /** As much of a batch as the limits allow, once it is due. */
  public <T> List<T> admit(List<T> batch) {
    int count;
    long waitNanos;
    synchronized (this) {
      count = (int) Math.min(batch.size(), limits.maxDocs - admitted);
      long dueNanos =
          limits.perSecond < 0 || count == 0 ? 0 : (long) (1e9 * admitted / limits.perSecond);
      waitNanos = Math.max(0, dueNanos - runningNanos());
      throttledNanos += waitNanos;
      admitted += count;
      batches += count > 0 ? 1 : 0;
    }
    try {
      return stopped.await(waitNanos, TimeUnit.NANOSECONDS) ? List.of() : batch.subList(0, count);
    } catch (InterruptedException e) {
      throw new CompletionException(e);
    }
  }

  public synchronized void count(Count what) {
    counts.merge(what, 1L, Long::sum);
  }

  /** Ends the job after its present batches, unless this is a conflict that it is to pass. */
  public synchronized void fail(String index, String id, ApiException cause) {
    if (cause.status() == CONFLICT) {
      count(Count.VERSION_CONFLICTS);
    }
    if (cause.status() != CONFLICT || !limits.pastConflicts) {
      stop(cause).put("index", index).put("id", id);
    }
  }

  synchronized ObjectNode stop(ApiException cause) {
    stopped.countDown();
    // A 429 or a 503 would say that nothing was written.
    boolean passing = cause.status() == 429 || cause.status() == 503;
    status = Math.max(status, passing && admitted > 0 ? 500 : cause.status());
    ObjectNode failure =
        failures.size() < MAX_FAILURES ? failures.addObject() : failures.objectNode();
    failure.putObject("cause").put("type", cause.type()).put("reason", cause.getMessage());
    return failure.put("status", cause.status());
  }

  synchronized void cancel() {
    cancelled = true;
    stopped.countDown();
  }

  synchronized boolean isCancelled() {
    return cancelled;
  }

  synchronized boolean hasBegun() {
    return admitted > 0;
  }

  synchronized int httpStatus() {
    return status;
  }

  long runningNanos() {
    return System.nanoTime() - startNanos;
  }

  synchronized ObjectNode progress() {
    ObjectNode json = JsonNodeFactory.instance.objectNode().put("total", Math.max(total, admitted));
    for (Count count : Count.values()) {
      json.put(count.name().toLowerCase(Locale.ROOT), counts.getOrDefault(count, 0L));
    }
    json.put("batches", batches).putObject("retries").put("bulk", 0).put("search", 0);
    return json.put("throttled_millis", TimeUnit.NANOSECONDS.toMillis(throttledNanos))
        .put("requests_per_second", limits.perSecond)
        .put("throttled_until_millis", 0);
  }

  /**
   * Once the job has ended. A walk is live, so it may have met fewer documents than were counted.
   */
  synchronized ObjectNode result() {
    total = stopped.getCount() == 0 ? total : admitted;
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    json.put("took", TimeUnit.NANOSECONDS.toMillis(runningNanos()))
        .put("timed_out", false)
        .setAll(progress());
    if (cancelled) {
      json.put("canceled", "by user request");
    }
    return json.set("failures", failures);
  }
}
