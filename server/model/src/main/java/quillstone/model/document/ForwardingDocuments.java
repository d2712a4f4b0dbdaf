package quillstone.model.document;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Documents that differ from others in how they write, and in little else. */
public interface ForwardingDocuments extends Documents {
  /** Those that answer its reads. */
  Documents documents();

  @Override
  default CompletableFuture<List<Outcome>> get(List<String> ids, long timeoutNanos) {
    return documents().get(ids, timeoutNanos);
  }

  @Override
  default CompletableFuture<List<Outcome>> getWithoutSources(List<String> ids, long timeoutNanos) {
    return documents().getWithoutSources(ids, timeoutNanos);
  }

  @Override
  default CompletableFuture<Long> ageOf(Head head, long timeoutNanos) {
    return documents().ageOf(head, timeoutNanos);
  }

  @Override
  default CompletableFuture<Levelling> level(long timeoutNanos) {
    return documents().level(timeoutNanos);
  }

  @Override
  default CompletableFuture<Levelling> levelAll(long timeoutNanos) {
    return documents().levelAll(timeoutNanos);
  }
}
