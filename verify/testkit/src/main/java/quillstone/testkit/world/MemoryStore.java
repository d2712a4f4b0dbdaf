package quillstone.testkit.world;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.document.Head;
import quillstone.model.document.Key;
import quillstone.model.runtime.Disk;
import quillstone.model.store.ShardExport;
import quillstone.model.store.ShardImport;
import quillstone.model.store.ShardStore;

/**
 * One process's view of the shards on a drive. A call takes effect at a random moment before its
 * future completes, so calls that overlap take effect in any order.
 */
public final class MemoryStore implements ShardStore {
  private final Drive drive;
  private final SimLoop background;
  private CompletableFuture<Void> fieldsSaved = CompletableFuture.completedFuture(null);
  private Delay latency = Delay.between(10 * Delay.MICROS, 200 * Delay.MICROS);
  private Delay checkpointLatency = Delay.between(Delay.MILLIS, 20 * Delay.MILLIS);
  private long erasureBytes;
  private double memoryFill;
  private long changesInBulk;
  private CompletableFuture<Void> roomForPuts = CompletableFuture.completedFuture(null);
  private Consumer<Change> watcher = _ -> {};

  MemoryStore(Drive drive, SimLoop background) {
    this.drive = drive;
    this.background = background;
  }

  /** Drawn once before a call takes effect and once after. It is 0.01 to 0.2 ms at first. */
  public void setLatency(Delay latency) {
    this.latency = latency;
  }

  /** What {@link #saveFieldsOf} gives from now on. */
  public void setFieldsSaved(CompletableFuture<Void> saved) {
    fieldsSaved = saved;
  }

  @Override
  public CompletableFuture<Void> saveFieldsOf(List<Change> changes) {
    return fieldsSaved;
  }

  /** It is 1 to 20 ms at first. */
  public void setCheckpointLatency(Delay latency) {
    checkpointLatency = latency;
  }

  public void setMemoryFill(double fill) {
    memoryFill = fill;
  }

  @Override
  public double memoryFill() {
    return memoryFill;
  }

  /** It is 0 at first. */
  public void setErasureBytes(long bytes) {
    erasureBytes = bytes;
  }

  /** While this is on, a call with a put waits, as in a store that has no room. */
  public void holdPuts(boolean held) {
    if (!held) {
      roomForPuts.complete(null);
    } else if (roomForPuts.isDone()) {
      roomForPuts = new CompletableFuture<>();
    }
  }

  /** Shows the watcher each change as it is applied, whether or not it is the greatest. */
  public void watch(Consumer<Change> watcher) {
    this.watcher = watcher;
  }

  /** How many changes it was told are part of a load or a copy. */
  public long changesInBulk() {
    return changesInBulk;
  }

  public boolean holds(int shard) {
    return drive.shards.containsKey(shard);
  }

  /** What the shard holds at this instant, deletion records included, in order of id. */
  public List<Change> contents(int shard) {
    return held(shard).contents();
  }

  /** The state of the key at this instant. */
  public Change peek(Key key) {
    Change change = held(key.shard()).current.get(key.id());
    return change == null ? Change.absent(key) : change;
  }

  /** Applies the change at once, creating its shard if need be. For setting up a test. */
  public void preload(Change change) {
    drive.shards.computeIfAbsent(change.key().shard(), _ -> new MemoryShard()).apply(change);
  }

  /** Holds the shards at once. For setting up a test. */
  public void preload(ShardSet shards) {
    shards.forEach(shard -> drive.shards.computeIfAbsent(shard, _ -> new MemoryShard()));
  }

  @Override
  public ShardSet shards() {
    return ShardSet.of(drive.shards.keySet().stream().mapToInt(Integer::intValue).toArray());
  }

  @Override
  public ShardSet traces() {
    return shards().union(ShardSet.of(textsOf(ShardSet.ALL), Key::shard));
  }

  @Override
  public void onLoss(Consumer<ShardSet> listener) {
    drive.onLoss(lost -> background.schedule(drawLatency(), () -> listener.accept(lost)));
  }

  @Override
  public CompletableFuture<Void> create(ShardSet shards) {
    return durably(drawLatency(), () -> preload(shards));
  }

  @Override
  public CompletableFuture<Void> drop(ShardSet shards) {
    return durably(drawLatency(), () -> shards.forEach(drive.shards::remove));
  }

  @Override
  public CompletableFuture<Void> applyInBulk(List<Change> changes) {
    changesInBulk += changes.size();
    return apply(changes);
  }

