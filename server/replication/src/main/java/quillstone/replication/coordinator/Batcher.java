package quillstone.replication.coordinator;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import quillstone.control.shards.Group;
import quillstone.model.cluster.ShardSet;
import quillstone.model.runtime.Loop;
import quillstone.replication.Placement;
import quillstone.replication.ReplicationSettings;
import quillstone.replication.message.Scope;

/** Gathers the items that are ready for a step, and starts the step once for each group's. */
final class Batcher<T> {
  /** Items of one group, few enough for one message. */
  record Batch<T>(Group group, Scope scope, List<T> items) {}

  /**
   * A step of the protocol, and what it needs to know of its items.
   *
   * @param batchBytes a batch ends with the item that brings it to this size
   */
  record Step<T>(
      Function<T, Operation> operation,
      ToIntFunction<T> bytes,
      long batchBytes,
      Consumer<Batch<T>> start) {}

  private final Loop loop;
  private final Placement placement;
  private final ReplicationSettings settings;
  private final Step<T> step;
  private List<T> waiting = new ArrayList<>();

  Batcher(Loop loop, Placement placement, ReplicationSettings settings, Step<T> step) {
    this.loop = loop;
    this.placement = placement;
    this.settings = settings;
    this.step = step;
  }

  void add(T item) {
    waiting.add(item);
    if (waiting.size() == 1) {
      loop.execute(this::flush);
    }
  }

  private void flush() {
    var byGroup = new TreeMap<Integer, List<T>>();
    List<T> ready = waiting;
    waiting = new ArrayList<>();
    for (T item : ready) {
      Operation operation = step.operation.apply(item);
      operation.endIfOutdated(placement.catalog());
      if (!operation.isDone()) {
        int index = placement.indexOf(operation.key().shard());
        byGroup.computeIfAbsent(index, _ -> new ArrayList<>()).add(item);
      }
    }
    byGroup.forEach((index, items) -> start(placement.groups().list().get(index), items));
  }

  private void start(Group group, List<T> items) {
    for (int from = 0, to = 0; from < items.size(); from = to) {

      long bytes = 0;
      while (to < items.size() && to - from < settings.pageSize() && bytes < step.batchBytes) {
        T item = items.get(to++);
        bytes += step.bytes.applyAsInt(item);
      }
      List<T> batch = List.copyOf(items.subList(from, to));
      ShardSet shards = ShardSet.of(batch, item -> step.operation.apply(item).key().shard());
      step.start.accept(new Batch<>(group, new Scope(group.view(), shards), batch));
    }
  }
}
