package quillstone.api.index;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import quillstone.api.mapping.PutValidator;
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
    List<Write> awaiting = writes.stream().filter(PutValidator::awaitsFields).toList();
    CompletableFuture<Outcome> refusal =
        access
            .remap(
                collection.id(),
                IndexChanges.whileAwaited(
                    terms.requester(),
                    mapping ->
                        PutValidator.extendedFor(
                            mapping, IndexChanges.latestAliases(access, collection), awaiting)),
                Math.min(terms.timeoutNanos(), LONGEST_WAIT_NANOS))
            .handle(
                (_, failure) ->
                    failure == null || !access.catalog().isCurrent(collection)
                        ? CHANGED
                        : new Outcome.Refused(
                            reasonOf(failure),
                            "the document's new fields could not be added: "
                                + failure.getMessage()));
    // The others need no controller, and there may be takedowns among them.
    return PartialWrites.write(
        documents, writes, terms, write -> !PutValidator.awaitsFields(write), refusal);
  }

  /** The controllers reject new fields only if the nodes have no room for them. */
  private static Outcome.Reason reasonOf(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return cause instanceof IllegalArgumentException
        ? Outcome.Reason.DISK_FULL
        : Outcome.Reason.NO_MAJORITY;
  }
}
