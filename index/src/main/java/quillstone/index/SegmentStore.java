package quillstone.index;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import quillstone.index.copy.Export;
import quillstone.index.copy.Import;
import quillstone.index.disk.Held;
import quillstone.index.disk.Row;
import quillstone.index.disk.Segments;
import quillstone.index.state.Ledger;
import quillstone.index.state.NotHeldException;
import quillstone.index.state.Opened;
import quillstone.index.state.Page;
import quillstone.index.state.Place;
import quillstone.index.state.Prepared;
import quillstone.index.state.Snapshot;
import quillstone.index.upkeep.Pace;
import quillstone.index.upkeep.Upkeep;
import quillstone.index.upkeep.Workers;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.document.Head;
import quillstone.model.document.Key;
import quillstone.model.schema.Archive;
import quillstone.model.store.ShardExport;
import quillstone.model.store.ShardImport;
import quillstone.model.store.ShardStore;
import quillstone.postings.analysis.DocumentAnalyzer;

/** The store's calls, moved off the caller's thread. Reads never queue behind waiting writes. */
final class SegmentStore implements ShardStore, AutoCloseable {
  /** A large batch is cut into pieces of about this size, which threads prepare side by side. */
  private static final int PIECE_BYTES = 64 << 10;

  private static final int PIECE_CHANGES = 64;

  /** Analysis can take 20 times a text's size in heap, so larger pieces go one at a time. */
  private static final int LARGE_PIECE_BYTES = 1 << 20;

  private static final int READ_THREADS = 2;

  private interface Reading<T> {
    T from(Snapshot snapshot) throws IOException;
  }

  private final Archive archive;
  private final Segments segments;
  private final DocumentAnalyzer analyzer;
  private final Ledger ledger;
  private final Upkeep upkeep;
  private final Pace pace;
  private final Workers writers;
  private final Workers fewWriters;
  private final Workers largeWriter = new Workers("index-apply-large", 1);
  private final Workers remover = new Workers("index-mask", 1);
  private final Workers readers = new Workers("index-read", READ_THREADS);

  private final Workers copier = new Workers("index-copy", 1);

  /** The log is replayed from its last checkpoint, and later commits may have most of that. */
  private volatile boolean replaying = true;

  SegmentStore(
      Archive archive,
      Segments segments,
      Ledger ledger,
      Upkeep upkeep,
      Pace pace,
      IndexSettings settings) {
    this.archive = archive;
    this.segments = segments;
    this.analyzer = new DocumentAnalyzer(archive.mapping());
    this.ledger = ledger;
    this.upkeep = upkeep;
    this.pace = pace;
    this.writers = new Workers("index-apply", settings.applyThreads());
    this.fewWriters = new Workers("index-apply-few", settings.threadsBesideSearches());
  }

  @Override
  public ShardSet shards() {
    return ledger.peek().held();
  }

  @Override
  public void onLoss(Consumer<ShardSet> listener) {
    upkeep.commits().onLoss(listener);
  }

  @Override
  public CompletableFuture<Void> create(ShardSet shards) {
    return upkeep
        .commits()
        .commitAfter(
            () -> {
              var empty = new ArrayList<Opened>();
              for (int shard : shards) {
                empty.add(Opened.of(shard, List.of(), archive.mapping()));
              }
              ledger.add(empty);
            });
  }

  @Override
  public CompletableFuture<Void> drop(ShardSet shards) {
    return upkeep.commits().commitAfter(() -> ledger.remove(shards));
  }

  @Override
  public CompletableFuture<Void> apply(List<Change> changes) {
    boolean onlyRemoves = changes.stream().allMatch(change -> change.action() != Action.PUT);
    Workers usual = pace.threadsOf(writers.threads()) < writers.threads() ? fewWriters : writers;
    var pieces = new ArrayList<CompletableFuture<Void>>();
    for (int from = 0, to = 0; from < changes.size(); from = to) {
      long bytes = 0;
      while (to < Math.min(changes.size(), from + PIECE_CHANGES) && bytes < PIECE_BYTES) {
        bytes += changes.get(to++).body().length;
      }
      Workers threads = onlyRemoves ? remover : bytes > LARGE_PIECE_BYTES ? largeWriter : usual;
      List<Change> piece = List.copyOf(changes.subList(from, to));
      pieces.add(
          watched(
              threads.run(() -> keep(unlessHeld(piece))),
              () -> ShardSet.of(piece, change -> change.key().shard())));
    }
    return CompletableFuture.allOf(pieces.toArray(CompletableFuture<?>[]::new));
  }

  @Override
  public CompletableFuture<List<Head>> heads(List<Key> keys) {
    return reading(
        () -> ShardSet.of(keys, Key::shard),
        snapshot -> {
          var heads = new ArrayList<Head>(keys.size());
          for (Key key : keys) {
            Place place = snapshot.locate(key);
            heads.add(place == null ? Head.absent(key) : head(key, place.held()));
          }
          return heads;
        });
  }

