package quillstone.node;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.sun.management.GarbageCollectionNotificationInfo;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import javax.management.Notification;
import javax.management.NotificationEmitter;
import javax.management.openmbean.CompositeData;
import quillstone.model.runtime.HeapAccount;

/** Tells a {@link HeapAccount} what each full collection has left. */
record HeapWatch(HeapAccount account, Set<String> heapPools) {
  static void start(HeapAccount account) {
    var watch =
        new HeapWatch(
            account,
            ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getType() == MemoryType.HEAP)
                .map(MemoryPoolMXBean::getName)
                .collect(Collectors.toSet()));
    for (var collector : ManagementFactory.getGarbageCollectorMXBeans()) {
      if (collector instanceof NotificationEmitter emitter) {
        emitter.addNotificationListener((news, _) -> watch.collected(news), null, null);
      }
    }
  }

  private void collected(Notification news) {
    if (!news.getType().equals(GarbageCollectionNotificationInfo.GARBAGE_COLLECTION_NOTIFICATION)) {
      return;
    }
    var collection = GarbageCollectionNotificationInfo.from((CompositeData) news.getUserData());
    if (collection.getGcAction().equals("end of major GC")) {
      long aliveBytes =
          collection.getGcInfo().getMemoryUsageAfterGc().entrySet().stream()
              .filter(pool -> heapPools.contains(pool.getKey()))
              .mapToLong(pool -> pool.getValue().getUsed())
              .sum();
      account.noteAlive(aliveBytes, System.nanoTime());
      CompletableFuture.delayedExecutor(HeapAccount.CROWDED_NANOS, NANOSECONDS, Runnable::run)
          .execute(() -> account.expire(System.nanoTime()));
    }
  }
}
