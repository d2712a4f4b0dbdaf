package quillstone.transport.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One way to one peer. Any thread may queue a frame. The event loop owns the rest, and writes all
 * that has gathered with one system call.
 */
final class Link {
  private static final long REDIAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final int WRITE_BYTES = 256 << 10;

  private final EventLoop loop;
  private final SendBudget budget;
  private final Supplier<CompletableFuture<Channel>> dialer;
  private final Runnable onDrop;
  private final Queue<ByteBuffer> queue = new ConcurrentLinkedQueue<>();
  private final AtomicLong unsentBytes = new AtomicLong();
  private final AtomicBoolean drainDue = new AtomicBoolean();

  private @Nullable Channel channel;
  private boolean dialing;
  private long nextDialNanos = System.nanoTime();

  Link(
      EventLoop loop,
      SendBudget budget,
      Supplier<CompletableFuture<Channel>> dialer,
      Runnable onDrop) {
    this.loop = loop;
    this.budget = budget;
    this.dialer = dialer;
    this.onDrop = onDrop;
  }

  void send(ByteBuffer frame) {
    if (!budget.admits(unsentBytes.get()) || frame.remaining() > Frames.MAX_BYTES) {
      onDrop.run();
      return;
    }
    count(Integer.BYTES + frame.remaining());
    queue.add(frame);
    if (!drainDue.getAndSet(true)) {
      onLoop(this::drain);
    }
  }

  /**
   * Sends on this connection from now on. The newest is best: an older one may lead to a dead
   * process.
   */
  void use(Channel newest) {
    onLoop(
        () -> {
          channel = newest;
          drain();
        });
  }

  private void drain() {
    drainDue.set(false);
    Channel open = channel;
    if (open != null && open.isActive()) {
      write(open);
    } else if (!dialing && !queue.isEmpty()) {
      dialing = true;
      var _ = loop.schedule(this::dial, nextDialNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    }
  }

  private void dial() {
    var _ =
        dialer
            .get()
            .whenComplete(
                (opened, failure) ->
                    onLoop(
                        () -> {
                          dialing = false;
                          nextDialNanos = System.nanoTime() + REDIAL_NANOS;
                          if (failure == null) {
                            channel = opened;
                            drain();
                          } else {
                            discardQueue();
                          }
                        }));
  }

  private void write(Channel open) {
    while (!queue.isEmpty()) {
      ByteBuf out = open.alloc().ioBuffer(Math.clamp(unsentBytes.get(), 64, WRITE_BYTES));
      ByteBuffer frame;
      while (out.readableBytes() < WRITE_BYTES && (frame = queue.poll()) != null) {
        out.writeInt(frame.remaining()).writeBytes(frame);
      }
      int bytes = out.readableBytes();
      var _ = open.writeAndFlush(out).addListener(_ -> count(-bytes));
    }
  }

  private void discardQueue() {
    ByteBuffer frame;
    while ((frame = queue.poll()) != null) {
      count(-Integer.BYTES - frame.remaining());
      onDrop.run();
    }
  }

  private void count(long bytes) {
    unsentBytes.addAndGet(bytes);
    budget.add(bytes);
  }

  private void onLoop(Runnable task) {
    try {
      loop.execute(task);
    } catch (RejectedExecutionException _) {
      // The node is stopping, and its messages may be lost like any others.
    }
  }
}
