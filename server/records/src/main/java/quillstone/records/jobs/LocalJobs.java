package quillstone.records.jobs;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.api.index.Indices;
import quillstone.http.ApiException;
import quillstone.http.Caller;
import quillstone.http.Response;
import quillstone.model.cluster.NodeId;

/** The jobs that one coordinator runs, and the results of its latest. Thread-safe. */
public final class LocalJobs {
  /** Of one kind, so that no other kind can keep a takedown out. */
  private static final int MAX_RUNNING = 32;

  private static final int KEPT_RESULTS = 256;

  /**
   * A job that has not ended.
   *
   * @param heading the part of its description that never changes
   */
  private record Running(ObjectNode heading, JobProgress progress) {
    ObjectNode describe(boolean completed) {
      ObjectNode json = JsonNodeFactory.instance.objectNode().put("completed", completed);
      ObjectNode task = json.putObject("task").setAll(heading);
      task.put("running_time_in_nanos", progress.runningNanos())
          .put("cancelled", progress.isCancelled())
          .set("status", progress.progress());
      return json;
    }
  }

  private final NodeId self;
  private final Map<Long, Running> running = new TreeMap<>();
  private final SequencedMap<Long, ObjectNode> results = new LinkedHashMap<>();

  /** It starts above those of this node's earlier processes. */
  private long lastNumber = System.currentTimeMillis() * 1000;

  public LocalJobs(NodeId self) {
    this.self = self;
  }

  static Response respond(int status, JsonNode body) {
    String text = body.toString();
    return Response.jsonValue(status, json -> json.writeRawValue(text)).expecting(text.length());
  }

  /** The work may block. It goes on if its caller hangs up. */
  public synchronized CompletableFuture<Response> start(
      String action,
      String description,
      Caller caller,
      JobOptions options,
      Consumer<JobProgress> work) {
    if (running.values().stream()
            .filter(job -> job.heading.get("action").asText().equals(action))
            .count()
        >= MAX_RUNNING) {
      throw ApiException.overloaded("this node is running " + MAX_RUNNING + " such tasks already");
    }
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
    var job = new Running(heading, new JobProgress(options.limits()));
    running.put(number, job);
    CompletableFuture<Response> ended =
        CompletableFuture.runAsync(() -> work.accept(job.progress), Indices.OFF_LOOP)
            .handle(
                (_, failure) ->
                    end(number, job, failure == null ? null : explain(failure), !options.waits()));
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
    ObjectNode description = job.describe(true).set("response", result);
    if (error != null) {
      description.set(
          "error",
          result.putObject("error").put("type", error.type()).put("reason", error.getMessage()));
    }
    running.remove(number);
    if (keep) {
      results.put(number, description);
    }
    if (results.size() > KEPT_RESULTS) {
      results.pollFirstEntry();
    }
    return error != null && !job.progress.hasBegun()
        ? error.toResponse()
        : respond(job.progress.httpStatus(), result);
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
