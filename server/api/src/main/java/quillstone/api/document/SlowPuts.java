package quillstone.api.document;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import quillstone.api.index.Index;
import quillstone.api.index.Indices;
import quillstone.api.input.Names;
import quillstone.http.ApiException;
import quillstone.http.Caller;
import quillstone.http.Parameters;
import quillstone.http.Request;
import quillstone.http.Response;
import quillstone.http.Route;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.document.Condition;
import quillstone.model.document.Head;
import quillstone.model.document.Outcome;
import quillstone.model.document.Version;
import quillstone.model.document.Write;
import quillstone.model.document.WriteTerms;

/**
 * Stores a put whose body is slow to come. Its client may be slow, or may have given up beyond a
 * proxy, and nothing tells which. So the id is read as soon as the body lags, and the put replaces
 * only the version that was read.
 *
 * <p>That lets it outlast the silence that refuses any other put, if the version is known to be
 * older than the request. A client may give up at any moment, so no read that follows the request's
 * start shows that of a deletion: only an earlier try does.
 *
 * <p>A put with an external version can take no condition, and is treated as any other.
 * Thread-safe.
 */
final class SlowPuts implements Route.Handler {
  /** Quicker puts of one id may overlap without refusing each other. */
  private static final Duration SLOW = Duration.ofSeconds(2);

  /** A document that is read as soon as this is taken to be older than the request. */
  private static final Duration AT_THE_START = Duration.ofSeconds(1);

  /** Under 1 MB with the longest ids. One that is forgotten costs its client another try. */
  private static final int MAX_REFUSALS = 512;

  private static final Outcome OVERTAKEN =
      new Outcome.Refused(
          Outcome.Reason.OVERLOADED,
          "the id may have been written while this put was arriving: send the put again if it is still wanted");

  /** Makes the write that a request stands for. */
  interface Store {
    CompletableFuture<Outcome> apply(Request request, Index index, Write write);
  }

  private record Sighting(int collection, Head head) {
    boolean isDeletion() {
      return !head.live() && !head.version().takenDown() && !head.version().equals(Version.NONE);
    }
  }

  private record EarlyRead(Sighting sighting, Duration requestAge) {}

  private final Indices indices;
  private final Function<Store, Route.Handler> handlers;

  /** For each version whose age has got a put refused, a time by which it existed. */
  private final Cache<Sighting, Long> existedByNanos =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_REFUSALS).build();

  SlowPuts(Indices indices, Function<Store, Route.Handler> handlers) {
    this.indices = indices;
    this.handlers = handlers;
  }

  static CompletableFuture<Outcome> storeIfAwaited(Request request, Index index, Write write) {
    return store(index, write, Timeouts.termsOfOne(request, write.action() == Action.TAKEDOWN));
  }

  @Override
  public CompletableFuture<Response> handle(Request request) {
    return handlers.apply(SlowPuts::storeIfAwaited).handle(request);
  }

  @Override
  public Route.Handler forLaggingBody(Parameters url, Caller caller, Supplier<Duration> age) {
    String id = url.text("id");
    if (id == null || !indices.gate().admitsPut()) {
      return this;
    }
    var early = new AtomicReference<EarlyRead>();
    try {
      var _ =
          indices
              .attempt(
                  names ->
                      read(
                          names.toWrite(url.text("index"), caller, /* takedown= */ false),
                          Names.requireId(id)))
              .thenAccept(seen -> seen.ifPresent(it -> early.set(new EarlyRead(it, age.get()))));
    } catch (ApiException _) {
      return this; // It says so once the request is whole.
    }
    return handlers.apply(
        (request, index, write) -> {
          EarlyRead read = early.get();
          return read != null
                  && read.sighting.collection == index.entry().id()
                  && write.isUnversioned()
                  && age.get().compareTo(SLOW) >= 0
              ? storeAfter(read, request, index, write, age.get())
              : storeIfAwaited(request, index, write);
        });
  }

  private CompletableFuture<Outcome> storeAfter(
      EarlyRead read, Request request, Index index, Write write, Duration age) {
    Head head = read.sighting.head;
    Outcome conflict = write.conflictWith(head);
    if (conflict != null && !head.version().takenDown()) {
      return completedFuture(conflict);
    }
    long startNanos = request.clock().nanos() - age.toNanos();
    WriteTerms terms =
        isOlder(read, startNanos)
            ? WriteTerms.within(Timeouts.remainingNanos(request, 1)).onBehalfOf(request.sender())
            : Timeouts.termsOfOne(request, /* takedown= */ false);
    return store(index, write.onCondition(new Condition.Follows(head.version().writeId())), terms)
        .thenApply(
            outcome -> {
              if (isRefused(outcome, Outcome.Reason.OVERLOADED)) {
                // Late enough to be of no use to tries that overlap this one, as abandoned ones
                // may.
                long sinceStartNanos =
                    Math.max(read.requestAge.toNanos(), age.minus(AT_THE_START).toNanos());
                existedByNanos.asMap().putIfAbsent(read.sighting, startNanos + sinceStartNanos);
              }
              return isRefused(outcome, Outcome.Reason.VERSION_CONFLICT) ? OVERTAKEN : outcome;
            });
  }

  private boolean isOlder(EarlyRead read, long startNanos) {
    Long existedNanos = existedByNanos.getIfPresent(read.sighting);
    return (existedNanos != null && existedNanos - startNanos < 0)
        || (!read.sighting.isDeletion() && read.requestAge.compareTo(AT_THE_START) < 0);
  }

  private static CompletableFuture<Optional<Sighting>> read(Index index, String id) {
    return index
        .documents()
        .getWithoutSources(List.of(id), Timeouts.BEFORE_ANY_GIVES_UP.toNanos())
        .thenApply(
            outcomes ->
                outcomes.getFirst() instanceof Outcome.Found(Change change)
                    ? Optional.of(new Sighting(index.entry().id(), change.head()))
                    : Optional.empty());
  }

  private static CompletableFuture<Outcome> store(Index index, Write write, WriteTerms terms) {
    return index.documents().write(List.of(write), terms).thenApply(List::getFirst);
  }

  private static boolean isRefused(Outcome outcome, Outcome.Reason reason) {
    return outcome instanceof Outcome.Refused refused && refused.reason() == reason;
  }
}
