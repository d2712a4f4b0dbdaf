package quillstone.records.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import quillstone.model.document.Action;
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
 *
 * <p>Under 0.6 a client could also take the id of a routed document that was yet to come. Neither
 * may then give way, so the call fails with an {@link IllegalArgumentException}.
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
            .filter(place -> mayNotYield(writes.get(place)))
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
                } else if (isAnothers(writes.get(place), read)) {
                  throw new IllegalArgumentException(
                      "[%s] has a routing in the backup, and a client has since written that id with another or none. Give up this restore, and run it again into a new index"
                          .formatted(read.key().id()));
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

  private static boolean mayNotYield(Write write) {
    return write.restored() && (write.externalVersion() > 0 || write.routing() != null);
  }

  private static boolean isAnothers(Write copy, Change read) {
    String routing = read.version().routing();
    return copy.action() == Action.PUT
        && copy.routing() != null
        && read.action() != Action.TAKEDOWN
        && (routing == null ? read.action() == Action.PUT : !routing.equals(copy.routing()));
  }

  private static boolean isConflict(Outcome outcome) {
    return outcome instanceof Outcome.Refused refused
        && refused.reason() == Outcome.Reason.VERSION_CONFLICT;
  }

  /** A write with external_gte may follow an equal number. It has a plain stamp, and stands. */
  private static boolean isTied(Write copy, Change read) {
    Version version = read.version();
    return copy.externalVersion() > 0
        && version.external() == copy.externalVersion()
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
