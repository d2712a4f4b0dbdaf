package quillstone.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import quillstone.control.log.Memory;
import quillstone.model.cluster.NodeId;
import quillstone.model.runtime.Loop;
import quillstone.model.runtime.Network;
import quillstone.model.runtime.Protocol;
import quillstone.model.wire.Codec;
import quillstone.model.wire.Tag;

/**
 * Blocking calls between controllers, over a network that loses messages. The caller repeats a call
 * until it is answered. The callee serves calls one at a time, on a thread of its own, and tells a
 * caller that repeats one that it is still at work, so a slow disk is not taken for a dead peer.
 */
final class Calls implements AutoCloseable {
  /** Which of Ratis's calls it is. */
  enum Method {
    @Tag(0)
    VOTE,
    @Tag(1)
    APPEND,
    @Tag(2)
    INSTALL_SNAPSHOT,
    @Tag(3)
    START_ELECTION,
    /** A call to oneself, answered once the disk is not stalled. */
    @Tag(4)
    PASS_GATE,
    /** A call to oneself, answered once the term and vote are durable. */
    @Tag(5)
    SYNC
  }

  /** Serves calls. It may block. */
  interface Handler {
    byte[] handle(Method method, byte[] request) throws IOException;
  }

  sealed interface Packet {}

  @Tag(1)
  record Call(long id, long cluster, Method method, byte[] request) implements Packet {}

  private sealed interface Response extends Packet {
    long id();
  }

  @Tag(2)
  private record Working(long id) implements Response {}

  @Tag(3)
  private record Done(long id, byte[] reply) implements Response {}

  @Tag(4)
  private record Failed(long id, String why) implements Response {}

  private static final Protocol<Packet> PROTOCOL =
      new Protocol<>(3, Protocol.Traffic.CONTROL, Codec.of(Packet.class));
  private static final long REPEAT_MILLIS = 75;
  private static final int SILENT_REPEATS = 4;

  /**
   * A call gets one more silent repeat for each so many bytes, so it can pass a link of 100 KiB a
   * second. A larger one is not sent again, since its copies would fill such a link.
   */
  private static final int BYTES_PER_REPEAT = 7 << 10;

  private static final int MAX_WAITING = 16;
  private static final int REMEMBERED = 64;

  private final Loop loop;
  private final NodeId self;
  private final Network.Port<Packet> port;
  private final LongSupplier cluster;
  private final AtomicLong lastId = new AtomicLong(ThreadLocalRandom.current().nextLong());
  private final Map<Long, BlockingQueue<Response>> awaited = new ConcurrentHashMap<>();
  private final ExecutorService server =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          MILLISECONDS,
          new ArrayBlockingQueue<>(MAX_WAITING),
          Thread.ofPlatform().name("consensus-calls").daemon().factory());

  /** The latest word on each recent call, oldest first. Owned by the loop. */
  private final LinkedHashMap<Long, Response> served = new LinkedHashMap<>();

  private volatile @Nullable Handler handler;

  Calls(Network network, Loop loop, LongSupplier cluster) {
    this.loop = loop;
    this.self = network.self();
    this.port = network.port(PROTOCOL);
    this.cluster = cluster;
    network.listen(PROTOCOL, loop, this::receive);
  }

  NodeId self() {
    return self;
  }

  /** Without a handler, calls go unanswered. */
  void serveWith(@Nullable Handler newHandler) {
    handler = newHandler;
  }

  /** Waits for as long as the callee says that it is at work, and runs {@code onWord} each time. */
  byte[] call(NodeId to, Method method, byte[] request, Runnable onWord) throws IOException {
    var call = new Call(lastId.incrementAndGet(), cluster.getAsLong(), method, request);
    var responses = new ArrayBlockingQueue<Response>(MAX_WAITING);
    boolean large = request.length > BYTES_PER_REPEAT;
    // The callee knows a repeat by its id. If it never got the call, this one gets an empty reply.
    Call repeat = large ? new Call(call.id, call.cluster, Method.PASS_GATE, new byte[0]) : call;
    awaited.put(call.id, responses);
    try {
      port.send(to, call);
      for (int silent = 0; silent < SILENT_REPEATS + request.length / BYTES_PER_REPEAT; ) {
        switch (responses.poll(REPEAT_MILLIS, MILLISECONDS)) {
          case Done done -> {
            if (large && done.reply.length == 0) {
              throw new IOException("the call to " + to + " was lost");
            }
            return done.reply;
          }
          case Failed failed -> throw new IOException(to + ": " + failed.why);
          case Working _ -> {
            silent = 0;
            onWord.run();
          }
          case null -> {
            silent++;
            port.send(to, repeat);
          }
        }
      }
      throw new IOException(to + " does not answer");
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted in a call to " + to);
    } finally {
      awaited.remove(call.id);
    }
  }

  @Override
  public void close() {
    server.shutdownNow();
  }

  private void receive(NodeId from, Packet packet) {
    switch (packet) {
      case Call call -> accept(from, call);
      case Response response -> {
        BlockingQueue<Response> responses = awaited.get(response.id());
        if (responses != null) {
          responses.offer(response);
        }
      }
    }
  }

  private void accept(NodeId from, Call call) {
    Handler serving = handler;
    if (serving == null || !Memory.areOfOneCluster(cluster.getAsLong(), call.cluster)) {
      return;
    }
    Response known = served.get(call.id);
    if (known != null) {
      port.send(from, known);
      return;
    }
    try {
      server.execute(() -> serve(serving, from, call));
      remember(new Working(call.id));
    } catch (RejectedExecutionException _) {
      // Full or closed. The caller will repeat it.
    }
  }

  private void serve(Handler serving, NodeId from, Call call) {
    Response response = attempt(serving, call);
    port.send(from, response);
    loop.execute(() -> remember(response));
  }

  private static Response attempt(Handler serving, Call call) {
    try {
      return new Done(call.id, serving.handle(call.method, call.request));
    } catch (IOException | RuntimeException e) {
      return new Failed(call.id, e.toString());
    }
  }

  private void remember(Response response) {
    served.put(response.id(), response);
    if (served.size() > REMEMBERED) {
      served.pollFirstEntry();
    }
  }
}
