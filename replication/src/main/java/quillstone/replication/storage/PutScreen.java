package quillstone.replication.storage;

import static java.util.stream.Collectors.toSet;

import java.util.List;
import java.util.Set;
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
 */
public final class PutScreen {
  private final Loop loop;
  private final ShardStore store;
  private long erasures;

  public PutScreen(Loop loop, ShardStore store) {
    this.loop = loop;
    this.store = store;
  }

  /** Notes that an erasure is about to trim the log, which covers no put that is taken later. */
  public void erasureBegins() {
    erasures++;
  }

  /**
   * Gives the changes that may be logged, which must be taken at once. The takedowns that stand for
   * the others are under {@link Intake#ticketOfAllShown}.
   */
  public void screen(List<Change> changes, Consumer<List<Change>> then, Runnable onFailure) {
    List<Key> keys = changes.stream().filter(PutScreen::isPut).map(Change::key).toList();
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
            screen(changes, then, onFailure);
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
