package quillstone.testkit.world;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.NodeId;
import quillstone.model.runtime.Loop;

/**
 * Simulated time, and the machines that live in it. Owned by the test's thread. Tasks take no time,
 * and one that throws ends the run with its exception.
 */
public final class World {
  private static final long AWAIT_LIMIT_NANOS = 120 * Delay.SECONDS;
  private static final long MAX_STEPS_IN_AN_INSTANT = 5_000_000;

  private final SplittableRandom random;
  private final Fabric fabric;
  private final Map<NodeId, Machine> machines = new LinkedHashMap<>();
  private final ArrayDeque<Event> ready = new ArrayDeque<>();
  private final PriorityQueue<Event> waiting = new PriorityQueue<>();
  private @Nullable Consumer<String> tracer;
  private long nowNanos;
  private long scheduled;
  private long steps;
  private long stepsWhenTimeMoved;
  private long fingerprint;

  public World(long seed) {
    random = new SplittableRandom(seed);
    fabric = new Fabric(this, random.split());
  }

  /** True time, from 0. No node can read it. */
  public long nanos() {
    return nowNanos;
  }

  /** Randomness for the test itself. */
  public SplittableRandom random() {
    return random;
  }

  public Fabric fabric() {
    return fabric;
  }

  /** The machine of this name. It is made, switched off, at first use. */
  public Machine machine(NodeId id) {
    return machines.computeIfAbsent(id, _ -> new Machine(this, id, random.split()));
  }

  public Machine machine(String name) {
    return machine(new NodeId(name));
  }

  /** Runs the task outside every node after the delay. */
  public Loop.Timer after(long delayNanos, Runnable task) {
    return schedule(delayNanos, new Event(null, task));
  }

  public void runFor(long nanos) {
    var _ = runUntil(() -> false, nanos);
  }

  /** Runs until the condition holds, and returns false if it still does not after the limit. */
  public boolean runUntil(BooleanSupplier condition, long limitNanos) {
    long endNanos = nowNanos + limitNanos;
    while (!condition.getAsBoolean()) {
      Event event = next(endNanos);
      if (event == null) {
        nowNanos = endNanos;
        return condition.getAsBoolean();
      }
      run(event);
    }
    return true;
  }

  /** Runs until the future is done, and fails if that takes two simulated minutes. */
  public <T> T await(CompletableFuture<T> future) {
    if (!runUntil(future::isDone, AWAIT_LIMIT_NANOS)) {
      throw new AssertionError("the future was not done after two simulated minutes");
    }
    return future.join();
  }

  /** Describes every message and fault from now on, one line each. It does not change the run. */
  public void traceTo(Consumer<String> lines) {
    tracer = lines;
  }

  /** Adds a line to the trace, if there is one. */
  public void trace(Supplier<String> line) {
    if (tracer != null) {
      tracer.accept(String.format(Locale.ROOT, "%10.3f ms  %s", nowNanos / 1e6, line.get()));
    }
  }

  /** How many tasks have run. */
  public long steps() {
    return steps;
  }

  /** A hash of when and where every task ran, for telling whether two runs were the same. */
  public long fingerprint() {
    return fingerprint;
  }

  void enqueue(Event event) {
    ready.addLast(event);
  }

  /** Puts events that a held loop had set aside back in front of all that came later. */
  void requeue(ArrayDeque<Event> parked) {
    while (!parked.isEmpty()) {
      ready.addFirst(parked.removeLast());
    }
  }

  Event schedule(long delayNanos, Event event) {
    event.dueNanos = nowNanos + Math.clamp(delayNanos, 0, Long.MAX_VALUE / 2);
    event.sequence = scheduled++;
    waiting.add(event);
    return event;
  }

  /** Brings forward the timers of loops whose clock has jumped. */
  void hasten(List<SimLoop> loops, long nanos) {
    var all = new ArrayList<>(waiting);
    waiting.clear();
    for (Event event : all) {
      if (loops.contains(event.loop)) {
        event.dueNanos -= nanos;
      }
      waiting.add(event);
    }
  }

  private @Nullable Event next(long endNanos) {
    if (!ready.isEmpty()) {
      return ready.removeFirst();
    }
    Event first = waiting.peek();
    if (first == null || first.dueNanos > endNanos) {
      return null;
    }
    if (first.dueNanos > nowNanos) {
      nowNanos = first.dueNanos;
      stepsWhenTimeMoved = steps;
    }
    return waiting.remove();
  }

  private void run(Event event) {
    Runnable task = event.task;
    SimLoop loop = event.loop;
    if (task == null || (loop != null && !loop.admits(event))) {
      return;
    }
    if (++steps - stepsWhenTimeMoved > MAX_STEPS_IN_AN_INSTANT) {
      throw new AssertionError("tasks keep spawning tasks while no time passes, last on " + loop);
    }
    fingerprint = (fingerprint * 31 + nowNanos) * 31 + (loop == null ? 0 : loop.identity());
    task.run();
  }
}