  @Override
  public CompletableFuture<Void> apply(List<Change> changes) {
    if (!roomForPuts.isDone() && changes.stream().anyMatch(c -> c.action() == Action.PUT)) {
      return roomForPuts.thenCompose(_ -> apply(changes));
    }
    return later(
            () -> {
              changes.forEach(this::keep);
              changes.forEach(watcher);
              return changes;
            })
        .thenAccept(_ -> {});
  }

  @Override
  public CompletableFuture<List<Head>> heads(List<Key> keys) {
    return later(() -> keys.stream().map(key -> peek(key).head()).toList());
  }

  @Override
  public CompletableFuture<List<Change>> read(List<Key> keys, long enoughBytes) {
    return later(
        () -> {
          var changes = new ArrayList<Change>();
          for (long bytes = 0; changes.size() < keys.size() && bytes < enoughBytes; ) {
            changes.add(peek(keys.get(changes.size())));
            bytes += changes.getLast().body().length;
          }
          return changes;
        });
  }

  @Override
  public CompletableFuture<List<Head>> scan(int shard, String afterId, int limit) {
    return scan(shard, afterId, limit, _ -> true);
  }

  @Override
  public CompletableFuture<List<Head>> takedowns(int shard, String afterId, int limit) {
    return scan(shard, afterId, limit, change -> change.version().takenDown());
  }

  @Override
  public CompletableFuture<List<Head>> openTakedowns(int shard, String afterId, int limit) {
    return scan(shard, afterId, limit, c -> c.version().hasOpenReceipt());
  }

  @Override
  public CompletableFuture<Void> checkpoint() {
    List<Runnable> saves =
        drive.shards.values().stream().map(MemoryShard::prepareCheckpoint).toList();
    return durably(
        checkpointLatency.nanos(background.random()), () -> saves.forEach(Runnable::run));
  }

  @Override
  public CompletableFuture<ShardExport> export(ShardSet shards, ShardExport.Limits limits) {
    return later(() -> MemoryCopy.export(this, shards, limits.pieceBytes(), this::textsOf));
  }

  @Override
  public ShardImport receive(ShardSet shards) {
    return MemoryCopy.receive(this, shards, operation -> durably(drawLatency(), operation));
  }

  @Override
  public CompletableFuture<ShardSet> erase(ShardSet shards, long spareNanos) {
    List<Key> dead =
        textsOf(shards).stream()
            .filter(key -> !holds(key.shard()) || peek(key).version().takenDown())
            .toList();
    // It takes room to rewrite a shard, and none to remove a dropped one.
    Disk.Space space = drive.space();
    boolean roomy = space.freeBytes() >= space.floorBytes();
    ShardSet left = roomy ? ShardSet.EMPTY : ShardSet.of(dead, Key::shard).filter(this::holds);
    return checkpoint()
        .thenApply(
            _ -> {
              dead.stream().filter(key -> !left.contains(key.shard())).forEach(drive.texts::remove);
              return left;
            });
  }

  @Override
  public long erasureBytes() {
    return erasureBytes;
  }

  /** Durably holds exactly these changes of the shard, in files with the text of these ids. */
  void replace(int number, List<Change> changes, List<Key> texts) {
    drive.texts.addAll(texts);
    var shard = new MemoryShard();
    changes.forEach(shard::apply);
    shard.prepareCheckpoint().run();
    drive.shards.put(number, shard);
  }

  private CompletableFuture<List<Head>> scan(
      int shard, String afterId, int limit, Predicate<Change> wanted) {
    return later(
        () ->
            held(shard).current.tailMap(afterId, false).values().stream()
                .filter(wanted)
                .limit(limit)
                .map(Change::head)
                .toList());
  }

  private void keep(Change change) {
    if (change.action() == Action.PUT && change.version().isAbove(peek(change.key()).version())) {
      drive.texts.add(change.key());
    }
    held(change.key().shard()).apply(change);
  }

  private List<Key> textsOf(ShardSet shards) {
    return drive.texts.stream().filter(key -> shards.contains(key.shard())).toList();
  }

  private MemoryShard held(int number) {
    MemoryShard shard = drive.shards.get(number);
    if (shard == null) {
      throw new IllegalStateException("shard " + number + " is not held");
    }
    return shard;
  }

  private CompletableFuture<Void> durably(long delayNanos, Drive.Operation operation) {
    return background
        .later(() -> delayNanos, () -> operation)
        .thenCompose(due -> drive.submit(background, due));
  }

  <T> CompletableFuture<T> later(Callable<T> work) {
    return background.later(this::drawLatency, work);
  }

  private long drawLatency() {
    return latency.nanos(background.random());
  }
}
