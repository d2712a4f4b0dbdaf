package quillstone.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.sun.management.OperatingSystemMXBean;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import quillstone.model.cluster.HealthProblem;

/**
 * Keeps health yellow while a node that has started under load is still far from its full speed. A
 * rolling restart waits for green, and would otherwise stop the warm nodes that carry this one's
 * share. Only real searches warm it, so it serves meanwhile. One thread notes, and any may ask.
 */
final class ColdStart {
  /** The JVM counts a compilation only when it ends, which can take seconds on a busy core. */
  private static final int WINDOW_SECONDS = 10;

  /** Without a load of searches it gets no warmer, and no one needs it to. */
  private static final int IDLE_SECONDS = 2;

  /**
   * Thrice what a node of one core needs. An overloaded one must not hold a restart up for ever.
   */
  private static final int MOST_SECONDS = 300;

  /**
   * The shares below are of so many cores at most. Askers avoid a cold node, so one of many cores
   * never fills them, however much the cluster will need it once the next node stops.
   */
  private static final int MOST_CORES = 2;

  /** Of its cores. With more to spare, it can take over from the next node as it is. */
  private static final double BUSY_SHARE = 0.6;

  /** Of its cores too. A compiler fills them by itself, however light the load is. */
  private static final double WORKING_SHARE = 0.25;

  /** Of the time. A compiler with a backlog is never without a method. */
  private static final double COMPILING_SHARE = 0.7;

  static final HealthProblem COLD =
      HealthProblem.yellow("it has just started, and is not at full speed yet: stop no other node");

  /**
   * A node's totals at one moment.
   *
   * @param workingNanos the processor time of all but the compilers and the collector
   */
  record Totals(
      long nanos, long processorNanos, long workingNanos, long compilingNanos, double searches) {}

  private final int cores;
  private final List<Totals> window = new ArrayList<>();

  /** Those that have ended still count. */
  private final Map<Long, Long> threadNanos = new HashMap<>();

  private int readySeconds;
  private boolean over;
  private volatile boolean cold;

  ColdStart(int cores) {
    this.cores = Math.min(cores, MOST_CORES);
  }

  /** It has a thread of its own until the node is warm. */
  static ColdStart watch(int cores, MeterRegistry meters, BooleanSupplier ready) {
    var start = new ColdStart(cores);
    Runnable watch =
        () -> {
          while (!start.over) {
            start.note(start.totalsOf(meters), ready.getAsBoolean());
            LockSupport.parkNanos(SECONDS.toNanos(1));
          }
        };
    Thread.ofPlatform().name("cold-start").daemon().start(watch);
    return start;
  }

  /** Call it once a second. */
  void note(Totals now, boolean ready) {
    window.add(now);
    Totals first = window.size() > WINDOW_SECONDS ? window.removeFirst() : window.getFirst();
    Totals recent = window.get(Math.max(0, window.size() - 1 - IDLE_SECONDS));
    double nanos = (double) (now.nanos - first.nanos);
    boolean loaded =
        now.searches > recent.searches
            && now.workingNanos - recent.workingNanos
                > WORKING_SHARE * cores * (now.nanos - recent.nanos);
    cold =
        !over
            && readySeconds < MOST_SECONDS
            && (readySeconds < IDLE_SECONDS || loaded)
            && now.processorNanos - first.processorNanos > BUSY_SHARE * cores * nanos
            && now.compilingNanos - first.compilingNanos > COMPILING_SHARE * nanos;
    readySeconds += ready ? 1 : 0;
    over |= ready && !cold;
  }

  List<HealthProblem> problems() {
    return cold ? List.of(COLD) : List.of();
  }

  private Totals totalsOf(MeterRegistry meters) {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    for (long thread : threads.getAllThreadIds()) {
      threadNanos.merge(thread, threads.getThreadCpuTime(thread), Math::max);
    }
    CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
    return new Totals(
        System.nanoTime(),
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime(),
        threadNanos.values().stream().mapToLong(Long::longValue).sum(),
        compiler == null ? 0 : MILLISECONDS.toNanos(compiler.getTotalCompilationTime()),
        searchCounters(meters).stream().mapToDouble(Counter::count).sum());
  }

  /** One of these rises with each search that the node takes part in, in whichever role. */
  static List<Counter> searchCounters(MeterRegistry meters) {
    return Stream.of("quillstone.search.shard.searches", "quillstone.search.shards.asked")
        .flatMap(name -> meters.find(name).counters().stream())
        .toList();
  }
}
