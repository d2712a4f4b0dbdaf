package quillstone.replication.legacy;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.document.Head;
import quillstone.model.document.Key;
import quillstone.model.document.Version;
import quillstone.model.runtime.Loop;
import quillstone.model.store.ShardStore;
import quillstone.replication.Placement;
import quillstone.replication.ReplicationSettings;
import quillstone.replication.storage.Holdings;
import quillstone.replication.storage.Intake;
import quillstone.replication.storage.PutScreen;

/**
 * Reads what 6880e6d3 stored after an override: lets a {@linkplain Version#isProvisional
 * provisional} write {@linkplain Version#outlasts outlast} a version that was left out. Whichever
 * of the two arrives second, the provisional one is logged with the other's external number, and so
 * is the greater in the log, in the index and at every peer.
 *
 * <p>Only copying needs this. No such write is made any more, and a replica has every one that was
 * acknowledged before it serves again.
 *
 * <p>Changes that may be either of the two take turns by id, from their look-up until the index
 * shows them. Otherwise both could pass unseen by each other.
 */
public final class Renumbering {
  private final Loop loop;
  private final ShardStore store;
  private final Placement placement;
  private final Holdings holdings;
  private final Intake intake;
  private final PutScreen puts;
  private final ReplicationSettings settings;

  /** The end of the latest turn at each id, while that has not come. */
  private final Map<Key, CompletableFuture<Void>> turns = new HashMap<>();

  public Renumbering(
      Loop loop,
      ShardStore store,
      Placement placement,
      Holdings holdings,
      Intake intake,
      PutScreen puts,
      ReplicationSettings settings) {
    this.loop = loop;
    this.store = store;
    this.placement = placement;
    this.holdings = holdings;
    this.intake = intake;
    this.puts = puts;
    this.settings = settings;
  }

  /** Renumbers what it must, and then does as {@link PutScreen#screen}. */
  public void screen(
      ShardSet shards, List<Change> changes, Consumer<List<Change>> then, Runnable failed) {
    if (changes.stream().anyMatch(this::concerns)) {
      new Turn(shards, changes, then, failed).await();
    } else {
      puts.screen(changes, then, failed);
    }
  }

  /** Whether it may outlast a version, or be outlasted. */
  private boolean concerns(Change change) {
    Version version = change.version();
    if (version.takenDown() || version.epoch() != 0 || version.external() == 0) {
      return version.isProvisional();
    }
    // The upgrade began an epoch, so a group without one has nothing of that release.
    int index = placement.indexOf(change.key().shard());
    return index >= 0 && placement.groups().list().get(index).epoch() != 0;
  }

  private final class Turn {
    private final ShardSet shards;
    private final List<Change> changes;
    private final List<Key> keys;
    private final Consumer<List<Change>> then;
    private final Runnable failed;
    private final CompletableFuture<Void> ended = new CompletableFuture<>();

    Turn(ShardSet shards, List<Change> changes, Consumer<List<Change>> then, Runnable failed) {
      this.shards = shards;
      this.changes = changes;
      this.keys =
          changes.stream().filter(Renumbering.this::concerns).map(Change::key).distinct().toList();
      this.then = then;
      this.failed = failed;
    }

    void await() {
      CompletableFuture<?>[] earlier =
          keys.stream()
              .map(key -> turns.put(key, ended))
              .filter(Objects::nonNull)
              .toArray(CompletableFuture<?>[]::new);
      when(CompletableFuture.allOf(earlier), _ -> lookUp());
    }

    private void lookUp() {
      when(store.heads(keys), this::compare);
    }

    private void compare(List<Head> own) {
      var greatest = new HashMap<Key, Version>();
      own.forEach(head -> greatest.put(head.key(), head.version()));
      for (Change change : changes) {
        greatest.merge(change.key(), change.version(), (a, b) -> a.isAbove(b) ? a : b);
      }
      List<Key> outranked =
          own.stream()
              .filter(head -> head.version().outlasts(requireNonNull(greatest.get(head.key()))))
              .map(Head::key)
              .toList();
      if (outranked.isEmpty()) {
        puts.screen(renumbered(changes, greatest), this::finish, this::fail);
      } else {
        when(
            store.read(outranked, settings.batchBytes()),
            held -> puts.screen(renumbered(held, greatest), this::logAgain, this::fail));
      }
    }

    private static List<Change> renumbered(List<Change> some, Map<Key, Version> greatest) {
      return some.stream().map(c -> c.outlasting(requireNonNull(greatest.get(c.key())))).toList();
    }

    /** The read may have stopped short of the last id, so the look-up is repeated. */
    private void logAgain(List<Change> own) {
      if (holdings.held().containsAll(shards)) {
        intake.after(intake.take(shards, own, /* inBulk= */ false), this::lookUp);
      } else {
        fail();
      }
    }

    private void finish(List<Change> kept) {
      then.accept(kept);
      intake.after(intake.ticketOfAllTaken(), this::end);
    }

    private <T> void when(CompletableFuture<T> work, Consumer<T> next) {
      loop.when(work, next, _ -> fail());
    }

    private void fail() {
      end();
      failed.run();
    }

    private void end() {
      keys.forEach(key -> turns.remove(key, ended));
      ended.complete(null);
    }
  }
}
