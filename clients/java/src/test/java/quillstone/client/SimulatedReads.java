package quillstone.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.concurrent.MockTicker;
import io.netty.util.concurrent.Ticker;
import java.net.URI;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * One client thread's calls and router on simulated time. Searches arrive as a Poisson process and
 * take a log-normal time, of which the 99th percentile is 1.8 times the median.
 */
final class SimulatedReads {
  static final int SEARCHES = 100_000;

  private static final long MILLIS = 1_000_000;
  private static final long DEADLINE_NANOS = 250 * MILLIS;
  private static final long PAUSE_NANOS = 400 * MILLIS;
  private static final long HELD_NANOS = 55 * MILLIS;
  private static final long PAUSE_EVERY_NANOS = 2_000 * MILLIS;
  private static final Request SEARCH = Request.read("/_search");
  private static final Response ANSWER = new Response(200, new byte[0]);
  private static final Response REFUSAL = new Response(Call.TOO_MANY_REQUESTS, new byte[0]);

  private static final Response UNCOVERED = new Response(503, "{\"coverage\":{}}".getBytes(UTF_8));

  /** What befalls a coordinator for 400 ms in every 2 s. */
  enum Fault {
    NONE,
    PAUSE,
    /** A second one pauses up to 100 ms after the first, perhaps with its hedges. */
    TWO_PAUSES,
    ANSWERS_ONLY_PROBES,
    /** In place of that, its searches wait up to 55 ms for one data node, ten times a second. */
    HELD_UP
  }

  /** The attempts after each search's first, and the answers that took over 250 ms or were 429. */
  record Outcome(int repeats, int late, int refused) {}

  private final MockTicker clock = Ticker.newMockTicker();
  private final EmbeddedChannel timers = EmbeddedChannel.builder().ticker(clock).build();
  private final SplittableRandom random = new SplittableRandom(1);
  private final SplittableRandom arrivals = random.split();
  private final SplittableRandom faults = random.split();
  private final List<Coordinator> coordinators;
  private final Router router;
  private final double gapNanos;
  private final long medianNanos;
  private final Fault fault;
  private boolean keepsDeadline;
  private int started;
  private int attempts;
  private int answered;
  private int late;
  private int refused;

  private SimulatedReads(int count, int ratePerCoordinator, int medianMillis, Fault fault) {
    this.coordinators = Stream.generate(Coordinator::new).limit(count).toList();
    this.router = new Router(count, true, random.split());
    this.gapNanos = 1e9 / count / ratePerCoordinator;
    this.medianNanos = medianMillis * MILLIS;
    this.fault = fault;
  }

  static Outcome run(int coordinators, int ratePerCoordinator, int medianMillis, Fault fault) {
    return new SimulatedReads(coordinators, ratePerCoordinator, medianMillis, fault).run();
  }

  /** Twelve coordinators, of which so many refuse half of their searches at once. */
  static Outcome withFull(int coordinators) {
    var reads = new SimulatedReads(12, 65, 55, Fault.NONE);
    reads.coordinators.subList(0, coordinators).forEach(each -> each.full = true);
    return reads.run();
  }

  /** Ten coordinators, of which the first two take twice as long over this share of searches. */
  static Outcome withStarved(double share) {
    var reads = new SimulatedReads(10, 500, 70, Fault.NONE);
    reads.keepsDeadline = true;
    reads.coordinators.subList(0, 2).forEach(each -> each.starvedShare = share);
    return reads.run();
  }

  /**
   * Ten coordinators of a cluster near its limit, under pauses. They answer by the deadline, less
   * the time that a hedge has spent: with a refusal if far too little is left.
   */
  static Outcome nearTheLimit(int medianMillis) {
    var reads = new SimulatedReads(10, 125, medianMillis, Fault.PAUSE);
    reads.keepsDeadline = true;
    return reads.run();
  }

  private Outcome run() {
    search();
    if (fault != Fault.NONE) {
      after(PAUSE_EVERY_NANOS, this::pause);
    }
    while (answered < SEARCHES) {
      clock.advance(Math.max(0, timers.runScheduledPendingTasks()), NANOSECONDS);
    }
    return new Outcome(attempts - SEARCHES, late, refused);
  }

  private void search() {
    long startNanos = clock.nanoTime();
    var result = new CompletableFuture<Response>();
    var _ =
        result.whenComplete(
            (response, failure) -> {
              refused += failure == null && !response.ok() ? 1 : 0;
              answered++;
              late += failure != null || clock.nanoTime() - startNanos > DEADLINE_NANOS ? 1 : 0;
            });
    new Call(SEARCH, new BitSet(), result, router, null, coordinators, timers.eventLoop()).start();
    if (++started < SEARCHES) {
      after((long) (arrivals.nextExponential() * gapNanos), this::search);
    }
  }

  private void pause() {
    int first = faults.nextInt(coordinators.size());
    if (fault == Fault.HELD_UP) {
      coordinators.get(first).wakesNanos = clock.nanoTime() + HELD_NANOS;
      after(PAUSE_EVERY_NANOS / 20, this::pause);
      return;
    }
    coordinators.get(first).pause();
    if (fault == Fault.TWO_PAUSES) {
      Coordinator second = coordinators.get((first + 1) % coordinators.size());
      after(faults.nextLong(100 * MILLIS), second::pause);
    }
    after(PAUSE_EVERY_NANOS, this::pause);
  }

  private void after(long nanos, Runnable task) {
    var _ = timers.eventLoop().schedule(task, nanos, NANOSECONDS);
  }

  private final class Coordinator implements Transport {
    private long wakesNanos;
    private boolean full;
    private double starvedShare;

    void pause() {
      wakesNanos = clock.nanoTime() + PAUSE_NANOS;
    }

    @Override
    public void send(Exchange exchange) {
      if (exchange.request().equals(SEARCH)) {
        attempts++;
        if (full && random.nextBoolean()) {
          after(MILLIS, () -> exchange.answered(REFUSAL));
          return;
        }
        int slowness = starvedShare > 0 && random.nextDouble() < starvedShare ? 2 : 1;
        long nanos = (long) (slowness * medianNanos * Math.exp(0.25 * random.nextGaussian()));
        long leftNanos = DEADLINE_NANOS - exchange.elapsedNanos() - 5 * MILLIS;
        long cutoffNanos = (leftNanos < 25 * MILLIS ? DEADLINE_NANOS : leftNanos) * 4 / 5;
        if (!keepsDeadline || nanos <= cutoffNanos) {
          after(nanos, () -> answerOnceAwake(exchange, ANSWER));
        } else if (random.nextBoolean()) {
          after(10 * MILLIS, () -> answerOnceAwake(exchange, REFUSAL));
        } else {
          after(cutoffNanos, () -> answerOnceAwake(exchange, UNCOVERED));
        }
      } else if (fault == Fault.ANSWERS_ONLY_PROBES || fault == Fault.HELD_UP) {
        after(MILLIS, () -> exchange.answered(ANSWER));
      } else {
        after(MILLIS, () -> answerOnceAwake(exchange, ANSWER));
      }
    }

    private void answerOnceAwake(Exchange exchange, Response response) {
      after(wakesNanos - clock.nanoTime(), () -> exchange.answered(response));
    }

    @Override
    public URI address() {
      return URI.create("http://simulated");
    }

    @Override
    public void abandon(Exchange exchange, String reason) {
      exchange.failed(reason, true);
    }

    @Override
    public boolean withdraw(Exchange exchange) {
      return false;
    }
  }
}
