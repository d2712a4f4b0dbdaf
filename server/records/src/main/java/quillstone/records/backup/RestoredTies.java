package quillstone.records.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import quillstone.model.document.Change;
import quillstone.model.document.Condition;
import quillstone.model.document.Documents;
import quillstone.model.document.ForwardingDocuments;
import quillstone.model.document.Outcome;
import quillstone.model.document.Version;
import quillstone.model.document.Write;
import quillstone.model.document.WriteTerms;

/**
 * Lets a backup's copy replace a client's write of the same external version, which came first only
 * because the restore had not got there. A plain write keeps its id's number, so the copy is that
 * very write or a later one.
 */
public record RestoredTies(Documents documents, LongSupplier nanos) implements ForwardingDocuments {
  @Override
  public CompletableFuture<List<Outcome>> write(List<Write> writes, WriteTerms terms) {
    for (Write write : writes) {
      if (write.restored()) {
        long startNanos = nanos.getAsLong();
        Supplier<WriteTerms> left =
            () ->
                terms.withTimeout(
                    Math.max(1, terms.nanosLeftAfter(nanos.getAsLong() - startNanos)));
        return documents
            .write(writes, terms)
            .thenCompose(outcomes -> winTies(writes, outcomes, left));
      }
    }
    return documents.write(writes, terms);
  }

  private CompletableFuture<List<Outcome>> winTies(
      List<Write> writes, List<Outcome> outcomes, Supplier<WriteTerms> left) {
    List<Integer> refused =
        IntStream.range(0, writes.size())
            .filter(
                place -> writes.get(place).restored() && writes.get(place).externalVersion() > 0)
            .filter(place -> isConflict(outcomes.get(place)))
            .boxed()
            .toList();
    if (refused.isEmpty()) {
      return completedFuture(outcomes);
    }
    List<String> ids = refused.stream().map(place -> writes.get(place).id()).toList();
    var all = new ArrayList<>(outcomes);
    var tied = new ArrayList<Integer>();
    return documents
        .getWithoutSources(ids, left.get().timeoutNanos())
        .thenCompose(
            reads -> {
              for (int i = 0; i < reads.size(); i++) {
                int place = refused.get(i);
                if (!(reads.get(i) instanceof Outcome.Found(Change read))) {
                  all.set(place, reads.get(i));
                } else if (isTied(writes.get(place), read)) {
                  tied.add(place);
                }
              }
              return tied.isEmpty() ? completedFuture(all) : replace(writes, tied, all, left.get());
            });
  }

  private CompletableFuture<List<Outcome>> replace(
      List<Write> writes, List<Integer> tied, List<Outcome> all, WriteTerms terms) {
    return documents
        .write(tied.stream().map(place -> atItsNumber(writes.get(place))).toList(), terms)
        .thenApply(
            again -> {
              IntStream.range(0, tied.size()).forEach(i -> all.set(tied.get(i), again.get(i)));
              return all;
            });
  }

  private static boolean isConflict(Outcome outcome) {
    return outcome instanceof Outcome.Refused refused
        && refused.reason() == Outcome.Reason.VERSION_CONFLICT;
  }

  /** A write with external_gte may follow an equal number. It has a plain stamp, and stands. */
  private static boolean isTied(Write copy, Change read) {
    Version version = read.version();
    return version.external() == copy.externalVersion()
        && version.hasBallot()
        && version.plainStamp().view() == 0;
  }

  private static Write atItsNumber(Write copy) {
    return new Write(copy.action(), copy.id(), copy.externalVersion(), copy.body())
        .withFields(copy.fields())
        .withRouting(copy.routing())
        .forAnyRouting(copy.anyRouting())
        .onCondition(new Condition.NotNewer());
  }
}
