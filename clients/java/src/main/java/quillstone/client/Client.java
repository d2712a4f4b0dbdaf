package quillstone.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Talks to a cluster through any of its coordinators. Any thread may call it.
 *
 * <p>A future gives the server's {@link Response}, whatever its status, or fails with {@link
 * NoAnswerException}. Futures complete on the client's one thread, so never block in a callback.
 */
public final class Client implements AutoCloseable {
  private final EventLoopGroup thread;
  private final EventLoop loop;
  private final List<ConnectionPool> pools;
  private final Router router;
  private final boolean throttling;
  private final Throttle searches = new Throttle();
  private final Throttle puts = new Throttle();
  private final PatientCalls patient = new PatientCalls();
  private final String collection;
  private final String collectionPath;
  private final Set<Call> unanswered = ConcurrentHashMap.newKeySet();

  /** Connects lazily: this never fails because a coordinator is down. */
  public Client(ClientOptions options) {
    boolean epoll = Epoll.isAvailable();
    thread =
        new MultiThreadIoEventLoopGroup(
            1,
            new DefaultThreadFactory("quillstone-client", true),
            epoll ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    loop = thread.next();
    Bootstrap sockets =
        new Bootstrap()
            .group(loop)
            .channel(epoll ? EpollSocketChannel.class : NioSocketChannel.class);
    pools =
        options.coordinators().stream()
            .map(address -> new ConnectionPool(sockets, address, options))
            .toList();
    router = new Router(pools.size(), options.hedging(), new SplittableRandom());
    throttling = options.throttling();
    collection = options.collection();
    collectionPath = "/" + Request.escape(options.collection());
  }

  public CompletableFuture<Response> send(Request request) {
    return send(request, new BitSet(), throttling ? throttleOf(request) : null);
  }

  /** The cluster sheds only searches and puts. A delete or a takedown is always sent. */
  private @Nullable Throttle throttleOf(Request request) {
    return switch (request.kind()) {
      case READ -> isUnder(request, "/_search") ? searches : null;
      case WRITE -> isPut(request) ? puts : null;
    };
  }

  private boolean isPut(Request request) {
    return (request.method().equals("PUT") && isUnder(request, "/_doc/"))
        || isUnder(request, "/_create/")
        || isUnder(request, "/_update/");
  }

  private boolean isUnder(Request request, String endpoint) {
    return request.target().startsWith(endpoint, collectionPath.length());
  }

  /** Sends to one coordinator only, named by its place in the options: for its metrics, say. */
  public CompletableFuture<Response> sendTo(int coordinator, Request request) {
    return send(request, Call.allBut(coordinator, pools.size()), null);
  }

  private CompletableFuture<Response> send(
      Request request, BitSet excluded, @Nullable Throttle throttle) {
    var result = new CompletableFuture<Response>();
    return start(new Call(request, excluded, result, router, throttle, pools, loop), result);
  }

  /**
   * Counts only silence against the timeout. It is for a request whose answer begins early, and
   * shows by its bytes that the cluster is at work. The bytes of such requests before it count too.
   */
  public CompletableFuture<Response> sendPatiently(Request request) {
    var result = new CompletableFuture<Response>();
    var call = new Call(request, new BitSet(), result, router, null, pools, loop);
    call.timeOnlySilence(patient);
    return start(call, result);
  }

  private CompletableFuture<Response> start(Call call, CompletableFuture<Response> result) {
    unanswered.add(call);
    var _ = result.whenComplete((_, failure) -> end(call, failure != null));
    try {
      loop.execute(call::start);
    } catch (RejectedExecutionException e) {
      result.completeExceptionally(new NoAnswerException("the client is closed", false));
    }
    return result;
  }

  /** The caller may have cancelled the future, or timed it out. */
  private void end(Call call, boolean failed) {
    unanswered.remove(call);
    try {
      if (failed) {
        loop.execute(call::hangUp);
      }
    } catch (RejectedExecutionException _) {
      // The client is closed, and its connections with it.
    }
  }

  /** Searches with a request body such as {@code {"query": {"match": {"body": "habeas"}}}}. */
  public CompletableFuture<Response> search(String json) {
    return send(Request.read(collectionPath + "/_search", json.getBytes(UTF_8)));
  }

  public CompletableFuture<Response> get(String id) {
    return send(Request.read(documentPath(id)));
  }

  public CompletableFuture<Response> put(String id, byte[] source) {
    return send(Request.write("PUT", documentPath(id), source));
  }

  /** Puts the document unless the stored version is this one or a higher one. */
  public CompletableFuture<Response> put(String id, byte[] source, long externalVersion) {
    return send(Request.write("PUT", versionedPath(id, externalVersion), source));
  }

  /** Replaces the document, or gets a 409 if it has been written since that revision. */
  public CompletableFuture<Response> put(String id, byte[] source, Revision read) {
    return send(Request.write("PUT", documentPath(id) + read.asQuery(), source));
  }

  /** Puts the document, or gets a 409 if the id has one. */
  public CompletableFuture<Response> create(String id, byte[] source) {
    return send(Request.write("PUT", collectionPath + "/_create/" + Request.escape(id), source));
  }

  /** Changes part of a document atomically, by a body such as {@code {"doc": {"cited": 3}}}. */
  public CompletableFuture<Response> update(String id, String json) {
    return send(
        Request.write(
            "POST", collectionPath + "/_update/" + Request.escape(id), json.getBytes(UTF_8)));
  }

  public CompletableFuture<Response> delete(String id, Revision read) {
    return send(Request.write("DELETE", documentPath(id) + read.asQuery(), new byte[0]));
  }

  public CompletableFuture<Response> delete(String id) {
    return send(Request.write("DELETE", documentPath(id), new byte[0]));
  }

  public CompletableFuture<Response> delete(String id, long externalVersion) {
    return send(Request.write("DELETE", versionedPath(id, externalVersion), new byte[0]));
  }

  /**
   * Deletes the id for good. One that a path would have to escape goes as a bulk of one, since a
   * proxy may decode and tidy a path, and so turn "/a" into "a".
   */
  public CompletableFuture<Response> takedown(String id, String reason) {
    var fields = JsonNodeFactory.instance.objectNode().put("reason", reason);
    if (Request.escape(id).equals(id)) {
      String target = collectionPath + "/_takedown/" + id;
      return send(Request.write("POST", target, fields.toString().getBytes(UTF_8)));
    }
    String line = "{\"takedown\":" + fields.put("_id", id) + "}\n";
    var bulk = Request.write("POST", collectionPath + "/_bulk", line.getBytes(UTF_8));
    var result = new CompletableFuture<Response>();
    var call = new Call(bulk, new BitSet(), result, router, null, pools, loop);
    call.readAnswersWith(Response::ofOnlyTakedown);
    return start(call, result);
  }

  /**
   * Sends the lines of a {@code _bulk} request. Each action has its own status in the answer. It
   * waits as long as the cluster works on it or on the bulks before it, and gives up after 30 s of
   * silence.
   */
  public CompletableFuture<Response> bulk(byte[] ndjson) {
    return sendPatiently(Request.write("POST", collectionPath + "/_bulk", ndjson));
  }

  public String collection() {
    return collection;
  }

  /** The escaped path of the collection, such as {@code /archive}. */
  public String collectionPath() {
    return collectionPath;
  }

  /** How many hedges this client has sent. */
  public long hedges() {
    return router.hedges();
  }

  /** Closes the connections and fails the calls that are still out. */
  @Override
  public void close() {
    var stopped = thread.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    if (!loop.inEventLoop()) {
      stopped.awaitUninterruptibly();
    }
    unanswered.forEach(Call::abort);
  }

  private String documentPath(String id) {
    return collectionPath + "/_doc/" + Request.escape(id);
  }

  private String versionedPath(String id, long version) {
    return documentPath(id) + "?version_type=external&version=" + version;
  }
}
