package quillstone.node;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.sun.management.GarbageCollectionNotificationInfo;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import javax.management.Notification;
import javax.management.NotificationEmitter;
import javax.management.openmbean.CompositeData;
import quillstone.model.runtime.HeapAccount;
import quillstone.model.runtime.HeapShare;

/**
 * Tells a {@link HeapAccount} what nothing borrows for: what each full collection has left, and
 * every second what the mappings and the segments take. Thread-safe.
 */
final class HeapWatch {
  private final HeapAccount account;
  private final Map<HeapShare, LongSupplier> standing = new ConcurrentHashMap<>();
  private final Set<String> heapPools =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getType() == MemoryType.HEAP)
          .map(MemoryPoolMXBean::getName)
          .collect(Collectors.toSet());

  HeapWatch(HeapAccount account) {
    this.account = account;
  }

  /** It goes on for as long as the process. */
  void start(MeterRegistry meters) {
    for (var collector : ManagementFactory.getGarbageCollectorMXBeans()) {
      if (collector instanceof NotificationEmitter emitter) {
        emitter.addNotificationListener((news, _) -> collected(news), null, null);
      }
    }
    var _ =
        Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("heap-watch").daemon().factory())
            .scheduleWithFixedDelay(this::tick, 1, 1, SECONDS);
    meters.gauge("quillstone.heap.crowded", account, it -> it.isCrowded() ? 1 : 0);
    meters.gauge("quillstone.heap.reserve.free.bytes", account, HeapAccount::freeBytes);
    for (HeapShare share : HeapShare.values()) {
      if (account.plan().mayBorrow(share)) {
        Gauge.builder("quillstone.heap.borrowed.bytes", account, it -> it.lentTo(share))
            .tag("by", share.name().toLowerCase(Locale.ROOT))
            .register(meters);
      }
    }
  }

  /** The measure runs on the watch's own thread. */
  void follow(HeapShare share, LongSupplier bytes) {
    standing.put(share, bytes);
    account.noteStanding(share, bytes.getAsLong());
  }

  private void tick() {
    try {
      account.tick();
      standing.forEach((share, bytes) -> account.noteStanding(share, bytes.getAsLong()));
    } catch (RuntimeException | Error e) {
      // The executor would only stop ticking, and large requests might be held back for good.
      Machine.crash(e);
    }
  }

  private void collected(Notification news) {
    if (!news.getType().equals(GarbageCollectionNotificationInfo.GARBAGE_COLLECTION_NOTIFICATION)) {
      return;
    }
    var collection = GarbageCollectionNotificationInfo.from((CompositeData) news.getUserData());
    if (collection.getGcAction().equals("end of major GC")) {
      account.noteAlive(
          collection.getGcInfo().getMemoryUsageAfterGc().entrySet().stream()
              .filter(pool -> heapPools.contains(pool.getKey()))
              .mapToLong(pool -> pool.getValue().getUsed())
              .sum());
    }
  }
}
