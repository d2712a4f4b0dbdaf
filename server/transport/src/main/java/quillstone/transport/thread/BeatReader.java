package quillstone.transport.thread;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.FastThreadLocal;
import io.netty.util.concurrent.ThreadAwareExecutor;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Has one event loop read its sockets on a {@link SocketBeat}. Between beats it rests: tasks and
 * timers wake it, so answers leave at once, but packets do not. A long beat has several rests.
 * Owned by that loop.
 */
final class BeatReader implements IoHandler {
  private static final FastThreadLocal<BeatReader> CURRENT = new FastThreadLocal<>();

  /** A look that served this many may have left some. The loop's own two files take places too. */
  private static final int FULL_LOOK = SocketThreads.SOCKETS_PER_ROUND - 2;

  /** A request's timeout is unknown until it has been read, so none lies unread for longer. */
  private static final long LONGEST_REST_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** In one of so many beats it also reads after two thirds, to see when the requests come. */
  private static final int BEATS_PER_SAMPLE = 4;

  private static final IoHandlerContext WITHOUT_WAITING =
      new IoHandlerContext() {
        @Override
        public boolean canBlock() {
          return false;
        }

        @Override
        public long delayNanos(long nowNanos) {
          return 0;
        }

        @Override
        public long deadlineNanos() {
          return -1;
        }
      };

  private final SocketBeat beat;
  private final EventExecutor loop;
  private final IoHandler sockets;
  private final AtomicReference<@Nullable ThreadLoop> willWake = new AtomicReference<>();
  private volatile @Nullable Thread resting;

  /** Null while there is no beat. */
  private @Nullable Future<?> nextBeat;

  private long beatNanos;
  private long beats;

  // Since the last beat's read: when that ended, and the requests so far.
  private long readNanos;
  private int requests;

  // The same as of the end of the last read between beats, if there has been one since.
  private long earlyReadNanos;
  private int earlyRequests = -1;

  private long emptiedNanos = System.nanoTime();
  private boolean readingForBeat;
  private boolean readWanted;
  private boolean inSockets;
  private int transfers;

  BeatReader(SocketBeat beat, ThreadAwareExecutor loop, IoHandler sockets) {
    this.beat = beat;
    this.loop = (EventExecutor) loop;
    this.sockets = sockets;
  }

  /** That of the calling thread, if any. */
  static @Nullable BeatReader current() {
    return CURRENT.getIfExists();
  }

  /** Whether it is reading sockets, and will see to it that what they bring is handed over. */
  boolean isCollecting() {
    return inSockets && nextBeat != null;
  }

  void noteTransfer(boolean begun) {
    transfers += begun ? 1 : -1;
  }

  void noteRequest() {
    requests++;
  }

  void readOnce() {
    readWanted = true;
  }

  /** Any thread may call it. */
  void adoptPeriod() {
    try {
      loop.execute(this::planBeat);
    } catch (RejectedExecutionException _) {
      // The node is stopping.
    }
  }

  @Override
  public int run(IoHandlerContext context) {
    long nowNanos = System.nanoTime();
    if (readingForBeat || readWanted) {
      readWanted = false;
      int served = serve(WITHOUT_WAITING);
      if (served < FULL_LOOK) {
        emptiedNanos = nowNanos;
        finishReading(nowNanos);
      } else {
        readWanted = true;
      }
      return served;
    }
    if (nextBeat == null || transfers > 0 || beat.isHurried(nowNanos)) {
      return serve(context);
    }
    long restNanos = emptiedNanos + LONGEST_REST_NANOS - nowNanos;
    if (restNanos <= 0) {
      int served = serve(WITHOUT_WAITING);
      emptiedNanos = served < FULL_LOOK ? nowNanos : emptiedNanos;
      return served;
    }
    // Set first, so that either this sees a new task, or its giver sees whom to wake.
    resting = Thread.currentThread();
    if (context.canBlock()) {
      LockSupport.parkNanos(Math.min(restNanos, context.delayNanos(nowNanos)));
    }
    resting = null;
    return 0;
  }

  @Override
  public void wakeup() {
    Thread thread = resting;
    ThreadLoop giver = ThreadLoop.current();
    if (thread == null) {
      sockets.wakeup();
    } else if (giver == null) {
      LockSupport.unpark(thread);
    } else if (!giver.equals(willWake.getAndSet(giver))) {
      // The giver's round may bring dozens of answers, and this would wake and rest for each.
      giver.execute(
          () -> {
            willWake.set(null);
            LockSupport.unpark(thread);
          });
    }
  }

  private int serve(IoHandlerContext context) {
    inSockets = true;
    try {
      return sockets.run(context);
    } finally {
      inSockets = false;
    }
  }

  private void planBeat() {
    if (nextBeat != null) {
      nextBeat.cancel(false);
    } else if (!readingForBeat) {
      startCounting(System.nanoTime());
    }
    long periodNanos = beat.periodNanos();
    if (periodNanos == 0) {
      nextBeat = null;
      beat.noteStopped();
      return;
    }
    long nowNanos = System.nanoTime();
    long waitNanos = periodNanos - Math.floorMod(nowNanos, periodNanos);
    nextBeat =
        loop.schedule(() -> beginReading(nowNanos + waitNanos), waitNanos, TimeUnit.NANOSECONDS);
    if (++beats % BEATS_PER_SAMPLE == 0) {
      var _ = loop.schedule(this::readOnce, waitNanos - periodNanos / 3, TimeUnit.NANOSECONDS);
    }
  }

  private void beginReading(long dueNanos) {
    if (readingForBeat) {
      finishReading(
          System.nanoTime()); // A flood must not keep its first requests waiting without end.
    }
    readingForBeat = true;
    beatNanos = dueNanos;
    nextBeat = null;
    planBeat();
  }

  /** Takes the time of the last look. */
  private void finishReading(long nowNanos) {
    if (!readingForBeat) {
      earlyReadNanos = nowNanos;
      earlyRequests = requests;
      return;
    }
    if (earlyRequests >= 0) {
      double lateShare = (double) (nowNanos - earlyReadNanos) / (nowNanos - readNanos);
      beat.noteSpread(requests, requests - earlyRequests, lateShare);
    }
    readingForBeat = false;
    startCounting(nowNanos);
    beat.noteRead(beatNanos);
  }

  private void startCounting(long nowNanos) {
    readNanos = nowNanos;
    requests = 0;
    earlyRequests = -1;
  }

  @Override
  public void initialize() {
    CURRENT.set(this);
    sockets.initialize();
  }

  @Override
  public void prepareToDestroy() {
    sockets.prepareToDestroy();
  }

  @Override
  public void destroy() {
    sockets.destroy();
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    return sockets.register(handle);
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> type) {
    return sockets.isCompatible(type);
  }
}
