package quillstone.records.backup;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import quillstone.control.Controllers;
import quillstone.model.document.Change;
import quillstone.model.document.Documents;
import quillstone.model.document.ForwardingDocuments;
import quillstone.model.document.Outcome;
import quillstone.model.document.Version;
import quillstone.model.document.Write;
import quillstone.model.document.WriteTerms;

/** Calls no id absent that its collection's restore may yet bring. */
public record RestoringReads(
    Documents documents, Controllers controllers, int collection, LongSupplier nanos)
    implements ForwardingDocuments {
  @Override
  public CompletableFuture<List<Outcome>> write(List<Write> writes, WriteTerms terms) {
    return documents.write(writes, terms);
  }

  @Override
  public CompletableFuture<List<Outcome>> get(List<String> ids, long timeoutNanos) {
    return qualified(leftNanos -> documents.get(ids, leftNanos), timeoutNanos);
  }

  @Override
  public CompletableFuture<List<Outcome>> getWithoutSources(List<String> ids, long timeoutNanos) {
    return qualified(leftNanos -> documents.getWithoutSources(ids, leftNanos), timeoutNanos);
  }

  private CompletableFuture<List<Outcome>> qualified(
      LongFunction<CompletableFuture<List<Outcome>>> read, long timeoutNanos) {
    if (!controllers.state().restorationOf(collection).running()) {
      return read.apply(timeoutNanos);
    }
    long deadlineNanos = nanos.getAsLong() + timeoutNanos;
    return RestoreStage.of(collection, controllers, timeoutNanos)
        .thenCompose(
            stage ->
                read.apply(deadlineNanos - nanos.getAsLong())
                    .thenApply(
                        outcomes ->
                            outcomes.stream().map(each -> qualified(each, stage)).toList()));
  }

  private static Outcome qualified(Outcome outcome, RestoreStage atStart) {
    return atStart == RestoreStage.BEGUN
            && outcome instanceof Outcome.Found(Change read)
            && read.version().equals(Version.NONE)
        ? Outcome.Refused.notYetRestored()
        : outcome;
  }
}
