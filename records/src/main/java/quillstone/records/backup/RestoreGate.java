package quillstone.records.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import quillstone.control.Controllers;
import quillstone.control.state.ClusterState;
import quillstone.model.document.Documents;
import quillstone.model.document.Outcome;
import quillstone.model.document.Write;
import quillstone.model.document.WriteTerms;

/**
 * Refuses plain writes until the cluster's restore has ended. One that found its id absent would
 * rank below the backup's copy, if that has an external version and is stored a moment later.
 *
 * <p>A cluster is restoring from its creation and never again, so no plain write is under way when
 * a restore starts, and a coordinator's old news can only keep the gate shut.
 */
public record RestoreGate(Documents documents, Controllers controllers) implements Documents {
  private static final Outcome REFUSED =
      new Outcome.Refused(
          Outcome.Reason.RESTORING,
          "the cluster was created with --restoring, and takes a put or delete without a version only once `quillstone restore` has ended");

  @Override
  public CompletableFuture<List<Outcome>> write(List<Write> writes, WriteTerms terms) {
    if (!controllers.state().restoring() || writes.stream().noneMatch(Write::isPlain)) {
      return documents.write(writes, terms);
    }
    // The restore may just have ended, through another coordinator.
    long halfNanos = terms.timeoutNanos() / 2;
    WriteTerms rest = terms.patient() ? terms : terms.withTimeout(halfNanos);
    return controllers
        .read(halfNanos)
        .thenApply(ClusterState::restoring)
        .exceptionally(_ -> true)
        .thenCompose(shut -> shut ? writeOthers(writes, rest) : documents.write(writes, rest));
  }

  @Override
  public CompletableFuture<List<Outcome>> get(List<String> ids, long timeoutNanos) {
    return documents.get(ids, timeoutNanos);
  }

  private CompletableFuture<List<Outcome>> writeOthers(List<Write> writes, WriteTerms terms) {
    List<Write> others = writes.stream().filter(write -> !write.isPlain()).toList();
    CompletableFuture<List<Outcome>> written =
        others.isEmpty() ? completedFuture(List.of()) : documents.write(others, terms);
    return written.thenApply(
        outcomes -> {
          Iterator<Outcome> next = outcomes.iterator();
          return writes.stream().map(write -> write.isPlain() ? REFUSED : next.next()).toList();
        });
  }
}
