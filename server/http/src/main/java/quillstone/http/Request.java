package quillstone.http;

import io.netty.util.concurrent.EventExecutor;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A request that has passed its route's checks.
 *
 * @param parameters those of the query string and the variables of the path
 * @param body decompressed, and empty if there is none
 * @param namesTimeout whether it is a search whose body may ask for a time of its own
 * @param arrivalNanos on the {@code clock}, when its last byte reached this machine
 * @param elapsedMillis how long its client says that it had waited for an earlier attempt
 * @param callId the number that its client gives to every attempt of this one call, or 0
 * @param opaqueId its client's {@code X-Opaque-Id}, for the log
 * @param cluster the {@code cluster_uuid} of the cluster that serves it, once the node has joined
 * @param loop the connection's event loop, which must not be blocked
 * @param workers its lane's threads, for what would hold the loop up
 */
public record Request(
    Parameters parameters,
    byte[] body,
    boolean namesTimeout,
    Caller caller,
    Sender sender,
    long arrivalNanos,
    long elapsedMillis,
    long callId,
    @Nullable String opaqueId,
    @Nullable String cluster,
    ScheduledExecutorService loop,
    Executor workers,
    AnswerRoom answerRoom,
    ServerClock clock) {
  /** Whether the calling thread is that of its {@code loop}. */
  public boolean isOnLoop() {
    return loop instanceof EventExecutor executor && executor.inEventLoop();
  }

  /** About the heap that its body takes as a JSON tree, with what is parsed of that. */
  public long treeBytes() {
    return TreeBudget.estimate(body);
  }

  /** Tells the milliseconds since it arrived, and does not keep its body in memory. */
  public LongSupplier stopwatch() {
    ServerClock time = clock;
    long startNanos = arrivalNanos;
    return () -> Duration.ofNanos(time.nanos() - startNanos).toMillis();
  }
}
