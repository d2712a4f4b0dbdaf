package quillstone.http;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The routing table. A path that starts with a name wins over one that starts with a variable.
 * Thread-safe.
 */
final class RouteTable {
  private static final String ALLOW = "allow";
  private static final String IGNORE_THROTTLED = "ignore_throttled";
  private static final Set<String> ALWAYS_ACCEPTED =
      Set.of("pretty", "human", "error_trace", IGNORE_THROTTLED, PathFilter.PARAMETER);
  private static final Duration[] LATENCY_BUCKETS =
      LongStream.of(1, 2, 5, 10, 25, 50, 100, 250, 500, 1000, 2000)
          .mapToObj(Duration::ofMillis)
          .toArray(Duration[]::new);

  /** By their numbers of segments. */
  private final Map<Integer, List<Endpoint>> endpoints = new ConcurrentHashMap<>();

  private final MeterRegistry meters;

  /** Stands for every path that has a route. */
  private final Endpoint options =
      new Endpoint(Route.of("OPTIONS", "*", Access.PUBLIC, this::options), "*");

  /** One path of a route. */
  final class Endpoint {
    private final Route route;
    private final String path;
    private final List<String> pattern;

    /**
     * The place of its first segment that is no variable, or -1, and that segment's hash. A request
     * tries dozens of endpoints, and these refuse it with one miss of the cache each, not five.
     */
    private final int nameAt;

    private final int nameHash;

    /** Only reports are counted. */
    final AtomicInteger running = new AtomicInteger();

    private final Map<Integer, Timer> timersByStatus = new ConcurrentHashMap<>();

    private Endpoint(Route route, String path) {
      this.route = route;
      this.path = path;
      this.pattern = Target.segmentsOf(path);
      String name = pattern.stream().filter(part -> !part.startsWith("{")).findFirst().orElse("");
      this.nameAt = pattern.indexOf(name);
      this.nameHash = name.hashCode();
    }

    Route route() {
      return route;
    }

    Parameters bind(Target target) {
      if (this == options) {
        return new Parameters(Map.of(ALLOW, String.join(",", methodsOf(target))));
      }
      if (path.endsWith("{id}") && target.path().endsWith("/")) {
        throw Target.unescapedSlash(target.path());
      }
      try {
        return bindSupported(target);
      } catch (ApiException refusal) {
        if (route.parameters().contains(Route.CHECKED_IN_HANDLER)) {
          return new Parameters(Map.of(), refusal);
        }
        throw refusal;
      }
    }

    private Parameters bindSupported(Target target) {
      for (String name : target.query().keySet()) {
        if (!route.takes(name) && !ALWAYS_ACCEPTED.contains(name)) {
          var taken = new TreeSet<>(route.parameters());
          taken.addAll(ALWAYS_ACCEPTED);
          taken.remove(Route.CHECKED_IN_HANDLER);
          throw ApiException.badRequest(
              "request [%s] contains unsupported parameter: [%s]. It takes %s"
                  .formatted(target.path(), name, taken));
        }
      }
      var values = new HashMap<>(target.query());
      for (int i = 0; i < pattern.size(); i++) {
        String part = pattern.get(i);
        if (part.startsWith("{")) {
          values.put(part.substring(1, part.length() - 1), target.segments().get(i));
        }
      }
      var parameters = new Parameters(values);
      // No index is throttled, so either value gives the same result. Any other is refused.
      var _ = parameters.flag(IGNORE_THROTTLED, false);
      return parameters;
    }

    void record(int status, long nanos) {
      timersByStatus.computeIfAbsent(status, this::timer).record(nanos, TimeUnit.NANOSECONDS);
    }

    private Timer timer(int status) {
      return Timer.builder("quillstone.http.requests")
          .tags("method", route.methods().getFirst(), "path", path, "status", "" + status)
          .serviceLevelObjectives(LATENCY_BUCKETS)
          .register(meters);
    }

    private boolean fits(List<String> segments) {
      if (nameAt >= 0 && segments.get(nameAt).hashCode() != nameHash) {
        return false;
      }
      for (int i = 0; i < pattern.size(); i++) {
        String segment = segments.get(i);
        boolean fits =
            pattern.get(i).startsWith("{")
                ? i > 0 || !segment.startsWith("_") || segment.equals("_all")
                : pattern.get(i).equals(segment);
        if (!fits) {
          return false;
        }
      }
      return true;
    }
  }

  RouteTable(MeterRegistry meters) {
    this.meters = meters;
  }

  void add(Route route) {
    for (String path : route.paths()) {
      var endpoint = new Endpoint(route, path);
      List<Endpoint> asLong =
          endpoints.computeIfAbsent(endpoint.pattern.size(), _ -> new CopyOnWriteArrayList<>());
      if (path.startsWith("/{")) {
        asLong.addLast(endpoint);
      } else {
        asLong.addFirst(endpoint);
      }
    }
  }

  @Nullable Endpoint find(String method, Target target) {
    for (Endpoint endpoint : asLongAs(target)) {
      if (endpoint.fits(target.segments()) && endpoint.route.methods().contains(method)) {
        return endpoint;
      }
    }
    boolean asksForOptions =
        method.equals("OPTIONS") && (target.path().equals("*") || !methodsOf(target).isEmpty());
    return asksForOptions ? options : null;
  }

  /** Load balancers check a node in this way, so it fails whenever {@code GET /} does. */
  private CompletableFuture<Response> options(Request request) {
    Response allowed = Response.text("").withHeader(ALLOW, request.parameters().text(ALLOW, ""));
    Endpoint root = find("GET", Target.parse("/"));
    return root == null
        ? CompletableFuture.completedFuture(allowed)
        : root.route
            .handler()
            .handle(request)
            .thenApply(got -> got.status() == 200 ? allowed : got);
  }

  private List<String> methodsOf(Target target) {
    return asLongAs(target).stream()
        .filter(endpoint -> endpoint.fits(target.segments()))
        .flatMap(endpoint -> endpoint.route.methods().stream())
        .distinct()
        .toList();
  }

  private List<Endpoint> asLongAs(Target target) {
    return endpoints.getOrDefault(target.segments().size(), List.of());
  }

  /** Explains why {@link #find} found nothing. */
  ApiException miss(String method, Target target) {
    List<String> allowed = methodsOf(target);
    String request = "uri [" + target.path() + "] and method [" + method + "]";
    return allowed.isEmpty()
        ? ApiException.badRequest("no handler found for " + request)
        : new ApiException(
            405,
            "method_not_allowed_exception",
            "Incorrect HTTP method for " + request + ", allowed: " + allowed);
  }
}
