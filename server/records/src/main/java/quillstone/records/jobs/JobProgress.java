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
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import quillstone.api.index.Indices;
import quillstone.http.ApiException;

/** One job's progress, in the shape of OpenSearch's answer. Thread-safe. */
public final class JobProgress {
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

  /**
   * What its node gives a job. A thread that needs both rooms enters that of the ids first.
   *
   * @param bindings checked between batches, so that a slow job ends as soon as one fails
   * @param ids the room for the batches of a walk by query
   * @param sources the room for the documents that are being copied or indexed again
   */
  record Means(JobMandate mandate, List<IndexBinding> bindings, PageRoom ids, PageRoom sources) {}

  private final Limits limits;
  private final Means means;
  private final long startNanos = System.nanoTime();
  private final Map<Count, Long> counts = new EnumMap<>(Count.class);
  private final ArrayNode failures = JsonNodeFactory.instance.arrayNode();
  private long total;
  private long admitted;

  /** What the throttle has let pass: the admitted, and whole batches for those being read. */
  private long booked;

  private long batches;
  private long throttledNanos;
  private int status = 200;
  private boolean stopped;
  private boolean cancelled;

  JobProgress(Limits limits, Means means) {
    this.limits = limits;
    this.means = means;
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

  /** As {@link #inParallel}, where a part that throws also stops those that are under way. */
  void inParts(int parts, IntConsumer work) {
    inParallel(
        parts,
        part -> {
          try {
            work.accept(part);
          } catch (RuntimeException e) {
            halt();
            throw e;
          }
        });
  }

  Means means() {
    return means;
  }

  /**
   * For one batch. Its writes are made only while the job is still wanted. It begins with the time
   * that this thread has lost in waiting for the batch's place.
   */
  public Retries retries() {
    var retries = new Retries(Retries.PATIENCE_NANOS, /* patient= */ true, means.mandate);
    retries.charge(means.ids.lostNanos() + means.sources.lostNanos());
    return retries;
  }

  public synchronized void expect(long documents) {
    total = Math.min(limits.maxDocs, total + documents);
  }

  /** Whether the job is to begin no further batch. */
  public synchronized boolean isOver() {
    return stopped || documentsLeft() <= 0;
  }

  boolean hasMaxDocs() {
    return limits.maxDocs != Long.MAX_VALUE;
  }

  /** Of {@code max_docs}, which only the documents that were changed use up. */
  synchronized long documentsLeft() {
    return limits.maxDocs
        - Stream.of(Count.UPDATED, Count.CREATED, Count.DELETED, Count.TAKEN_DOWN)
            .mapToLong(count -> counts.getOrDefault(count, 0L))
            .sum();
  }

  /**
   * Waits until a batch of this size is due, and gives false if the job is over. The batch is read
   * only then, so that it is neither old nor in memory during the wait.
   */
  boolean awaitTurn(int size) {
    while (!isOver()) {
      means.mandate.require();
      means.bindings.forEach(IndexBinding::current);
      if (takeTurnIfDue(size)) {
        return true;
      }
      rest();
    }
    return false;
  }

  synchronized boolean takeTurnIfDue(int size) {
    boolean due = !isOver() && nanosUntilDue() <= 0;
    booked += due ? size : 0;
    return due;
  }

  /** Says how many documents were found in a turn of this size. */
  synchronized void admit(int found, int size) {
    booked -= size - found;
    admitted += found;
    batches += found > 0 ? 1 : 0;
    notifyAll();
  }

  private long nanosUntilDue() {
    return limits.perSecond < 0 ? 0 : (long) (1e9 * booked / limits.perSecond) - runningNanos();
  }

  @SuppressWarnings("WaitNotInLoop") // Its caller has the loop, whose other steps hold no lock.
  private synchronized void rest() {
    long beforeNanos = runningNanos();
    try {
      TimeUnit.NANOSECONDS.timedWait(
          this, stopped ? 0 : Math.min(nanosUntilDue(), JobMandate.TICK_NANOS));
    } catch (InterruptedException e) {
      throw new CompletionException(e);
    }
    throttledNanos += runningNanos() - beforeNanos;
  }

  private synchronized void halt() {
    stopped = true;
    notifyAll();
  }

  /** Whether it has failed or been cancelled. */
  public synchronized boolean hasStopped() {
    return stopped;
  }

  synchronized boolean hasConflicts() {
    return counts.containsKey(Count.VERSION_CONFLICTS);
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

  /** The job fails for this document, but first does what it can for the others. */
  synchronized void passOver(String index, String id, ApiException cause) {
    addFailure(cause).put("index", index).put("id", id);
  }

  synchronized ObjectNode stop(ApiException cause) {
    halt();
    return addFailure(cause);
  }

  private ObjectNode addFailure(ApiException cause) {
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
    halt();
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
    ObjectNode json =
        JsonNodeFactory.instance
            .objectNode()
            .put("total", Math.clamp(admitted, total, limits.maxDocs));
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
    total = stopped ? total : Math.min(admitted, limits.maxDocs);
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
