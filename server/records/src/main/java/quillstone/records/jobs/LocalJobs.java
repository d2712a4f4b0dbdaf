package quillstone.records.jobs;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.api.index.Indices;
import quillstone.http.ApiException;
import quillstone.http.Authenticator;
import quillstone.http.Caller;
import quillstone.http.Request;
import quillstone.http.Response;
import quillstone.model.cluster.NodeId;
import quillstone.model.document.Requester;
import quillstone.model.runtime.HeapShare;

/** The jobs that one coordinator runs, and the results of its latest. Thread-safe. */
public final class LocalJobs {
  /** Of one kind, so that no other kind can keep a takedown out. */
  private static final int MAX_RUNNING = 32;

  private static final int KEPT_RESULTS = 256;

  /** The field of a description that tells whose job it is. Clients are not shown it. */
  static final String OWNER = "owner";

  private static final long SOURCES_BYTES = HeapShare.PAGES.bytes() / 13 * 5;

  /** For each kind of job, and for previews. */
  private static final long IDS_BYTES = HeapShare.PAGES.bytes() / 8;

  private static final Pattern MAPPED_FIELD =
      Pattern.compile("(?:failed to parse )?(field \\[[^]]*])");

  /**
   * A job that has not ended.
   *
   * @param heading the part of its description that never changes
   */
  private record Running(ObjectNode heading, long owner, JobProgress progress) {
    ObjectNode describe(boolean completed) {
      ObjectNode json =
          JsonNodeFactory.instance.objectNode().put("completed", completed).put(OWNER, owner);
      ObjectNode task = json.putObject("task").setAll(heading);
      task.put("running_time_in_nanos", progress.runningNanos())
          .put("cancelled", progress.isCancelled())
          .set("status", progress.progress());
      return json;
    }
  }

  private final NodeId self;
  private final Authenticator keys;
  private final PageRoom sources = new PageRoom(SOURCES_BYTES);
  private final Map<String, PageRoom> idsByAction = new HashMap<>();
  private final Map<String, QueryRoom> queriesByAction = new HashMap<>();
  private final QueryRoom previewedQueries = new QueryRoom(/* ofTakedowns= */ false);
  private final PageRoom previewedIds = new PageRoom(IDS_BYTES);
  private final Semaphore previews = new Semaphore(MAX_RUNNING);
  private final Map<Long, Running> running = new TreeMap<>();
  private final SequencedMap<Long, ObjectNode> results = new LinkedHashMap<>();

  /** It starts above those of this node's earlier processes. */
  private long lastNumber = System.currentTimeMillis() * 1000;

  public LocalJobs(NodeId self, Authenticator keys) {
    this.self = self;
    this.keys = keys;
  }

  static Response respond(int status, JsonNode body) {
    String text = body.toString();
    return Response.jsonValue(status, json -> json.writeRawValue(text)).expecting(text.length());
  }

  /** Runs a preview of so many ids on this thread. Previews count as a kind of their own. */
  Response preview(Request request, int size, Supplier<Response> work) {
    Runnable releaseQuery = previewedQueries.take(request.body().length, request.treeBytes());
    if (!previews.tryAcquire()) {
      releaseQuery.run();
      throw full();
    }
    try (PageRoom.Lease lease = previewedIds.enter()) {
      lease.hold(Matches.bytesOf(size));
      return work.get();
    } finally {
      previews.release();
      releaseQuery.run();
    }
  }

  private static ApiException full() {
    return ApiException.overloaded("this node is running " + MAX_RUNNING + " such tasks already");
  }

