package quillstone.records.jobs;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import quillstone.api.index.Indices;
import quillstone.http.Access;
import quillstone.http.ApiException;
import quillstone.http.Caller;
import quillstone.http.Parameters;
import quillstone.http.Request;
import quillstone.http.Route;
import quillstone.model.cluster.NodeId;
import quillstone.model.schema.Glob;

/** {@code _tasks}. A key sees the jobs that it began, and an administrator's sees all. */
public record TasksApi(JobInquiries inquiries, Supplier<List<NodeId>> coordinators) {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Pattern TASK_ID = Pattern.compile("(.+):([1-9]\\d{0,17})");
  private static final Duration USUAL_WAIT = Duration.ofSeconds(30);
  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  public List<Route> routes() {
    return List.of(
        route("GET", "/_tasks", this::list).taking("actions nodes detailed group_by"),
        route("GET", "/_tasks/{task_id}", this::show).taking("wait_for_completion"),
        route("POST", "/_tasks/{task_id}/_cancel", this::cancel));
  }

  private static Route route(String method, String path, Function<Request, JsonNode> answer) {
    return Route.of(
            method,
            path,
            Access.ADMIN,
            request ->
                CompletableFuture.supplyAsync(
                    () -> LocalJobs.respond(200, answer.apply(request)), Indices.OFF_LOOP))
        .orWith(Access.WRITE)
        .orWith(Access.TAKEDOWN)
        .taking("timeout");
  }

  private JsonNode show(Request request) {
    Parameters url = request.parameters();
    long deadlineNanos = request.arrivalNanos() + url.duration("timeout", USUAL_WAIT).toNanos();
    JsonNode job = find(request, false);
    while (url.flag("wait_for_completion", false) && !job.path("completed").asBoolean()) {
      if (request.clock().nanos() - deadlineNanos > 0) {
        throw new ApiException(408, "timeout_exception", "the task is still running");
      }
      LockSupport.parkNanos(POLL_NANOS);
      job = find(request, false);
    }
    return job;
  }

  private JsonNode cancel(Request request) {
    var _ = find(request, false);
    return grouped(List.of(find(request, true).path("task")), "nodes");
  }

  private JsonNode find(Request request, boolean cancel) {
    String id = request.parameters().required("task_id");
    Matcher parts = TASK_ID.matcher(id);
    if (!parts.matches()) {
      throw ApiException.badRequest("malformed task id [" + id + "]");
    }
    return coordinators.get().stream()
        .filter(node -> node.toString().equals(parts.group(1)))
        .flatMap(
            node ->
                shownTo(
                    request.caller(),
                    inquiries.ask(node, Long.parseLong(parts.group(2)), cancel).join()))
        .findFirst()
        .orElseThrow(
            () ->
                new ApiException(
                    404,
                    "resource_not_found_exception",
                    "task [" + id + "] is not running, and its result is not kept"));
  }

  private JsonNode list(Request request) {
    Parameters url = request.parameters();
    String grouping = url.choice("group_by", "nodes", "parents", "none");
    var answers = new LinkedHashMap<NodeId, CompletableFuture<List<String>>>();
    coordinators.get().stream()
        .filter(node -> fits(url.list("nodes"), node.toString()))
        .forEach(node -> answers.put(node, inquiries.ask(node, 0, false)));
    var tasks = new ArrayList<JsonNode>();
    ArrayNode silent = JSON.createArrayNode();
    answers.forEach(
        (node, answer) -> {
          try {
            shownTo(request.caller(), answer.join())
                .map(job -> job.path("task"))
                .filter(task -> fits(url.list("actions"), task.path("action").asText()))
                .forEach(tasks::add);
          } catch (CompletionException e) {
            ApiException cause = ApiException.of(e);
            silent
                .addObject()
                .put("type", cause.type())
                .put("reason", cause.getMessage())
                .put("node_id", node.toString());
          }
        });
    ObjectNode json = grouped(tasks, grouping);
    return silent.isEmpty() ? json : json.set("node_failures", silent);
  }

  private static ObjectNode grouped(List<JsonNode> tasks, String grouping) {
    ObjectNode json = JSON.createObjectNode();
    if (grouping.equals("none")) {
      json.putArray("tasks").addAll(tasks);
      return json;
    }
    boolean byNode = grouping.equals("nodes");
    ObjectNode all = json.putObject(byNode ? "nodes" : "tasks");
    for (JsonNode task : tasks) {
      String node = task.path("node").asText();
      ObjectNode group =
          byNode ? all.withObjectProperty(node).put("name", node).withObjectProperty("tasks") : all;
      group.set(node + ":" + task.path("id"), task);
    }
    return json;
  }

  private static boolean fits(List<String> patterns, String name) {
    return patterns.isEmpty() || patterns.stream().anyMatch(pattern -> Glob.matches(pattern, name));
  }

  private static Stream<JsonNode> shownTo(Caller caller, List<String> descriptions) {
    return descriptions.stream()
        .map(TasksApi::parse)
        .filter(job -> caller.granted().contains(Access.ADMIN) || isOwner(caller, job))
        .map(job -> ((ObjectNode) job).without(LocalJobs.OWNER));
  }

  /** A name may go to another key, but a node of an earlier release tells only the name. */
  private static boolean isOwner(Caller caller, JsonNode job) {
    return job.at("/task/by").asText().equals(caller.name())
        && job.path(LocalJobs.OWNER).asLong(caller.key()) == caller.key();
  }

  private static JsonNode parse(String description) {
    try {
      return JSON.readTree(description);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
