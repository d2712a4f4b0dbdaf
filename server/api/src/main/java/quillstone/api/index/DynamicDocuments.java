package quillstone.api.index;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import quillstone.api.mapping.PutValidator;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.document.Condition;
import quillstone.model.document.Documents;
import quillstone.model.document.ForwardingDocuments;
import quillstone.model.document.Outcome;
import quillstone.model.document.PartialWrites;
import quillstone.model.document.Write;
import quillstone.model.document.WriteTerms;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.store.CollectionAccess;

/**
 * A collection's writes and reads, where the mapping first gains the fields that a put awaits. Such
 * a put is not written: its caller finds that the index has changed, and checks it again.
 *
 * <p>A field's name may be a document's text, and stays for good. So a put adds none if it would be
 * refused as its id now stands.
 */
public record DynamicDocuments(
    Documents documents, CollectionAccess access, CollectionEntry collection)
    implements ForwardingDocuments {
  private static final Outcome CHANGED =
      new Outcome.Refused(
          Outcome.Reason.INDEX_CHANGED, "the index is gaining fields: send it again");

  /** A call that waits as long as there is progress gives the controllers no more than this. */
  private static final long LONGEST_WAIT_NANOS = TimeUnit.SECONDS.toNanos(10);

  @Override
  public CompletableFuture<List<Outcome>> write(List<Write> writes, WriteTerms terms) {
    if (writes.stream().noneMatch(PutValidator::awaitsFields)) {
      return documents.write(writes, terms);
    }
    var refusals = new HashMap<Integer, Outcome>();
    CompletableFuture<Outcome> refusal =
        screen(writes, terms, refusals)
            .thenCompose(
                accepted ->
                    accepted.isEmpty() ? completedFuture(CHANGED) : addFields(accepted, terms));
    // The others need no controller, and there may be takedowns among them.
    return PartialWrites.writeDuringChange(
            documents, writes, terms, write -> !PutValidator.awaitsFields(write), refusal)
        .thenApply(
            outcomes ->
                IntStream.range(0, writes.size())
                    .mapToObj(i -> refusals.getOrDefault(i, outcomes.get(i)))
                    .toList());
  }

  /** Gives the puts whose fields are to be added, and notes by place the answers of the others. */
  private CompletableFuture<List<Write>> screen(
      List<Write> writes, WriteTerms terms, Map<Integer, Outcome> refusals) {
    List<String> ids =
        writes.stream().filter(PutValidator::awaitsFields).map(Write::id).distinct().toList();
    return documents
        .getWithoutSources(ids, Math.min(terms.timeoutNanos(), LONGEST_WAIT_NANOS))
        .thenApply(
            read -> {
              var standing = new HashMap<String, Outcome>();
              IntStream.range(0, ids.size()).forEach(i -> standing.put(ids.get(i), read.get(i)));
              var accepted = new ArrayList<Write>();
              var written = new HashSet<String>();
              var takenDown = new HashSet<String>();
              for (int place = 0; place < writes.size(); place++) {
                Write write = writes.get(place);
                boolean first = written.add(write.id());
                if (write.action() == Action.TAKEDOWN) {
                  takenDown.add(write.id());
                } else if (PutValidator.awaitsFields(write)) {
                  Outcome refusal = refusalOf(write, standing.get(write.id()), first);
                  if (refusal != null) {
                    refusals.put(place, refusal);
                  } else if (!takenDown.contains(write.id())) {
                    accepted.add(write);
                  }
                }
              }
              return accepted;
            });
  }

  /**
   * The answer that a put has earned already, if any.
   *
   * @param first whether no earlier write of its call could change what was read
   */
  private static @Nullable Outcome refusalOf(Write put, @Nullable Outcome read, boolean first) {
    if (!(read instanceof Outcome.Found(Change held))) {
      return Outcome.Refused.notYetRestored().equals(read) ? null : read;
    }
    if (held.version().takenDown()) {
      return Outcome.Refused.takenDown(put.id());
    }
    boolean isCopy = put.restored() || put.condition() instanceof Condition.Copies;
    return first && !isCopy ? put.conflictWith(held.head()) : null;
  }

  private CompletableFuture<Outcome> addFields(List<Write> puts, WriteTerms terms) {
    return access
        .remap(
            collection.id(),
            IndexChanges.whileAwaited(
                terms.requester(),
                mapping ->
                    PutValidator.extendedFor(
                        mapping, IndexChanges.latestAliases(access, collection), puts)),
            Math.min(terms.timeoutNanos(), LONGEST_WAIT_NANOS))
        .handle(
            (_, failure) ->
                failure == null || !access.catalog().isCurrent(collection)
                    ? CHANGED
                    : new Outcome.Refused(
                        reasonOf(failure),
                        "the document's new fields could not be added: " + failure.getMessage()));
  }

  /** The controllers reject new fields only if the nodes have no room for them. */
  private static Outcome.Reason reasonOf(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return cause instanceof IllegalArgumentException
        ? Outcome.Reason.DISK_FULL
        : Outcome.Reason.NO_MAJORITY;
  }
}
