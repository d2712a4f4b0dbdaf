package quillstone.control;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static quillstone.control.Operator.PATIENCE_NANOS;

import java.util.concurrent.CompletableFuture;
import quillstone.control.state.ClusterState;
import quillstone.control.state.Command;
import quillstone.control.state.Restoration;
import quillstone.control.state.Restore;

/**
 * Keeps the controllers' account of one collection's restore, so that it cannot end before every
 * bundle is settled. Until then a restored write may be on one replica only, unseen by a client's
 * write of the same id, and would outrank that write on its return.
 *
 * <p>Any thread may call it, and each call is safe to repeat. One that cannot be met fails with an
 * {@link IllegalArgumentException}.
 */
public record RestoreProgress(ControlClient client, int collection) {
  /** As this node last heard of it. */
  public Restoration known() {
    return client.state().restorationOf(collection);
  }

  /**
   * Binds the collection to one backup for good, by a {@link Command.BeginRestore} or a {@link
   * Command.PlaceRestore}, and gives what is settled of it.
   */
  public CompletableFuture<Restore> begin(Command command) {
    return client
        .order(command, PATIENCE_NANOS)
        .thenApply(
            receipt ->
                requireNonNull(
                    Operator.accepted(receipt).state().restorationOf(collection).restore()));
  }

  /** Completes if this bundle may be written. */
  public CompletableFuture<Void> admit(String backup, int part, int bundle) {
    ClusterState known = client.state();
    return (isReady(known, backup, part, bundle)
            ? completedFuture(known)
            : client.read(PATIENCE_NANOS))
        .thenAccept(
            state -> {
              if (!isReady(state, backup, part, bundle)) {
                throw new IllegalArgumentException(
                    "this cluster is not restoring that backup, or lacks an earlier bundle of part "
                        + part);
              }
            });
  }

  /** Notes that every write of an admitted bundle is settled. */
  public CompletableFuture<Void> settle(int part, int bundle, boolean last) {
    return client
        .order(new Command.SettleBundle(part, bundle, last, collection), PATIENCE_NANOS)
        .thenAccept(Operator::accepted);
  }

  /** Lets the collection take every kind of write, and no more of a backup. */
  public CompletableFuture<Void> end() {
    // A restore that is complete stays so, which makes it safe to look first and order afterwards.
    return client
        .read(PATIENCE_NANOS)
        .thenCompose(
            state -> {
              Restore restore = state.restorationOf(collection).restore();
              if (state.restorationOf(collection).running()
                  && (restore == null || !restore.isComplete())) {
                throw new IllegalArgumentException(
                    "the restore is not finished, and ending it could lose later writes: run `quillstone restore` with --resume, or export its takedowns with `quillstone receipts` and discard this cluster");
              }
              return client.order(new Command.EndRestore(collection), PATIENCE_NANOS);
            })
        .thenAccept(Operator::accepted);
  }

  private boolean isReady(ClusterState state, String backup, int part, int bundle) {
    Restore restore = state.restorationOf(collection).restore();
    return state.restorationOf(collection).running()
        && restore != null
        && restore.backup().equals(backup)
        && restore.isReadyFor(part, bundle);
  }
}
