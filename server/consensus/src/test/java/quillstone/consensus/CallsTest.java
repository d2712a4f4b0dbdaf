package quillstone.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import quillstone.model.cluster.NodeId;
import quillstone.model.runtime.Loop;
import quillstone.model.runtime.Network;
import quillstone.model.runtime.Protocol;
import quillstone.transport.thread.ThreadLoop;

/** Large calls, over a link that carries one message at a time. */
class CallsTest implements Network {
  private static final NodeId SELF = new NodeId("c1");
  private static final byte[] LARGE = new byte[2 << 20];
  private static final byte[] REPLY = {1};

  private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
  private final ThreadLoop loop = new ThreadLoop("link", failures::add);
  private final Map<Integer, Receiver<byte[]>> receivers = new ConcurrentHashMap<>();
  private final AtomicInteger largeSent = new AtomicInteger();
  private final Calls calls = new Calls(this, loop, () -> 1);
  private IntPredicate carries = _ -> true;

  @AfterEach
  void stop() {
    calls.close();
    loop.close();
    assertThat(failures).isEmpty();
  }

  @Test
  void aLargeCallIsSentOnceAndOutlastsASlowLink() throws IOException {
    assertThat(call()).isEqualTo(REPLY);
    assertThat(largeSent).hasValue(1);
  }

  @Test
  void aLargeCallThatWasLostFailsAndIsNotTakenForAnswered() {
    carries = bytes -> bytes < LARGE.length;

    assertThatThrownBy(this::call).hasMessageContaining("was lost");
  }

  private byte[] call() throws IOException {
    calls.serveWith((method, _) -> method == Calls.Method.APPEND ? REPLY : new byte[0]);
    return calls.call(SELF, Calls.Method.APPEND, LARGE, () -> {});
  }

  @Override
  public NodeId self() {
    return SELF;
  }

  @Override
  public <M> Port<M> port(Protocol<M> protocol) {
    return (_, message) -> {
      byte[] bytes = protocol.codec().encode(message);
      if (carries.test(bytes.length)) {
        receivers.get(protocol.id()).receive(SELF, bytes);
      }
    };
  }

  @Override
  public <M> void listen(Protocol<M> protocol, Loop on, Receiver<M> receiver) {
    receivers.put(
        protocol.id(),
        (from, bytes) ->
            on.execute(
                () -> {
                  if (bytes.length >= LARGE.length) {
                    largeSent.incrementAndGet();
                    long end = System.nanoTime() + MILLISECONDS.toNanos(1000);
                    while (System.nanoTime() < end) {
                      LockSupport.parkNanos(end - System.nanoTime());
                    }
                  }
                  receiver.receive(from, protocol.codec().decode(bytes));
                }));
  }
}
