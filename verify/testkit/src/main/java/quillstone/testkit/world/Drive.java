package quillstone.testkit.world;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Key;
import quillstone.model.runtime.Disk;
import quillstone.model.runtime.Loop;

/** All that a machine has stored, files and shards, and the ways in which that goes wrong. */
public final class Drive {
  /** What a drive would have held had the power failed at some earlier moment. */
  public static final class Snapshot {
    private final NavigableMap<String, SimFile> files = new TreeMap<>();
    private final NavigableMap<Integer, MemoryShard> shards = new TreeMap<>();
    private final Set<Key> texts = new LinkedHashSet<>();

    private Snapshot() {}
  }

  /** A change to the files. */
  interface Operation {
    void perform() throws IOException;
  }

  private record Pending(Operation operation, Loop caller, CompletableFuture<Void> done) {}

  final NavigableMap<String, SimFile> files = new TreeMap<>();
  final NavigableMap<Integer, MemoryShard> shards = new TreeMap<>();

  /** The ids of which the shards' files have some text. Only an erasure takes it away. */
  final Set<Key> texts = new LinkedHashSet<>();

  private final World world;
  private final NodeId node;

  /** The device's own thread, which goes on while the process is paused. */
  private final SimLoop device;

  private final RandomGenerator random;
  private ArrayDeque<Pending> queue = new ArrayDeque<>();
  private Consumer<ShardSet> lossListener = _ -> {};
  private Delay latency = Delay.between(50 * Delay.MICROS, 500 * Delay.MICROS);
  private long capacityBytes = 1L << 40;
  private long foreignBytes;
  private int syncsToFail;
  private int timesRestored;
  private int timesWiped;
  private boolean stalled;

  Drive(World world, NodeId node, SimLoop device) {
    this.world = world;
    this.node = node;
    this.device = device;
    this.random = device.random();
  }

  /** Of each operation on a file. It is 0.05 to 0.5 ms at first. */
  public void setLatency(Delay latency) {
    this.latency = latency;
  }

  /** While stalled, no write, sync or checkpoint finishes. Reads go on. */
  public void setStalled(boolean stalled) {
    if (this.stalled != stalled) {
      this.stalled = stalled;
      note(stalled ? "stalls" : "runs again");
      if (stalled) {
        device.hold();
      } else {
        device.release();
      }
    }
  }

  /** It is 1 TiB at first. Shards take none of it. */
  public void setCapacity(long bytes) {
    capacityBytes = bytes;
  }

  /** Lets another program take all but this much of the free room. */
  public void fillUp(long freeBytes) {
    note("fills up to its last " + freeBytes + " bytes");
    foreignBytes = Math.max(0, foreignBytes + space().freeBytes() - freeBytes);
  }

  /** Gives back what {@link #fillUp} took. */
  public void makeRoom() {
    note("has room again");
    foreignBytes = 0;
  }

  /** Makes so many of the next syncs fail, and lose some of the unsynced bytes. */
  public void failSyncs(int count) {
    syncsToFail = count;
  }

  /** Every file, named {@code folder/name}. */
  public List<Disk.FileInfo> files() {
    return files.entrySet().stream()
        .map(file -> new Disk.FileInfo(file.getKey(), file.getValue().length()))
        .toList();
  }

  /** Whether any version's text is in the files of a shard, held or dropped. */
  public boolean shardFilesHaveTextOf(Key key) {
    return texts.contains(key);
  }

  /** Whether the bytes are in one of the {@link #files}. */
  public boolean anyFileHas(byte[] bytes) {
    String sought = new String(bytes, ISO_8859_1);
    return files.values().stream()
        .anyMatch(file -> new String(file.read(0, file.length()), ISO_8859_1).contains(sought));
  }

  /** How often an old disk has been swapped in. */
  public int timesRestored() {
    return timesRestored;
  }

  /** How often any other disk has been swapped in. */
  public int timesWiped() {
    return timesWiped;
  }

  public void flipBit(String path, long bit) {
    SimFile file = files.get(path);
    if (file == null || bit >= (long) file.length() * Byte.SIZE) {
      throw new IllegalArgumentException(path + " has no bit " + bit);
    }
    note("flips a bit in byte " + bit / Byte.SIZE + " of " + file.length() + " in " + path);
    file.flipBit(bit);
  }

