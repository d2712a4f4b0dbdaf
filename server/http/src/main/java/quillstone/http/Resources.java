package quillstone.http;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import quillstone.model.runtime.Allowance;
import quillstone.model.runtime.HeapShare;
import quillstone.model.runtime.IdleThreads;
import quillstone.transport.thread.SocketBeat;
import quillstone.transport.thread.SocketThreads;

/** What a server's connections share. Thread-safe. */
final class Resources implements AutoCloseable {
  private static final int WORKERS_PER_LANE = 4;

  /** Requests whose handlers have begun, and whose answers are not yet ready to send. */
  final AtomicInteger running = new AtomicInteger();

  /** Requests refused before they reached a handler. */
  final Counter turnedAway;

  final ServerClock clock;
  final SocketBeat beat;
  final TreeBudget trees;
  final ReportBudget reports = new ReportBudget(Allowance.of(HeapShare.REPORTS));

  /** The room for the {@link ReadAhead} of all connections. */
  final Allowance readAheadRoom;

  /** The same for requests that are thrown away, of which about a 32nd stays in memory. */
  final Allowance discardRoom;

  /** For gzipped searches, whose timeouts must be known before they wait for a worker. */
  final ThreadPoolExecutor inflaters = pool("http-inflaters-");

  private final Map<EventLoop, PauseWatch> pauses = new ConcurrentHashMap<>();
  private final Map<Lane, UploadBudget> uploads = new EnumMap<>(Lane.class);
  private final Map<Lane, ThreadPoolExecutor> workers = new EnumMap<>(Lane.class);
  private final AnswerBudget searchAnswers;
  private final AnswerBudget otherAnswers;
  private final List<Future<?>> ticks = new ArrayList<>();

  Resources(long bytesInFlight, SocketThreads threads, MeterRegistry meters) {
    EventLoopGroup group = threads.group();
    beat = threads.beat();
    clock = new ServerClock(group.next().ticker());
    // Every loop from the start: a connection's first request may have waited through a pause.
    group.forEach(loop -> watchForPauses((EventLoop) loop));
    for (Lane lane : Lane.values()) {
      uploads.put(
          lane,
          new UploadBudget(
              lane, Allowance.of(HeapShare.UPLOADS, lane.roomBytes(bytesInFlight)), clock, meters));
      workers.put(lane, pool("http-" + lane.label().replace(' ', '-') + "-"));
    }
    searchAnswers = new AnswerBudget("search responses", bytesInFlight, clock, meters);
    otherAnswers = new AnswerBudget("responses", bytesInFlight, clock, meters);
    trees = new TreeBudget(bytesInFlight);
    readAheadRoom = Allowance.of(HeapShare.PIPELINES, bytesInFlight / 4);
    discardRoom = new Allowance(bytesInFlight * 2);
    turnedAway = meters.counter("quillstone.http.turned.away");
    meters.gauge("quillstone.http.running", running);
  }

  PauseWatch pausesOf(EventLoop loop) {
    return pauses.computeIfAbsent(loop, _ -> new PauseWatch(clock.nanos()));
  }

  private void watchForPauses(EventLoop loop) {
    PauseWatch watch = pausesOf(loop);
    ticks.add(
        loop.scheduleWithFixedDelay(
            () -> watch.tick(clock.nanos()), 0, PauseWatch.TICK_NANOS, TimeUnit.NANOSECONDS));
  }

  UploadBudget uploads(Lane lane) {
    return requireNonNull(uploads.get(lane));
  }

  ThreadPoolExecutor workers(Lane lane) {
    return requireNonNull(workers.get(lane));
  }

  AnswerBudget answers(Lane lane) {
    return lane == Lane.SEARCHES ? searchAnswers : otherAnswers;
  }

  @Override
  public void close() {
    ticks.forEach(tick -> tick.cancel(false));
    inflaters.shutdown();
    workers.values().forEach(ThreadPoolExecutor::shutdown);
  }

  /** Its queue is bounded by the connections and their pipeline depth. Idle threads end. */
  private static ThreadPoolExecutor pool(String name) {
    int threads = Math.min(WORKERS_PER_LANE, Runtime.getRuntime().availableProcessors());
    return IdleThreads.endIn(
        new ThreadPoolExecutor(
            threads,
            threads,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name(name, 0).daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy()));
  }
}
