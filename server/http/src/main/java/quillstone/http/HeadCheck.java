package quillstone.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.NetUtil;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Decides from a request's head alone whether its body is worth reading. Thread-safe. */
final class HeadCheck {
  private static final String ELAPSED = "Quillstone-Elapsed-Millis";
  private static final String CALL = "Quillstone-Call";
  private static final String OPAQUE_ID = "X-Opaque-Id";
  private static final String CLUSTER = "Quillstone-Cluster";
  private static final String LAST_SEGMENT = "Quillstone-Last-Segment";

  private final RouteTable routeTable;
  private final Authenticator authenticator;
  private final boolean onlyLocalNames;
  private volatile Phase phase = Phase.STARTING;
  private volatile @Nullable String cluster;
  private volatile Supplier<AllowedOrigins> origins = () -> AllowedOrigins.NONE;

  enum Phase {
    STARTING,
    READY,
    STOPPING
  }

  /** A request that may go on. */
  record Pass(
      RouteTable.Endpoint endpoint,
      Parameters parameters,
      Caller caller,
      @Nullable String authorization,
      boolean pretty,
      @Nullable PathFilter filter,
      long elapsedMillis,
      long callId,
      @Nullable String opaqueId,
      @Nullable String cluster) {
    Route route() {
      return endpoint.route();
    }
  }

  HeadCheck(RouteTable routeTable, Authenticator authenticator, boolean onlyLocalNames) {
    this.onlyLocalNames = onlyLocalNames;
    this.routeTable = routeTable;
    this.authenticator = authenticator;
  }

  void enter(Phase next) {
    phase = next;
  }

  void belongTo(String uuid) {
    cluster = uuid;
  }

  void showAnswersTo(Supplier<AllowedOrigins> allowed) {
    origins = allowed;
  }

  /** The headers that let a page of another site see the answer, if it may. */
  @Nullable HttpHeaders grantToOrigin(HttpRequest head) {
    String origin = head.headers().get(HttpHeaderNames.ORIGIN);
    return origin == null ? null : origins.get().grantTo(origin, head);
  }

  boolean stopping() {
    return phase == Phase.STOPPING;
  }

  /** Throws the {@link ApiException} to answer with, unless the request may go on. */
  Pass admit(HttpRequest head) {
    // Read first: every route is in the table by the time that the phase is READY.
    Phase now = phase;
    requireThisCluster(head.headers().get(CLUSTER));
    String method = head.method().name();
    Target target = Target.parse(head.uri());
    requireUnchanged(target, head.headers().get(LAST_SEGMENT));
    RouteTable.Endpoint endpoint = routeTable.find(method, target);
    if (now != Phase.READY && (endpoint == null || !endpoint.route().early())) {
      throw notReady(now);
    }
    if (endpoint == null) {
      throw routeTable.miss(method, target);
    }
    if (onlyLocalNames && !isLocalName(head.headers().get(HttpHeaderNames.HOST, "localhost"))) {
      throw new ApiException(
          403,
          "security_exception",
          "without API keys, call this node as localhost or by its address");
    }
    Route route = endpoint.route();
    if (!route.isSafe() && fromAnotherSite(head.headers())) {
      throw new ApiException(
          403, "security_exception", "a web page of another origin may not change anything here");
    }
    String authorization = head.headers().get(HttpHeaderNames.AUTHORIZATION);
    Caller caller = identify(route, authorization);
    if (Collections.disjoint(caller.granted(), route.access())) {
      caller.require(route.access().getFirst());
    }
    Parameters parameters = endpoint.bind(target);
    return new Pass(
        endpoint,
        parameters,
        caller,
        authorization,
        parameters.flag("pretty", false),
        PathFilter.of(parameters),
        number(head.headers(), ELAPSED, Integer.MAX_VALUE),
        number(head.headers(), CALL, Long.MAX_VALUE),
        head.headers().get(OPAQUE_ID),
        cluster);
  }

  /** Throws unless the key still holds. It may have been revoked since the head came. */
  void confirm(Pass pass) {
    var _ = identify(pass.route(), pass.authorization());
  }

  private void requireThisCluster(@Nullable String meant) {
    if (meant != null && cluster != null && !meant.equals(cluster)) {
      throw new ApiException(
          421, "wrong_cluster_exception", "this node is not in the cluster that the request names");
    }
  }

  private static void requireUnchanged(Target target, @Nullable String lastSegment) {
    if (lastSegment == null) {
      return;
    }
    List<String> last = target.segments().reversed().stream().limit(1).toList();
    if (!last.equals(Target.parse(lastSegment).segments())) {
      throw ApiException.badRequest(
          "the path was sent ending in [%s], and came as [%s]: have the proxy pass it on unchanged"
              .formatted(lastSegment, target.path()));
    }
  }

  private static long number(HttpHeaders headers, String name, long most) {
    String value = headers.get(name);
    return value == null ? 0 : new Parameters(Map.of(name, value)).number(name, 0, 0, most);
  }

  static ApiException notReady(Phase phase) {
    String state = phase == Phase.STARTING ? "starting" : "stopping";
    return new ApiException(503, "node_not_ready_exception", "this node is " + state);
  }

  private Caller identify(Route route, @Nullable String authorization) {
    Caller caller =
        route.access().contains(Access.PUBLIC)
            ? Caller.ANONYMOUS
            : authenticator.identify(authorization);
    if (caller == null) {
      throw new ApiException(401, "security_exception", "this request needs a valid API key");
    }
    return caller;
  }

  /** A web page can point its own host's name at loopback, and would then pass for the console. */
  private static boolean isLocalName(String hostAndPort) {
    int colon = hostAndPort.lastIndexOf(':');
    String host = colon < 0 ? hostAndPort : hostAndPort.substring(0, colon);
    return NetUtil.isValidIpV4Address(host)
        || host.startsWith("[")
        || host.equalsIgnoreCase("localhost");
  }

  /**
   * Any page that a user visits can make the browser POST to a loopback port. Over plain HTTP a
   * browser names only the page's origin, and a proxy may have replaced the host.
   */
  private static boolean fromAnotherSite(HttpHeaders headers) {
    String site = headers.get("sec-fetch-site");
    if (site != null) {
      return !site.equals("same-origin") && !site.equals("none");
    }
    String origin = headers.get(HttpHeaderNames.ORIGIN);
    return origin != null
        && !headers.contains(AllowedOrigins.OWN_PAGE)
        && !origin.endsWith("://" + headers.get(HttpHeaderNames.HOST));
  }
}
