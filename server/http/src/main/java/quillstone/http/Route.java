package quillstone.http;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One endpoint.
 *
 * @param paths such as {@code /{index}/_doc/{id}}. A first variable matches no name that starts
 *     with an underscore, but for {@code _all}.
 * @param access a caller needs one of these; where there are several, the handler checks further
 * @param parameters the query string's; any other gets a 400
 * @param early whether it is served before the node is ready, rather than given a 503
 * @param timeout if there is one, a request that no worker has parsed within it gets a 429
 * @param countsItself whether its handler charges for all that it holds
 */
public record Route(
    List<String> methods,
    List<String> paths,
    List<Access> access,
    Handler handler,
    Set<String> parameters,
    int maxBodyBytes,
    boolean early,
    Lane lane,
    @Nullable Timeout timeout,
    boolean countsItself) {

  private static final String ANY_PARAMETER = "*";

  /** Among the parameters, it stands for {@link #checkingParametersInHandler}. */
  static final String CHECKED_IN_HANDLER = "?";

  /** The time that a request has, unless it is a search whose body names another. */
  public interface Timeout {
    Duration of(Parameters url, long elapsedMillis);

    /** The same, where a longer body has more time. */
    default Duration of(Parameters url, long elapsedMillis, long bodyBytes) {
      return of(url, elapsedMillis);
    }
  }

  /** Runs on an event loop or a worker, and must not block. */
  public interface Handler {
    CompletableFuture<Response> handle(Request request);

    /**
     * Called once if the body lags behind the head, before it has all come. It gives the handler
     * for the whole request.
     *
     * @param age how long ago its sender may have begun it. Any thread may ask
     */
    default Handler forLaggingBody(Parameters url, Caller caller, Supplier<Duration> age) {
      return this;
    }

    /** A handler that has its answer at once. */
    static Handler now(Function<Request, Response> answer) {
      return request -> CompletableFuture.completedFuture(answer.apply(request));
    }
  }

  /**
   * A route with no parameters and a modest body. GET serves HEAD too.
   *
   * @param methods and paths are separated by spaces
   */
  public static Route of(String methods, String paths, Access access, Handler handler) {
    return new Route(
        List.of(methods.replace("GET", "GET HEAD").split(" ")),
        List.of(paths.split(" ")),
        List.of(access),
        handler,
        Set.of(),
        Limits.BODY_BYTES,
        false,
        methods.startsWith("GET") ? Lane.READS : Lane.WRITES,
        null,
        false);
  }

  /** Also accepts these parameters, separated by spaces. */
  public Route taking(String names) {
    var all = Set.copyOf(Stream.concat(parameters.stream(), Stream.of(names.split(" "))).toList());
    return new Route(
        methods, paths, access, handler, all, maxBodyBytes, early, lane, timeout, countsItself);
  }

  /** For a web page, whose address holds its own state and whatever a link to it has added. */
  public Route takingAnyParameter() {
    return taking(ANY_PARAMETER);
  }

  /**
   * For a handler that must hear of every request. It calls {@link Parameters#requireSupported}.
   */
  public Route checkingParametersInHandler() {
    return taking(CHECKED_IN_HANDLER);
  }

  boolean takes(String parameter) {
    return (parameters.contains(parameter) && !parameter.equals(CHECKED_IN_HANDLER))
        || parameters.contains(ANY_PARAMETER);
  }

  /** Also admits callers with this access. */
  public Route orWith(Access other) {
    var all = Stream.concat(access.stream(), Stream.of(other)).toList();
    return new Route(
        methods, paths, all, handler, parameters, maxBodyBytes, early, lane, timeout, countsItself);
  }

  /** Whether it changes nothing, so that it may run beside others or have its answer dropped. */
  boolean isSafe() {
    return access.getFirst() == Access.PUBLIC || access.getFirst() == Access.READ;
  }

  public Route withBodyUpTo(int bytes) {
    return new Route(
        methods, paths, access, handler, parameters, bytes, early, lane, timeout, countsItself);
  }

  public Route in(Lane other) {
    return new Route(
        methods,
        paths,
        access,
        handler,
        parameters,
        maxBodyBytes,
        early,
        other,
        timeout,
        countsItself);
  }

  public Route within(Timeout time) {
    return new Route(
        methods, paths, access, handler, parameters, maxBodyBytes, early, lane, time, countsItself);
  }

  /** For a read whose handler charges for all that it holds. See {@link ReportBudget}. */
  public Route countingItself() {
    return new Route(
        methods, paths, access, handler, parameters, maxBodyBytes, early, lane, timeout, true);
  }

  boolean isReport() {
    return lane == Lane.READS && !countsItself;
  }

  public Route evenBeforeReady() {
    return new Route(
        methods,
        paths,
        access,
        handler,
        parameters,
        maxBodyBytes,
        true,
        lane,
        timeout,
        countsItself);
  }
}
