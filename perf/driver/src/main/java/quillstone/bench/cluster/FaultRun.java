package quillstone.bench.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import quillstone.client.Request;
import quillstone.client.Response;

/** Applies faults for the length of one step, from a thread of its own. */
public final class FaultRun implements AutoCloseable {
  // When the surge of {@link Fault#OVERLOAD} comes and goes.
  public static final int SURGE_FROM_SECOND = 3;
  public static final int SURGE_TO_SECOND = 33;

  private static final long RACK_MILLIS = 10_000;
  private static final long LAG_MILLIS = 30_000;

  private final Target target;
  private final Consumer<String> log;
  private final long startNanos;

  private final Pauser pauser = new Pauser();
  private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor();
  private final List<Future<?>> actions = new ArrayList<>();
  private final List<CompletableFuture<Response>> injections = new ArrayList<>();

  /** The node of each of those. */
  private final List<String> injected = new ArrayList<>();

  private List<String> excused = List.of();

  /** Schedules the faults of a step that starts at this time, and tells the log as each happens. */
  public FaultRun(
      Set<Fault> faults,
      Target target,
      long startNanos,
      Duration length,
      long seed,
      Consumer<String> log)
      throws IOException {
    this.target = target;
    this.log = log;
    this.startNanos = startNanos;

    long millis = length.toMillis();
    for (Fault fault : faults) {
      switch (fault) {
        case SLOW_SHARDS ->
            inject(
                IntStream.range(0, target.members().size()).boxed().toList(),
                "\"kind\":\"slow_shards\",\"share\":0.01,\"delay_ms\":1000",
                0,
                millis,
                "slow shards");
        case PAUSES -> pauseAtRandom(millis, new SplittableRandom(seed));
        case RACK -> pause(firstRack(), millis / 3, RACK_MILLIS, "rack stopped");
        case LAG -> inject(firstRack(), "\"kind\":\"lag\"", millis / 6, LAG_MILLIS, "rack lags");
        case STALLS_AND_CUTS -> stallAndCut(millis);
        case TWO_KILLED -> {
          List<String> victims = target.shardMap().victims();
          at(
              millis / 3,
              () -> {
                processesOf(named(victims)).forEach(ProcessHandle::destroyForcibly);
                log.accept(victims + " killed");
              });
        }
        case OVERLOAD, HUGE_QUERIES -> {} // The driver sends these.
      }
    }
  }

  /** Whether {@link Fault#LAG}'s wave of takedowns is on, this far into a step. */
  public static boolean inTakedownWave(long offsetNanos, Duration length) {
    long sinceMillis = TimeUnit.NANOSECONDS.toMillis(offsetNanos) - length.toMillis() / 6;
    return sinceMillis >= 0 && sinceMillis < LAG_MILLIS;
  }

  /** Ends every fault. Fails if one could not be applied, since the step then proves nothing. */
  @Override
  public void close() throws IOException {
    actions.forEach(action -> action.cancel(false));
    thread.close();
    pauser.close();
    if (!injections.isEmpty()) {
      excused = awaitNearlyAll(injections).stream().map(injected::get).distinct().toList();
      Request end = Request.write("DELETE", "/_faults", new byte[0]);
      var _ =
          awaitNearlyAll(
              IntStream.range(0, target.members().size())
                  .mapToObj(node -> target.sendTo(node, end))
                  .toList());
    }
    for (Future<?> action : actions) {
      if (action.state() == Future.State.FAILED) {
        throw new IOException("a fault failed: " + action.exceptionNow().getMessage());
      }
    }
  }

  /** Once it is closed, the nodes that it went on without. */
  public List<String> excused() {
    return excused;
  }

