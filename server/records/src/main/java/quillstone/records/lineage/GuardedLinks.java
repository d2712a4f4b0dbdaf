package quillstone.records.lineage;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import quillstone.model.document.Write;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.LineageIdentity;
import quillstone.model.schema.Standby;

/** Changes nothing in a standby that is {@linkplain Standby#isSuspended suspended}. Thread-safe. */
public record GuardedLinks(StandbyLinks links, Supplier<CollectionCatalog> catalogs)
    implements StandbyLinks {
  public static final String SUSPENDED =
      "it is suspended, since the controllers run on copies of their data folders. In a drill, remove it with --unreachable. If this is the real cluster, run `standby add` again, with --to";

  @Override
  public CompletableFuture<Optional<String>> give(
      Standby.Link link, List<Write> takedowns, long timeoutNanos) {
    return isSuspended(link) ? refusal() : links.give(link, takedowns, timeoutNanos);
  }

  /** One that covers nothing only tries the link, as an operator's request does. */
  @Override
  public CompletableFuture<Optional<String>> greet(
      Standby.Link link, LineageIdentity covered, long timeoutNanos) {
    return isSuspended(link) && !covered.isEmpty()
        ? refusal()
        : links.greet(link, covered, timeoutNanos);
  }

  @Override
  public CompletableFuture<Optional<String>> release(Standby.Link link, long timeoutNanos) {
    return isSuspended(link) ? refusal() : links.release(link, timeoutNanos);
  }

  @Override
  public void keepOnly(List<Standby.Link> used) {
    links.keepOnly(used);
  }

  private boolean isSuspended(Standby.Link link) {
    return catalogs.get().offsite().standbys().stream()
        .anyMatch(each -> each.isSuspended() && each.link().id().equals(link.id()));
  }

  private static CompletableFuture<Optional<String>> refusal() {
    return completedFuture(Optional.of(SUSPENDED));
  }
}
