package quillstone.http.server;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SingleThreadEventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** What a server's connections share. Thread-safe. */
final class Resources implements AutoCloseable {
  final UploadBudget modestUploads;
  final UploadBudget largeUploads;
  final ByteBudget responseBytes;

  /** Requests whose handlers have begun, and whose answers are not yet ready to send. */
  final AtomicInteger running = new AtomicInteger();

  /** Requests refused before they reached a handler. */
  final Counter turnedAway;

  private final Map<SingleThreadEventLoop, PacedLoop> loops = new ConcurrentHashMap<>();
  private final ThreadPoolExecutor readers = pool("http-read-", 4);
  private final ThreadPoolExecutor writers = pool("http-write-", 4);
  private final ThreadPoolExecutor bulkWriters = pool("http-bulk-", 4);

  private final List<Future<?>> ticks = new ArrayList<>();

  Resources(long bytesInFlight, EventLoopGroup group, MeterRegistry meters) {
    // Every loop from the start: a connection's first request may have waited through a pause.
    group.forEach(loop -> watchForPauses((EventLoop) loop));
    modestUploads = new UploadBudget("modest requests", bytesInFlight / 4, meters);
    largeUploads = new UploadBudget("requests", bytesInFlight, meters);
    responseBytes = new ByteBudget("responses", bytesInFlight, meters);
    turnedAway = meters.counter("quillstone.http.turned.away");
    meters.gauge("quillstone.http.running", running);
  }

  PacedLoop paced(EventLoop loop) {
    return loops.computeIfAbsent((SingleThreadEventLoop) loop, PacedLoop::new);
  }

  private void watchForPauses(EventLoop loop) {
    PauseWatch pauses = paced(loop).pauses;
    ticks.add(
        loop.scheduleWithFixedDelay(
            () -> pauses.tick(System.nanoTime()), 0, PauseWatch.TICK_NANOS, TimeUnit.NANOSECONDS));
  }

  Executor workers(Route route, Upload upload) {
    if (route.isSafe()) {
      return readers;
    }
    return upload.isModest() ? writers : bulkWriters;
  }

  @Override
  public void close() {
    ticks.forEach(tick -> tick.cancel(false));
    readers.shutdown();
    writers.shutdown();
    bulkWriters.shutdown();
  }

  /** Its queue is bounded by the connections and their pipeline depth. Idle threads end. */
  private static ThreadPoolExecutor pool(String name, int mostThreads) {
    int threads = Math.min(mostThreads, Runtime.getRuntime().availableProcessors());
    var pool =
        new ThreadPoolExecutor(
            threads,
            threads,
            10,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name(name, 0).daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy());
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }
}
