package quillstone.index.upkeep;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.index.disk.IndexFolder;
import quillstone.index.disk.Manifest;
import quillstone.index.disk.Segment;
import quillstone.index.state.Ledger;
import quillstone.index.state.Opened;
import quillstone.index.state.Shard;
import quillstone.index.state.Snapshot;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.Archive;

/**
 * Makes the set of shards, and all that has been folded, durable. Its one thread owns its state.
 */
public final class Commits implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Commits.class);

  private static final Duration SWEEP_PAUSE = Duration.ofSeconds(5);

  private final Archive archive;
  private final Ledger ledger;
  private final IndexFolder folder;
  private final Workers thread = new Workers("index-commit", 1);

  /** The synced segments that the manifest on disk may name. Each is retained. */
  private final Set<Segment> durable = new HashSet<>();

  private volatile Consumer<ShardSet> onLoss = _ -> {};

  /** The ledger must hold what the manifest names, and nothing else. */
  public Commits(Archive archive, Ledger ledger, IndexFolder folder) {
    this.archive = archive;
    this.ledger = ledger;
    this.folder = folder;
    ledger.peek().shards().forEach(shard -> durable.addAll(shard.files()));
    durable.forEach(Segment::retain);
    thread.repeat(SWEEP_PAUSE, this::sweep);
  }

  public void onLoss(Consumer<ShardSet> listener) {
    onLoss = listener;
  }

  /** Edits the set of shards, in the order of the calls, and commits. */
  public CompletableFuture<Void> commitAfter(Workers.Chore edit) {
    return thread.run(
        () -> {
          edit.run();
          write();
        });
  }

  /** Durably holds the shard in place of whatever was held of it. */
  public CompletableFuture<Void> replace(Opened opened) {
    Shard shard = opened.shard();
    return thread.run(
        () -> {
          try {
            for (Segment segment : shard.files()) {
              sync(segment);
            }
          } catch (IOException e) {
            shard.files().forEach(Segment::retire);
            shard.files().forEach(Segment::release);
            throw e;
          }
          ledger.replace(opened);
          try {
            write();
          } catch (IOException e) {
            // It now shows versions that are in no log and that a crash may take back.
            ShardSet lost = ShardSet.of(shard.number());
            ledger.remove(lost);
            onLoss.accept(lost);
            throw e;
          }
        });
  }

  public CompletableFuture<Void> commit() {
    return commitAfter(() -> {});
  }

  /**
   * Stops holding the shard that has this damaged segment, and reports it. Any thread may call it.
   */
  void lose(Segment damaged, IOException cause) {
    int shard = damaged.shard();
    if (ledger.removeShardOf(damaged)) {
      LOG.error("Shard {} is damaged, and this node no longer holds it", shard, cause);
      thread.start(this::write);
      onLoss.accept(ShardSet.of(shard));
    }
  }

  @Override
  public void close() {
    thread.close();
  }

  /**
   * The sources of a merge stay on the disk until a commit, and an idle node is asked for none. A
   * fold that a commit has named need not be made again from the log after a crash.
   */
  private void sweep() throws IOException {
    if (durable.stream().anyMatch(Segment::isRetired)
        || !ledger.peek().shards().stream().allMatch(shard -> durable.containsAll(shard.files()))) {
      write();
    }
  }

  private void write() throws IOException {
    var named = new HashSet<Segment>();
    Map<Integer, List<Manifest.Entry>> shards = new LinkedHashMap<>();
    try (Snapshot snapshot = ledger.pin()) {
      for (Shard shard : snapshot.shards()) {
        syncOrLose(shard);
        named.addAll(shard.files());
        shards.put(
            shard.number(),
            shard.segments().stream()
                .map(masked -> masked.segment().entry(masked.settled()))
                .toList());
      }
    }
    new Manifest(archive, shards).write(folder);
    durable.stream().filter(segment -> !named.contains(segment)).forEach(Segment::release);
    durable.retainAll(named);
  }

  private void syncOrLose(Shard shard) throws IOException {
    for (Segment segment : shard.files()) {
      try {
        sync(segment);
      } catch (IOException e) {
        // After a failed fsync the kernel may have dropped the pages, and a second would not say
        // so.
        // A file that could not be opened is unharmed, and all replicas may lack handles at once.
        if (!(e instanceof FileSystemException) || e instanceof NoSuchFileException) {
          lose(segment, e);
        }
        throw e;
      }
    }
  }

  private void sync(Segment segment) throws IOException {
    if (!durable.contains(segment)) {
      folder.sync(List.of(segment.name()));
      segment.retain();
      durable.add(segment);
    }
  }
}