  /** What a power loss leaves of an append whose length reached the disk, and not its blocks. */
  public void appendZeros(String path, int count) {
    SimFile file = requireNonNull(files.get(path), path);
    file.append(new byte[count], count);
    file.sync();
  }

  /** The shard fails its checksums: it is no longer held, and a running store reports the loss. */
  public void corruptShard(int shard) {
    if (shards.remove(shard) != null) {
      note("corrupts shard " + shard);
      lossListener.accept(ShardSet.of(shard));
    }
  }

  /** The worst that a crash can do to the index. Call it just before one. */
  public void loseAllSinceCheckpoint() {
    shards.replaceAll((_, shard) -> shard.keepingUnsaved(() -> false));
  }

  /** Removes the files whose paths begin so. The machine must be down. */
  public void deleteFiles(String prefix) {
    files.keySet().removeIf(path -> path.startsWith(prefix));
  }

  /** Leaves only what the log has of these shards. */
  public void removeShardFiles(ShardSet removed) {
    shards.keySet().removeIf(removed::contains);
    texts.removeIf(key -> removed.contains(key.shard()));
  }

  public Snapshot snapshot() {
    note("is backed up");
    var snapshot = new Snapshot();
    files.forEach((path, file) -> snapshot.files.put(path, file.copy()));
    snapshot.files.values().removeIf(file -> !file.survivesPowerLoss(random));
    shards.forEach((number, shard) -> snapshot.shards.put(number, shard.afterCrash(random)));
    snapshot.texts.addAll(texts);
    return snapshot;
  }

  /** Swaps in an old disk. The machine must be down. */
  public void restore(Snapshot snapshot) {
    wipe();
    note("is restored from a backup");
    timesRestored++;
    texts.addAll(snapshot.texts);
    snapshot.files.forEach((path, file) -> files.put(path, file.copy()));
    snapshot.shards.forEach((number, shard) -> shards.put(number, shard.afterCrash(random)));
  }

  /** Swaps in an empty disk. The machine must be down. */
  public void wipe() {
    if (world.machine(node).isUp()) {
      throw new IllegalStateException("stop " + node + " before changing its disk");
    }
    note("is wiped");
    timesWiped++;
    files.clear();
    shards.clear();
    texts.clear();
  }

  Disk.Space space() {
    long used = foreignBytes;
    for (SimFile file : files.values()) {
      used += file.length();
    }
    return new Disk.Space(Math.max(0, capacityBytes - used), capacityBytes);
  }

  long drawLatency() {
    return latency.nanos(random);
  }

  void onLoss(Consumer<ShardSet> listener) {
    lossListener = listener;
  }

  void sync(SimFile file) throws IOException {
    if (syncsToFail > 0) {
      syncsToFail--;
      note("fails a sync");
      file.dropUnsynced(random);
      throw new IOException("Input/output error");
    }
    file.sync();
  }

  /** Performs the operation after all those before it, and completes on the caller's loop. */
  CompletableFuture<Void> submit(Loop caller, Operation operation) {
    var pending = new Pending(operation, caller, new CompletableFuture<>());
    queue.addLast(pending);
    if (queue.size() == 1) {
      serve(queue);
    }
    return pending.done();
  }

  /** Some of the operations under way still happen, and the shards fall back. */
  void processDied() {
    for (int left = random.nextInt(queue.size() + 1); left > 0; left--) {
      perform(queue.removeFirst());
    }
    queue.clear();
    queue = new ArrayDeque<>();
    lossListener = _ -> {};
    shards.replaceAll((_, shard) -> shard.afterCrash(random));
  }

  void losePower() {
    note("loses power");
    files.values().removeIf(file -> !file.survivesPowerLoss(random));
  }

  private void serve(ArrayDeque<Pending> ofOneProcess) {
    device.schedule(
        drawLatency(),
        () -> {
          if (!ofOneProcess.isEmpty()) {
            perform(ofOneProcess.removeFirst());
          }
          if (!ofOneProcess.isEmpty()) {
            serve(ofOneProcess);
          }
        });
  }

  private static void perform(Pending pending) {
    try {
      pending.operation().perform();
      pending.caller().execute(() -> pending.done().complete(null));
    } catch (IOException failure) {
      pending.caller().execute(() -> pending.done().completeExceptionally(failure));
    }
  }

  private void note(String what) {
    world.trace(() -> node + "'s drive " + what);
  }
}
