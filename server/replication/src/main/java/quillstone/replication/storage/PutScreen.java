package quillstone.replication.storage;

import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.document.Head;
import quillstone.model.document.Key;
import quillstone.model.runtime.Loop;
import quillstone.model.store.ShardStore;

/**
 * Keeps the puts of taken-down ids out of the log. A put that began before the takedown can arrive
 * at any later time. It would lose in the index, but its text would be back on a disk that has been
 * erased. Owned by the replica's loop.
 *
 * <p>A look-up that finds no takedown holds until the next erasure begins, since that erasure trims
 * the log. So the one that a write's version round makes serves for its put too.
 *
 * <p>Nor does a put pass before this node has saved its fields. It only counts those, and if the
 * controllers lost them it could never be indexed, and would hold up the whole log.
 */
public final class PutScreen {
  /** Several bulks' worth. A put whose id has been forgotten is looked up again. */
  private static final int MAX_PASSED = 16_384;

  private final Loop loop;
  private final ShardStore store;

  /** The ids that version rounds have found not taken down since the last erasure began. */
  private final Set<Key> passed = new HashSet<>();

  private long erasures;

  public PutScreen(Loop loop, ShardStore store) {
    this.loop = loop;
    this.store = store;
  }

  /** Notes that an erasure is about to trim the log, which covers no put that is taken later. */
  public void erasureBegins() {
    erasures++;
    passed.clear();
  }

  /** Looks up ids that are about to be put. */
  public void readVersions(List<Key> keys, Consumer<List<Head>> then, Runnable onFailure) {
    long erasuresBefore = erasures;
    loop.when(
        store.heads(keys),
        heads -> {
          if (passed.size() > MAX_PASSED) {
            passed.clear();
          }
          for (Head head : heads) {
            if (erasures == erasuresBefore && !head.version().takenDown()) {
              passed.add(head.key());
            }
          }
          then.accept(heads);
        },
        _ -> onFailure.run());
  }

  /**
   * Gives the changes that may be logged, which must be taken at once. The takedowns that stand for
   * the others are under {@link Intake#ticketOfAllShown}.
   */
  public void screen(List<Change> changes, Consumer<List<Change>> then, Runnable onFailure) {
    var withAddedFields = new ArrayList<Change>();
    for (Change change : changes) {
      if (change.version().fields() > 0 && isPut(change)) {
        withAddedFields.add(change);
      }
    }
    CompletableFuture<Void> saved =
        withAddedFields.isEmpty() ? null : store.saveFieldsOf(withAddedFields);
    if (saved == null || saved.state() == Future.State.SUCCESS) {
      dropTakenDown(changes, then, onFailure);
    } else {
      loop.when(saved, _ -> dropTakenDown(changes, then, onFailure), _ -> onFailure.run());
    }
  }

  private void dropTakenDown(
      List<Change> changes, Consumer<List<Change>> then, Runnable onFailure) {
    var keys = new ArrayList<Key>();
    for (Change change : changes) {
      if (isPut(change) && !passed.remove(change.key())) {
        keys.add(change.key());
      }
    }
    if (keys.isEmpty()) {
      then.accept(changes);
      return;
    }
    long erasuresBefore = erasures;
    loop.when(
        store.heads(keys),
        heads -> {
          if (erasures == erasuresBefore) {
            then.accept(withoutTakenDown(changes, heads));
          } else {
            // These heads may be from before a takedown that the erasure covers.
            dropTakenDown(changes, then, onFailure);
          }
        },
        _ -> onFailure.run());
  }

  private static List<Change> withoutTakenDown(List<Change> changes, List<Head> heads) {
    Set<Key> takenDown =
        heads.stream().filter(head -> head.version().takenDown()).map(Head::key).collect(toSet());
    return takenDown.isEmpty()
        ? changes
        : changes.stream().filter(c -> !(isPut(c) && takenDown.contains(c.key()))).toList();
  }

  private static boolean isPut(Change change) {
    return change.action() == Action.PUT;
  }
}
