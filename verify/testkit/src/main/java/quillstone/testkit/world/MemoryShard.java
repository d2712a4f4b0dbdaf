package quillstone.testkit.world;

import java.util.ArrayDeque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import quillstone.model.document.Change;
import quillstone.model.search.HitOrder;

/** One replica's changes, and which of them a crash cannot take. */
final class MemoryShard {
  final NavigableMap<String, Change> current = new TreeMap<>(HitOrder::compareText);
  private final NavigableMap<String, Change> saved = new TreeMap<>(HitOrder::compareText);
  private final ArrayDeque<Change> unsaved = new ArrayDeque<>();
  private long applied;
  private @Nullable List<Change> contents;

  void apply(Change change) {
    if (keepGreatest(current, change)) {
      unsaved.addLast(change);
      applied++;
      contents = null;
    }
  }

  /** An immutable copy, which is the same object until the shard changes. */
  List<Change> contents() {
    if (contents == null) {
      contents = List.copyOf(current.values());
    }
    return contents;
  }

  /** Returns the action that saves what has been applied so far, and nothing later. */
  Runnable prepareCheckpoint() {
    long wanted = applied;
    return () -> {
      while (applied - unsaved.size() < wanted) {
        keepGreatest(saved, unsaved.removeFirst());
      }
    };
  }

  /** A copy with none, some or all of what was not saved. */
  MemoryShard afterCrash(RandomGenerator random) {
    double keptShare = Math.max(0, random.nextInt(-1, 3)) / 2.0;
    return keepingUnsaved(() -> random.nextDouble() < keptShare);
  }

  MemoryShard keepingUnsaved(BooleanSupplier keepsNext) {
    var survivor = new MemoryShard();
    survivor.saved.putAll(saved);
    for (Change change : unsaved) {
      if (keepsNext.getAsBoolean()) {
        keepGreatest(survivor.saved, change);
      }
    }
    survivor.current.putAll(survivor.saved);
    return survivor;
  }

  private static boolean keepGreatest(NavigableMap<String, Change> changes, Change change) {
    Change held = changes.get(change.key().id());
    boolean greater = held == null || change.version().isAbove(held.version());
    if (greater) {
      changes.put(change.key().id(), change);
    }
    return greater;
  }
}
