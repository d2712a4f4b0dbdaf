package quillstone.node;

import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmThreadMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.analysis.AnalyzerSpec;
import quillstone.control.client.MemoryFile;
import quillstone.engine.IndexSettings;
import quillstone.index.io.BlockPool;
import quillstone.model.cluster.HealthProblem;
import quillstone.model.runtime.Disk;
import quillstone.model.runtime.DiskGate;
import quillstone.model.runtime.HeapAccount;
import quillstone.model.runtime.HeapShare;
import quillstone.model.runtime.Loop;
import quillstone.model.runtime.Network;
import quillstone.model.runtime.RedactedFailure;
import quillstone.model.store.ShardSearcher;
import quillstone.transport.disk.FileDisk;
import quillstone.transport.fault.Faults;
import quillstone.transport.fault.FaultyNetwork;
import quillstone.transport.fault.FaultySearcher;
import quillstone.transport.net.Address;
import quillstone.transport.net.LinkSecurity;
import quillstone.transport.net.NodeIdentity;
import quillstone.transport.net.TcpNetwork;
import quillstone.transport.thread.SocketThreads;
import quillstone.transport.thread.ThreadLoop;

/**
 * What the roles take from outside: threads, the network and the disk, with any faults beneath
 * them.
 */
final class Machine {
  /**
   * The terms of a node that runs inside another's process.
   *
   * @param cores it has the threads for so many
   * @param heapBytes it sizes its buffers as for a heap of so much
   * @param pool the memory for its segments
   * @param onFailure is told of what would otherwise stop the process
   */
  record Lodging(int cores, long heapBytes, BlockPool pool, Consumer<Throwable> onFailure) {}

  private static final Logger LOG = LoggerFactory.getLogger(Machine.class);

  /** A client's write has timed out by then. */
  private static final Duration LONGEST_WRITE = Duration.ofSeconds(2);

  /** A write that matters is tried again within 3 s, so a failure this old has been got over. */
  private static final Duration FAILURE_STANDS = Duration.ofSeconds(10);

  private final PrometheusMeterRegistry metrics =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final Faults faults = new Faults();
  private final HeapWatch heap = new HeapWatch(HeapAccount.OF_PROCESS);
  private final int cores;

  private final List<FileDisk> disks = new CopyOnWriteArrayList<>();
  private final Deque<AutoCloseable> parts = new ConcurrentLinkedDeque<>();
  private final @Nullable Lodging lodging;
  private final boolean warmsUp;
  private final DataFolder folder;
  private final TcpNetwork tcp;
  private final Network network;
  private volatile Runnable lastStep = () -> {};

  Machine(NodeConfig config, LinkSecurity security, @Nullable Lodging lodging) throws IOException {
    this.lodging = lodging;
    if (lodging == null) {
      HeapAccount.OF_PROCESS.divideAmong(Set.copyOf(config.self().roles()));
      AnalyzerSpec.keepSpareWithin(HeapShare.SPARE_ANALYZERS.bytes());
    }
    cores = lodging == null ? Runtime.getRuntime().availableProcessors() : lodging.cores;
    warmsUp = config.warmUp();
    folder = new DataFolder(config.data(), config.self().id());
    var sockets = new SocketThreads("sockets", Math.clamp(cores / 4, 1, 4));
    var identity =
        new NodeIdentity(
            config.self().id(),
            Address.parse(config.self().address()),
            MemoryFile.clusterIn(folder.membership()),
            config.controllers());
    tcp = new TcpNetwork(identity, security, sockets, metrics);
    network = new FaultyNetwork(tcp, faults);
    onClose(folder);
    onClose(sockets);
    if (lodging == null) {
      watchProcess();
    }
  }

  private void watchProcess() {
    heap.start(metrics);
    new JvmGcMetrics().bindTo(metrics);
    new JvmMemoryMetrics().bindTo(metrics);
    new JvmThreadMetrics().bindTo(metrics);
    new ProcessorMetrics().bindTo(metrics);
    new FileDescriptorMetrics().bindTo(metrics);
  }

  /** Stops at once. After a broken invariant, any further answer might be wrong. */
  static void crash(Throwable failure) {
    try {
      System.err.println(
          "The node is stopping after a failure in thread " + Thread.currentThread().getName());
      RedactedFailure.of(failure).printStackTrace(System.err);
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }

  int cores() {
    return cores;
  }

  long heapBytes() {
    return lodging == null ? HeapAccount.processBytes() : lodging.heapBytes;
  }

  /** Names what measures the mappings or the segments. A lodger's are too few to count. */
  void followHeap(HeapShare share, LongSupplier bytes) {
    if (lodging == null) {
      heap.follow(share, bytes);
    }
  }

  IndexSettings indexSettings() {
    var usual = IndexSettings.forMachine(cores, heapBytes());
    return lodging == null ? usual : usual.withPool(lodging.pool);
  }

  boolean ownsProcess() {
    return lodging == null;
  }

  PrometheusMeterRegistry metrics() {
    return metrics;
  }

  Faults faults() {
    return faults;
  }

  DataFolder folder() {
    return folder;
  }

  Network network() {
    return network;
  }

  Loop newLoop(String name) {
    var loop = new ThreadLoop(name, lodging == null ? Machine::crash : lodging.onFailure);
    onClose(loop);
    Lateness.watch(loop, name, metrics);
    return loop;
  }

  DiskGate diskGate() {
    return faults.diskGate();
  }

  Disk disk(Path path) throws IOException {
    var disk = new FileDisk(path, diskGate());
    disks.add(disk);
    onClose(disk);
    return disk;
  }

  /**
   * A node whose disk is stuck or failing still sends heartbeats, and its replicas seem started.
   */
  List<HealthProblem> diskProblems() {
    if (disks.stream().anyMatch(disk -> disk.isStuck(LONGEST_WRITE))) {
      return List.of(
          diskProblem("has not finished a write in " + LONGEST_WRITE.toSeconds() + " s"));
    }
    return disks.stream()
        .flatMap(disk -> disk.failureWithin(FAILURE_STANDS).stream())
        .limit(1)
        .map(failure -> diskProblem("fails writes (" + RedactedFailure.describe(failure) + ")"))
        .toList();
  }

  private HealthProblem diskProblem(String what) {
    return HealthProblem.yellow(
        "The disk of %s %s, so the node acknowledges none.".formatted(tcp.self(), what));
  }

  ShardSearcher withFaults(ShardSearcher searcher) {
    var faulty = new FaultySearcher(searcher, faults, warmsUp ? FaultySearcher.DRILLED_JOBS : 0);
    onClose(faulty);
    return faulty;
  }

  /** The network beneath any faults. */
  TcpNetwork tcp() {
    return tcp;
  }

  /** The step may block for a short while, in which the network still works. */
  void beforeDisconnecting(Runnable step) {
    lastStep = step;
  }

  void disconnect() {
    lastStep.run();
    tcp.close();
  }

  /** Names what has threads or open files. */
  void onClose(AutoCloseable part) {
    parts.push(part);
  }

  /**
   * Ends the node as a crash would, and leaves the process running. A node that has the process to
   * itself only needs to {@link #disconnect}.
   */
  void close() {
    tcp.close();
    for (AutoCloseable part = parts.poll(); part != null; part = parts.poll()) {
      try {
        part.close();
      } catch (Exception e) {
        LOG.warn("A part of the node did not close", e);
      }
    }
  }
}