  /** The work may block. It goes on for as long as its {@link JobMandate} holds. */
  public synchronized CompletableFuture<Response> start(
      String action,
      String description,
      Request request,
      List<IndexBinding> bindings,
      JobOptions options,
      Consumer<JobProgress> work) {
    if (running.values().stream()
            .filter(job -> job.heading.get("action").asText().equals(action))
            .count()
        >= MAX_RUNNING) {
      throw full();
    }
    Runnable releaseQuery =
        queriesByAction
            .computeIfAbsent(action, _ -> new QueryRoom(action.equals(ByQueryApi.TAKEDOWN_ACTION)))
            .take(request.body().length, request.treeBytes());
    Caller caller = request.caller();
    long number = ++lastNumber;
    ObjectNode heading =
        JsonNodeFactory.instance
            .objectNode()
            .put("node", self.toString())
            .put("id", number)
            .put("type", "transport")
            .put("action", action)
            .put("description", description)
            .put("by", caller.name())
            .put("start_time_in_millis", System.currentTimeMillis())
            .put("cancellable", true);
    heading.putObject("headers");
    var mandate =
        new JobMandate(
            options.waits() ? request.sender() : Requester.INSIDE,
            () -> keys.isRevoked(caller),
            request.clock()::nanos);
    Future<?> ticks =
        request
            .loop()
            .scheduleWithFixedDelay(mandate::tick, 0, JobMandate.TICK_NANOS, TimeUnit.NANOSECONDS);
    PageRoom ids = idsByAction.computeIfAbsent(action, _ -> new PageRoom(IDS_BYTES));
    var progress =
        new JobProgress(options.limits(), new JobProgress.Means(mandate, bindings, ids, sources));
    var job = new Running(heading, caller.key(), progress);
    running.put(number, job);
    CompletableFuture<Response> ended =
        CompletableFuture.runAsync(() -> work.accept(job.progress), Indices.OFF_LOOP)
            .whenComplete((_, _) -> ticks.cancel(false))
            .whenComplete((_, _) -> releaseQuery.run())
            .handle(
                (_, failure) ->
                    end(
                        number,
                        job,
                        failure == null ? null : IndexBinding.explain(explain(failure), bindings),
                        !options.waits()));
    return options.waits()
        ? ended
        : completedFuture(
            Response.json(200, json -> json.writeStringField("task", self + ":" + number)));
  }

  /** Those that run, for the number 0, and otherwise the one of that number, if it is known. */
  synchronized List<ObjectNode> describe(long number) {
    if (number == 0) {
      return running.values().stream().map(job -> job.describe(false)).toList();
    }
    Running job = running.get(number);
    return Stream.ofNullable(job == null ? results.get(number) : job.describe(false)).toList();
  }

  synchronized void cancel(long number) {
    Running job = running.get(number);
    if (job != null) {
      job.progress.cancel();
    }
  }

  private synchronized Response end(
      long number, Running job, @Nullable ApiException error, boolean keep) {
    if (error != null) {
      job.progress.stop(error);
    }
    ObjectNode result = job.progress.result();
    ObjectNode description = job.describe(true);
    if (error != null) {
      description.set(
          "error",
          result.putObject("error").put("type", error.type()).put("reason", error.getMessage()));
    }
    running.remove(number);
    if (keep) {
      results.put(number, description.set("response", withoutQuotes(result)));
    }
    if (results.size() > KEPT_RESULTS) {
      results.pollFirstEntry();
    }
    return error != null && !job.progress.hasBegun()
        ? error.toResponse()
        : respond(job.progress.httpStatus(), result);
  }

  /** A misfit's error may quote its document, and no takedown reaches a result that is kept. */
  private static ObjectNode withoutQuotes(ObjectNode result) {
    ObjectNode kept = result.deepCopy();
    for (JsonNode failure : kept.path("failures")) {
      if (failure.has("id")
          && failure.path("status").asInt() == 400
          && !failure.at("/cause/type").asText().equals(LateExclusions.REFUSAL)) {
        ObjectNode cause = failure.withObjectProperty("cause");
        Matcher field = MAPPED_FIELD.matcher(cause.path("reason").asText());
        cause.put(
            "reason",
            "%s does not fit [%s]. A task keeps no text of documents: put this one there to see why"
                .formatted(
                    field.lookingAt() ? field.group(1) : "the document",
                    failure.path("index").asText()));
      }
    }
    return kept;
  }

  private static ApiException explain(Throwable failure) {
    return switch (failure.getCause()) {
      case IllegalArgumentException refusal ->
          ApiException.badRequest(String.valueOf(refusal.getMessage()));
      case TimeoutException _ ->
          new ApiException(500, "timeout_exception", "the controllers did not answer");
      case null, default -> ApiException.of(failure);
    };
  }
}
