package quillstone.api.index;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import quillstone.model.cluster.HealthProblem;
import quillstone.model.document.Change;
import quillstone.model.document.Outcome;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.store.CollectionAccess;

/**
 * The saved searches that this coordinator has lately failed to run, for health to name until each
 * is edited or deleted. It keeps no reason, since that may quote a search which is then taken down.
 * Thread-safe.
 */
public final class FailingSearches {
  /** One version of one. */
  public record Saved(int collection, String id, long seqNo) {}

  private static final int MAX_NAMED = 5;

  /** One document alone may have been too much for it. */
  private static final long NAMED_NANOS = MINUTES.toNanos(10);

  private static final long CHECK_NANOS = SECONDS.toNanos(2);

  private final CollectionAccess access;
  private final LongSupplier nanos;
  private final Map<Saved, Long> lastFailures = new ConcurrentHashMap<>();
  private volatile long checkedNanos;

  FailingSearches(CollectionAccess access, LongSupplier nanos) {
    this.access = access;
    this.nanos = nanos;
    checkedNanos = nanos.getAsLong();
  }

  public void note(Saved search) {
    if (lastFailures.size() < MAX_NAMED || lastFailures.containsKey(search)) {
      lastFailures.put(search, nanos.getAsLong());
    }
  }

  /** Now and then it also starts a look at whether they have been written since. */
  public List<HealthProblem> problems() {
    long nowNanos = nanos.getAsLong();
    boolean checks = nowNanos - checkedNanos >= CHECK_NANOS;
    checkedNanos = checks ? nowNanos : checkedNanos;
    var problems = new ArrayList<HealthProblem>(0);
    lastFailures.forEach(
        (search, failedNanos) -> {
          CollectionEntry index = access.catalog().ownerOf(search.collection);
          if (index == null || !index.isListed() || nowNanos - failedNanos > NAMED_NANOS) {
            lastFailures.remove(search, failedNanos);
            return;
          }
          problems.add(
              HealthProblem.yellow(
                  "saved search [%s] of [%s] could not be run, so its reader may miss alerts: edit or delete it. The answers of [percolate] say why"
                      .formatted(search.id, index.name())));
          if (checks) {
            Indices.OFF_LOOP.execute(() -> forgetIfWritten(search, index));
          }
        });
    return problems;
  }

  private void forgetIfWritten(Saved search, CollectionEntry index) {
    var _ =
        access
            .documentsOf(index)
            .getWithoutSources(List.of(search.id), CHECK_NANOS)
            .thenAccept(
                read -> {
                  if (read.getFirst() instanceof Outcome.Found(Change now)
                      && now.version().seqNo() != search.seqNo) {
                    lastFailures.remove(search);
                  }
                });
  }
}
