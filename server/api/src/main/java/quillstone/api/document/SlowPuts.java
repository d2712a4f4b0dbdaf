package quillstone.api.document;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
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
 * <p>A client may give up at any moment, even before that read. So the version must be known to be
 * older than the request: the replicas tell its age, or an earlier try has seen it. The put may
 * then outlast the silence that refuses any other, unless the version is so new that it could have
 * come while the request's head was held up.
 *
 * <p>A put with an external version can take no condition, and is treated as any other.
 * Thread-safe.
 */
final class SlowPuts implements Route.Handler {
  /** Quicker puts of one id may overlap without refusing each other. */
  private static final Duration SLOW = Duration.ofSeconds(2);

  /** What cuts an upload may have held up its head too, which no node can see. */
  private static final Duration HEAD_HELD_UP = Duration.ofSeconds(25);

  /** A try that follows a refusal at once may seem to have begun this much before it. */
  private static final Duration EARLY_RETRY = Duration.ofSeconds(1);

  /** An age falls short by the time that its answer took, which the next answer may better. */
  private static final int MAX_DATINGS = 3;

  /** Under 1 MB with the longest ids. One that is forgotten costs its client another try. */
  private static final int MAX_SIGHTINGS = 512;

  private static final Outcome OVERTAKEN =
      new Outcome.Refused(
          Outcome.Reason.OVERLOADED,
          "the id may have been written while this put was arriving: send the put again if it is still wanted");

  /** Makes the write that a request stands for. */
  interface Store {
    CompletableFuture<Outcome> apply(Request request, Index index, Write write);
  }

  private record Sighting(int collection, Head head) {}

  /**
   * A version, as it was read when the request had some age.
   *
   * @param lead by how much it is older than the request, at the least. It may be negative
   */
  private record Dated(Sighting sighting, Duration requestAge, Duration lead) {}

  private final Indices indices;
  private final Function<Store, Route.Handler> handlers;

