package quillstone.http.server;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * One endpoint.
 *
 * @param paths such as {@code /{index}/_doc/{id}}. A first variable matches no name that starts
 *     with an underscore, but for {@code _all}.
 * @param access a caller needs one of these; where there are several, the handler checks further
 * @param parameters the query string's; any other gets a 400
 * @param early whether it is served before the node is ready, rather than given a 503
 */
public record Route(
    List<String> methods,
    List<String> paths,
    List<Access> access,
    Handler handler,
    Set<String> parameters,
    int maxBodyBytes,
    boolean early) {

  /** Runs on an event loop or a worker, and must not block. */
  public interface Handler {
    CompletableFuture<Response> handle(Request request);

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
        false);
  }

  /** Also accepts these parameters, separated by spaces. */
  public Route taking(String names) {
    var all = Set.copyOf(Stream.concat(parameters.stream(), Stream.of(names.split(" "))).toList());
    return new Route(methods, paths, access, handler, all, maxBodyBytes, early);
  }

  /** Also admits callers with this access. */
  public Route orWith(Access other) {
    var all = Stream.concat(access.stream(), Stream.of(other)).toList();
    return new Route(methods, paths, all, handler, parameters, maxBodyBytes, early);
  }

  /** Whether it changes nothing, so that it may run beside others or have its answer dropped. */
  boolean isSafe() {
    return access.getFirst() == Access.PUBLIC || access.getFirst() == Access.READ;
  }

  public Route withBodyUpTo(int bytes) {
    return new Route(methods, paths, access, handler, parameters, bytes, early);
  }

  public Route evenBeforeReady() {
    return new Route(methods, paths, access, handler, parameters, maxBodyBytes, true);
  }
}
