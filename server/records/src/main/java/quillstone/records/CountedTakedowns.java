package quillstone.records;

import io.micrometer.core.instrument.Counter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import quillstone.model.document.Action;
import quillstone.model.document.Documents;
import quillstone.model.document.ForwardingDocuments;
import quillstone.model.document.Outcome;
import quillstone.model.document.Write;
import quillstone.model.document.WriteTerms;

/** Counts the takedowns that the cluster fails, for an alert. */
record CountedTakedowns(Documents documents, Counter failed) implements ForwardingDocuments {
  @Override
  public CompletableFuture<List<Outcome>> write(List<Write> writes, WriteTerms terms) {
    CompletableFuture<List<Outcome>> written = documents.write(writes, terms);
    for (Write write : writes) {
      if (write.action() == Action.TAKEDOWN) {
        return written.thenApply(outcomes -> count(writes, outcomes));
      }
    }
    return written;
  }

  private List<Outcome> count(List<Write> writes, List<Outcome> outcomes) {
    for (int i = 0; i < writes.size(); i++) {
      Outcome outcome = outcomes.get(i);
      if (writes.get(i).action() == Action.TAKEDOWN
          && outcome.refusalOfLaterWrites() != null
          && !outcome.isIndexChanged()) {
        failed.increment();
      }
    }
    return outcomes;
  }
}