  /**
   * Among hundreds of machines one may well be down, which is no easier than any fault. So it goes
   * on without one call in a hundred, and returns the places of those that have not succeeded.
   */
  static List<Integer> awaitNearlyAll(List<CompletableFuture<Response>> calls) throws IOException {
    int spare = calls.size() / 100;
    var ended = new LinkedBlockingQueue<CompletableFuture<Response>>();
    calls.forEach(
        call -> {
          var _ = call.whenComplete((_, _) -> ended.add(call));
        });
    int left = calls.size();
    for (int failed = 0; left > spare || !ended.isEmpty(); ) {
      try {
        Target.ok(ended.take());
        left--;
      } catch (IOException e) {
        if (++failed > spare) {
          throw e;
        }
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException();
      }
    }
    return IntStream.range(0, calls.size())
        .filter(i -> calls.get(i).state() != Future.State.SUCCESS || !calls.get(i).join().ok())
        .boxed()
        .toList();
  }

  private List<Integer> firstRack() {
    List<LocalNodes.Node> nodes = target.members();
    return IntStream.range(0, nodes.size())
        .filter(i -> nodes.get(i).rack().equals(nodes.getFirst().rack()))
        .boxed()
        .toList();
  }

  private List<Integer> named(List<String> names) {
    List<String> all = target.members().stream().map(LocalNodes.Node::name).toList();
    return names.stream().map(all::indexOf).toList();
  }

  private List<ProcessHandle> processesOf(List<Integer> nodes) {
    return nodes.stream().flatMap(i -> target.members().get(i).process().stream()).toList();
  }

  private void stallAndCut(long millis) throws IOException {
    ShardMap map = target.shardMap();
    int each = Math.ceilDiv(map.nodes().size(), 100);
    List<Integer> nodes = named(map.strangers(2 * each));
    String everyone =
        target.members().stream().map(LocalNodes.Node::name).collect(joining("\",\"", "\"", "\""));
    String cut = "\"kind\":\"cut\",\"direction\":\"both\",\"peers\":[" + everyone + "]";
    String stall = "\"kind\":\"disk_stall\",\"reads\":true";
    inject(nodes.subList(0, each), stall, millis / 6, millis / 2, each + " disks stalled");
    inject(nodes.subList(each, 2 * each), cut, millis / 6, millis / 2, each + " nodes cut off");
  }

  private void pauseAtRandom(long millis, SplittableRandom random) {
    List<LocalNodes.Node> nodes = target.members();
    for (int node = 0; node < nodes.size(); node++) {
      for (RandomPauses.Pause pause : RandomPauses.within(millis, random)) {
        String what = nodes.get(node).name() + " stopped";
        pause(List.of(node), pause.atMillis(), pause.lengthMillis(), what);
      }
    }
  }

  private void pause(List<Integer> nodes, long atMillis, long lengthMillis, String what) {
    List<ProcessHandle> processes = processesOf(nodes);
    begin(atMillis, lengthMillis, what, () -> pauser.stop(processes));
    at(atMillis + lengthMillis, () -> pauser.wake(processes));
  }

  /** Does not wait for the nodes here: one may be stopped, and only this thread can wake it. */
  private void inject(
      List<Integer> nodes, String fields, long atMillis, long lengthMillis, String what) {
    byte[] body = ("{" + fields + ",\"ms\":" + lengthMillis + "}").getBytes(UTF_8);
    Request request = Request.write("POST", "/_faults", body);
    begin(
        atMillis,
        lengthMillis,
        what,
        () -> {
          for (int node : nodes) {
            injections.add(target.sendTo(node, request));
            injected.add(target.members().get(node).name());
          }
        });
  }

  private void begin(long atMillis, long lengthMillis, String what, Runnable action) {
    at(
        atMillis,
        () -> {
          action.run();
          log.accept(what + " for " + lengthMillis + " ms");
        });
  }

  private void at(long millis, Runnable action) {
    long delayNanos = startNanos + TimeUnit.MILLISECONDS.toNanos(millis) - System.nanoTime();
    actions.add(thread.schedule(action, delayNanos, TimeUnit.NANOSECONDS));
  }
}