  @Override
  public CompletableFuture<List<Change>> read(List<Key> keys, long enoughBytes) {
    return reading(
        () -> ShardSet.of(keys, Key::shard),
        snapshot -> {
          var changes = new ArrayList<Change>();
          for (long bytes = 0; changes.size() < keys.size() && bytes < enoughBytes; ) {
            Key key = keys.get(changes.size());
            Place place = snapshot.locate(key);
            changes.add(place == null ? Change.absent(key) : change(key, place.held()));
            bytes += changes.getLast().body().length;
          }
          return changes;
        });
  }

  @Override
  public CompletableFuture<List<Head>> scan(int shard, String afterId, int limit) {
    return headsOf(shard, snapshot -> Page.ofAll(snapshot, shard, afterId, limit));
  }

  @Override
  public CompletableFuture<List<Head>> takedowns(int shard, String afterId, int limit) {
    return headsOf(shard, snapshot -> Page.ofTakedowns(snapshot, shard, afterId, limit, _ -> true));
  }

  @Override
  public CompletableFuture<List<Head>> openTakedowns(int shard, String afterId, int limit) {
    return headsOf(
        shard,
        snapshot -> Page.ofTakedowns(snapshot, shard, afterId, limit, v -> v.external() == 0));
  }

  @Override
  public CompletableFuture<Void> checkpoint() {
    return upkeep.checkpoint();
  }

  @Override
  public CompletableFuture<ShardExport> export(int shard) {
    return copier.call(
        () -> {
          try (Snapshot snapshot = ledger.pin()) {
            return new Export(archive, snapshot, shard, segments, copier);
          }
        });
  }

  @Override
  public ShardImport receive(int shard) {
    return new Import(archive, shard, segments, upkeep.commits(), copier);
  }

  @Override
  public CompletableFuture<ShardSet> erase(ShardSet shards, long spareNanos) {
    // An aborted import's files go on the copying thread.
    return copier.run(() -> {}).thenCompose(_ -> upkeep.erasures().erase(shards, spareNanos));
  }

  @Override
  public long erasureBytes() {
    return upkeep.erasures().neededBytes();
  }

  @Override
  public void close() {
    copier.close();
    writers.close();
    fewWriters.close();
    largeWriter.close();
    remover.close();
    readers.close();
  }

  /** Spares the analysis of changes that would not be kept, until a whole piece is new. */
  private List<Change> unlessHeld(List<Change> changes) throws IOException {
    if (!replaying) {
      return changes;
    }
    var unheld = new ArrayList<Change>();
    try (Snapshot snapshot = ledger.pin()) {
      for (Change change : changes) {
        Key key = change.key();
        Place place = snapshot.held().contains(key.shard()) ? snapshot.locate(key) : null;
        if (place == null || change.version().isAbove(place.held().row().version())) {
          unheld.add(change);
        }
      }
    }
    if (unheld.size() == changes.size()) {
      replaying = false;
    }
    return unheld;
  }

  private void keep(List<Change> changes) throws IOException, InterruptedException {
    var prepared = new ArrayList<Prepared>(changes.size());
    for (Change change : changes) {
      prepared.add(Prepared.of(change, archive.mapping(), analyzer));
    }
    if (!prepared.isEmpty()) {
      ledger.apply(prepared);
    }
  }

  private CompletableFuture<List<Head>> headsOf(int shard, Reading<List<Held>> page) {
    return reading(
        () -> ShardSet.of(shard),
        snapshot -> {
          var heads = new ArrayList<Head>();
          for (Held held : page.from(snapshot)) {
            heads.add(head(new Key(shard, held.id().utf8ToString()), held));
          }
          return heads;
        });
  }

  private <T> CompletableFuture<T> reading(Supplier<ShardSet> shards, Reading<T> reading) {
    return watched(
        readers.call(
            () -> {
              try (Snapshot snapshot = ledger.pin()) {
                return reading.from(snapshot);
              }
            }),
        shards);
  }

  /** A failure that has no plain cause may come from a damaged file. */
  private <T> CompletableFuture<T> watched(CompletableFuture<T> call, Supplier<ShardSet> shards) {
    return call.whenComplete(
        (_, failure) -> {
          if (failure != null && !(failure instanceof NotHeldException)) {
            upkeep.scrubber().suspect(shards.get());
          }
        });
  }

  private static Change change(Key key, Held held) throws IOException {
    return new Change(key, held.row().version(), held.body());
  }

  private static Head head(Key key, Held held) throws IOException {
    Row row = held.row();
    return new Head(key, row.version(), row.live());
  }
}