  /** For each version that a slow put has met or made, a time by which its write had begun. */
  private final Cache<Sighting, Long> begunByNanos =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_SIGHTINGS).build();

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
    if (id == null) {
      return this;
    }
    Optional<Integer> first = indexNamedBy(url, caller);
    CompletableFuture<Optional<Dated>> early = readEarly(url, caller, id, age);
    return handlers.apply(
        (request, index, write) -> {
          if (!write.isUnversioned() || age.get().compareTo(SLOW) < 0) {
            return storeIfAwaited(request, index, write);
          }
          if (first.isPresent() && first.get() != index.entry().id()) {
            // An index that took the name meanwhile may have no record of a delete.
            return completedFuture(OVERTAKEN);
          }
          return early
              .getNow(Optional.empty())
              .filter(read -> read.sighting.collection == index.entry().id())
              .map(read -> storeAfter(read, request, index, write, age.get()))
              .orElseGet(() -> readAndStore(request, index, write, age));
        });
  }

  private Optional<Integer> indexNamedBy(Parameters url, Caller caller) {
    try {
      return Optional.of(
          indices.known().toWrite(url.text("index"), caller, /* takedown= */ false).entry().id());
    } catch (ApiException _) {
      return Optional.empty(); // The put may create it, or this node has yet to hear of it.
    }
  }

  /** Soon after the start, other ids' writes have had little time to blur the version's age. */
  private CompletableFuture<Optional<Dated>> readEarly(
      Parameters url, Caller caller, String id, Supplier<Duration> age) {
    CompletableFuture<Optional<Dated>> none = completedFuture(Optional.empty());
    try {
      return !indices.gate().admitsPut()
          ? none
          : indices
              .attempt(
                  names ->
                      read(
                          names.toWrite(url.text("index"), caller, /* takedown= */ false),
                          Names.requireId(id),
                          age,
                          Timeouts.BEFORE_ANY_GIVES_UP::toNanos,
                          read -> completedFuture(Optional.of(read)),
                          _ -> none))
              .exceptionallyCompose(_ -> none);
    } catch (ApiException _) {
      return none; // It says so once the request is whole.
    }
  }

  private CompletableFuture<Outcome> readAndStore(
      Request request, Index index, Write write, Supplier<Duration> age) {
    return read(
        index,
        write.id(),
        age,
        () -> Timeouts.remainingNanos(request, 1),
        read -> storeAfter(read, request, index, write, age.get()),
        CompletableFuture::completedFuture);
  }

  private CompletableFuture<Outcome> storeAfter(
      Dated read, Request request, Index index, Write write, Duration age) {
    Head head = read.sighting.head;
    Outcome conflict = write.conflictWith(head);
    if (conflict != null && !head.version().takenDown()) {
      return completedFuture(conflict);
    }
    long startNanos = request.clock().nanos() - age.toNanos();
    Long begunNanos = begunByNanos.getIfPresent(read.sighting);
    boolean harmless =
        needsNoAge(head)
            // A noop keeps the numbers that the client has read, and leaves a ballot.
            || (write.condition() instanceof Condition.Unchanged && head.version().isPlain())
            || (begunNanos != null && begunNanos - startNanos < 0)
            || (head.live() && read.lead.compareTo(HEAD_HELD_UP) > 0);
    WriteTerms terms =
        harmless
            ? WriteTerms.within(Timeouts.remainingNanos(request, 1)).onBehalfOf(request.sender())
            : Timeouts.termsOfOne(request, /* takedown= */ false);
    CompletableFuture<Outcome> stored =
        harmless || read.lead.isPositive()
            ? store(index, write.onCondition(new Condition.Follows(head.version())), terms)
            : completedFuture(OVERTAKEN);
    // Late enough to be of no use to tries that overlap this one, as abandoned ones may.
    long seenNanos =
        startNanos + Math.max(read.requestAge.toNanos(), age.minus(EARLY_RETRY).toNanos());
    return stored.thenApply(
        outcome -> {
          if (outcome instanceof Outcome.Written done) {
            begunByNanos.put(new Sighting(index.entry().id(), done.head()), seenNanos);
          } else if (isRefused(outcome, Outcome.Reason.OVERLOADED)) {
            begunByNanos.asMap().putIfAbsent(read.sighting, seenNanos);
          }
          return isRefused(outcome, Outcome.Reason.VERSION_CONFLICT) ? OVERTAKEN : outcome;
        });
  }

  private static boolean needsNoAge(Head head) {
    return head.version().equals(Version.NONE) || head.version().takenDown();
  }

  private static <T> CompletableFuture<T> read(
      Index index,
      String id,
      Supplier<Duration> age,
      LongSupplier leftNanos,
      Function<Dated, CompletableFuture<T>> found,
      Function<Outcome, CompletableFuture<T>> refused) {
    return index
        .documents()
        .getWithoutSources(List.of(id), leftNanos.getAsLong())
        .thenCompose(
            outcomes ->
                outcomes.getFirst() instanceof Outcome.Found(Change change)
                    ? date(index, change.head(), age, leftNanos, MAX_DATINGS).thenCompose(found)
                    : refused.apply(outcomes.getFirst()));
  }

  private static CompletableFuture<Dated> date(
      Index index, Head head, Supplier<Duration> age, LongSupplier leftNanos, int tries) {
    var sighting = new Sighting(index.entry().id(), head);
    if (needsNoAge(head)) {
      return completedFuture(new Dated(sighting, age.get(), Duration.ZERO));
    }
    return index
        .documents()
        .ageOf(head, leftNanos.getAsLong())
        .thenCompose(
            nanos -> {
              Duration requestAge = age.get();
              Duration lead = Duration.ofNanos(nanos).minus(requestAge);
              return lead.isPositive() || tries == 1
                  ? completedFuture(new Dated(sighting, requestAge, lead))
                  : date(index, head, age, leftNanos, tries - 1);
            });
  }

  private static CompletableFuture<Outcome> store(Index index, Write write, WriteTerms terms) {
    return index.documents().write(List.of(write), terms).thenApply(List::getFirst);
  }

  private static boolean isRefused(Outcome outcome, Outcome.Reason reason) {
    return outcome instanceof Outcome.Refused refused && refused.reason() == reason;
  }
}
