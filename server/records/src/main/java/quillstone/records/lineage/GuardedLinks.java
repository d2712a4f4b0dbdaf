package quillstone.records.lineage;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quillstone.control.state.Batons.Baton;
import quillstone.model.cluster.NodeId;
import quillstone.model.document.Write;
import quillstone.model.runtime.Loop;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.LineageIdentity;
import quillstone.model.schema.Standby;

/**
 * Changes nothing in a standby that is {@linkplain Standby#isSuspended suspended}, or to which the
 * {@link BatonExchange} has not admitted this process. Thread-safe.
 *
 * @param copied this node, if it is a controller on a copy of a folder of release 0.6
 */
public record GuardedLinks(
    StandbyLinks links,
    Supplier<CollectionCatalog> catalogs,
    BatonExchange batons,
    Loop loop,
    @Nullable NodeId copied)
    implements StandbyLinks {
  public static final String SUSPENDED =
      "it is suspended, since this cluster runs on copies of its data folders, or another with its identity has used the standby. In a drill, remove it with --unreachable. If this is the real cluster, run `standby add` again, with --to";

  private static final String UNHEARD =
      "it is suspended at this node until the upgrade has ended, since that runs on a copy of its data folder";

  /** A call that is given the time which is left. */
  private interface Call extends LongFunction<CompletableFuture<Optional<String>>> {}

  @Override
  public CompletableFuture<Optional<String>> give(
      Standby.Link link, List<Write> takedowns, long timeoutNanos) {
    return guard(link, false, timeoutNanos, left -> links.give(link, takedowns, left));
  }

  /** One that covers nothing only tries the link, as an operator's request does. */
  @Override
  public CompletableFuture<Optional<String>> greet(
      Standby.Link link, LineageIdentity covered, long timeoutNanos) {
    Call greeting = left -> links.greet(link, covered, left);
    Standby standby = standbyOf(link);
    return covered.isEmpty() && (standby == null || standby.isSuspended())
        ? greeting.apply(timeoutNanos)
        : guard(link, true, timeoutNanos, greeting);
  }

  @Override
  public CompletableFuture<Optional<String>> release(Standby.Link link, long timeoutNanos) {
    return guard(link, false, timeoutNanos, left -> links.release(link, left));
  }

  @Override
  public CompletableFuture<Holding> offer(Standby.Link link, Baton baton, long timeoutNanos) {
    return links.offer(link, baton, timeoutNanos);
  }

  @Override
  public void keepOnly(List<Standby.Link> used) {
    links.keepOnly(used);
    batons.keepOnly(used);
  }

  private CompletableFuture<Optional<String>> guard(
      Standby.Link link, boolean compareAnyway, long timeoutNanos, Call call) {
    Standby standby = standbyOf(link);
    if (standby != null && standby.isSuspended()) {
      return completedFuture(Optional.of(SUSPENDED));
    }
    if (standby != null && copied != null && standby.knownFolders().awaits(copied)) {
      return completedFuture(Optional.of(UNHEARD));
    }
    if (batons.admits(link)) {
      if (compareAnyway) {
        var _ = batons.compare(link);
      }
      return call.apply(timeoutNanos);
    }
    long deadlineNanos = loop.nanos() + timeoutNanos;
    var admission = new CompletableFuture<Optional<String>>();
    loop.execute(
        () ->
            loop.schedule(Math.max(0, timeoutNanos), () -> admission.complete(Optional.of(LATE))));
    var _ = batons.compare(link).thenAccept(admission::complete);
    return admission.thenCompose(
        obstacle ->
            obstacle.isPresent()
                ? completedFuture(obstacle)
                : guard(link, false, Math.max(1, deadlineNanos - loop.nanos()), call));
  }

  private @Nullable Standby standbyOf(Standby.Link link) {
    return catalogs.get().offsite().standbys().stream()
        .filter(each -> each.link().id().equals(link.id()))
        .findFirst()
        .orElse(null);
  }
}
