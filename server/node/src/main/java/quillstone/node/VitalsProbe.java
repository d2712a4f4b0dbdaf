package quillstone.node;

import java.io.IOException;
import java.nio.file.FileStore;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.control.status.Fitness;
import quillstone.control.status.Vitals;
import quillstone.model.cluster.NodeId;
import quillstone.model.runtime.Disk;
import quillstone.model.store.StoreSize;

/**
 * Keeps this node's {@link Vitals} and {@link Fitness} at hand, so that no heartbeat waits for the
 * disk. Thread-safe.
 */
final class VitalsProbe implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(VitalsProbe.class);
  private static final long PERIOD_SECONDS = 1;

  private final long process = new SecureRandom().nextLong(1, Long.MAX_VALUE);
  private final ScheduledExecutorService measurer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("vitals").daemon().factory());
  private final FileStore device;
  private final List<BooleanSupplier> conditions = new CopyOnWriteArrayList<>();
  private volatile long roomBytes = Vitals.UNKNOWN.roomBytes();
  private volatile long heldBytes;
  private volatile boolean diskFull;
  private volatile BooleanSupplier logStuck = () -> false;
  private volatile Supplier<List<NodeId>> silentPeers = List::of;

  VitalsProbe(FileStore device) {
    this.device = device;
  }

  /** The condition is asked on the control loop. */
  void requireForReadiness(BooleanSupplier condition) {
    conditions.add(condition);
  }

  /** Starts to measure a data node's disk. */
  void measure(Supplier<Map<Integer, StoreSize>> stores) {
    var _ =
        measurer.scheduleWithFixedDelay(
            () -> measureOnce(stores), 0, PERIOD_SECONDS, TimeUnit.SECONDS);
  }

  /** The condition is asked on the control loop. */
  void watchLog(BooleanSupplier isStuck) {
    logStuck = isStuck;
  }

  void watchPeers(Supplier<List<NodeId>> silent) {
    silentPeers = silent;
  }

  Fitness fitness(boolean diskFails) {
    return new Fitness(diskFails, silentPeers.get(), diskFull, logStuck.getAsBoolean());
  }

  Vitals sample() {
    boolean ready = conditions.stream().allMatch(BooleanSupplier::getAsBoolean);
    return new Vitals(process, ready, System.currentTimeMillis(), roomBytes, heldBytes);
  }

  @Override
  public void close() {
    measurer.shutdown();
  }

  /** Puts are refused at the reserve, so a move leaves as much again for them and for merges. */
  private void measureOnce(Supplier<Map<Integer, StoreSize>> stores) {
    try {
      Disk.Space space = Disk.Space.of(device);
      roomBytes = space.freeBytes() - 2 * space.reserveBytes();
      diskFull = space.freeBytes() < space.reserveBytes();
      heldBytes = stores.get().values().stream().mapToLong(StoreSize::bytes).sum();
    } catch (IOException | RuntimeException e) {
      LOG.debug("Keeping the last measure of the disk: {}", e.toString());
    }
  }
}
