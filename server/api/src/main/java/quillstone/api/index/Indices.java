package quillstone.api.index;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.api.document.Timeouts;
import quillstone.http.Access;
import quillstone.http.ApiException;
import quillstone.http.Caller;
import quillstone.http.Request;
import quillstone.model.document.WriteTerms;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.search.Gate;
import quillstone.model.store.CollectionAccess;
import quillstone.model.store.CollectionAdmin.Purpose;

/**
 * Looks names up in this node's copy of the catalog, which may be old. So a request is tried again
 * if a name is unknown, or proves to have changed. Thread-safe.
 */
public final class Indices {
  /** A new try parses the request again, which no core's loop has time for. */
  public static final Executor OFF_LOOP = Thread::startVirtualThread;

  /** Each further one takes another change to the same index, and a load can add many fields. */
  public static final int MAX_TRIES = 100;

  private static final String CHANGED = "index_changed_exception";

  /** While the controllers are away, a request for an absent index takes this long. */
  private static final long READ_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final CollectionAccess access;
  private final @Nullable AutoCreation creation;
  private final InheritedFields inherited = new InheritedFields(this);
  private final AtomicReference<@Nullable CollectionCatalog> reviewed = new AtomicReference<>();
  private final FailingSearches failingSearches;
  private volatile IndexNames names;

  /** Writes through it create no index. */
  public Indices(CollectionAccess access) {
    this(access, null);
  }

  public Indices(CollectionAccess access, @Nullable AutoCreation creation) {
    this.creation = creation;
    this.access = access;
    failingSearches = new FailingSearches(access, System::nanoTime);
    names = new IndexNames(access.catalog(), access, inherited::guarded);
  }

  /** What a try throws if it has done nothing, and its index has changed. */
  public static ApiException changed() {
    return new ApiException(503, CHANGED, "the index has just changed: send the request again");
  }

  CollectionAccess access() {
    return access;
  }

  /** See {@link CollectionAccess#finishTakedowns}. */
  public CompletableFuture<Void> finishTakedowns(int id, WriteTerms terms) {
    return access.finishTakedowns(id, terms);
  }

  /** See {@link CollectionAccess#isUpgraded}. */
  public boolean isUpgraded() {
    return access.isUpgraded();
  }

  public int featureVersion() {
    return access.featureVersion();
  }

  public FailingSearches failingSearches() {
    return failingSearches;
  }

  public Gate gate() {
    return access.gate();
  }

  /** As this node last heard of them. It is the same instance until they change. */
  @SuppressWarnings("ReferenceEquality")
  public IndexNames known() {
    CollectionCatalog catalog = access.catalog();
    IndexNames built = names;
    if (built.catalog() != catalog) {
      built = new IndexNames(catalog, access, inherited::guarded);
      names = built;
    }
    return built;
  }

  /** Call it when the catalog may have changed. See {@link InheritedFields#review}. */
  @SuppressWarnings("ReferenceEquality")
  public void review() {
    CollectionCatalog catalog = access.catalog();
    if (reviewed.getAndSet(catalog) != catalog) {
      OFF_LOOP.execute(() -> inherited.review(catalog));
    }
  }

  /** Gives whether the controllers have brought {@link #known} up to date in so long. */
  public CompletableFuture<Boolean> refresh(long timeoutNanos) {
    return access.latest(timeoutNanos).handle((_, failure) -> failure == null);
  }

  /**
   * Gives the action the names as the controllers have them, if they answer soon, and otherwise
   * {@linkplain IndexNames#requireConfirmed unconfirmed} ones.
   */
  public <T> CompletableFuture<T> withLatest(Function<IndexNames, CompletableFuture<T>> action) {
    return withLatest(READ_NANOS, action);
  }

  /** The same, where the controllers have so long. */
  public <T> CompletableFuture<T> withLatest(
      long timeoutNanos, Function<IndexNames, CompletableFuture<T>> action) {
    return refresh(timeoutNanos)
        .thenComposeAsync(
            answered -> {
              IndexNames now = answered ? known() : known().unconfirmed();
              try {
                return action.apply(now);
              } catch (ApiException refusal) {
                if (refusal.status() == 404) {
                  now.requireConfirmed();
                }
                throw refusal;
              }
            },
            OFF_LOOP);
  }

  /** The same, where they have half of the request's time. */
  public <T> CompletableFuture<T> withLatest(
      Request request, Function<IndexNames, CompletableFuture<T>> action) {
    return withLatest(IndexChanges.termsOf(request).timeoutNanos() / 2, action);
  }

  /**
   * For a request that changes indices. Even its refusal must rest on the controllers' own names,
   * so it gives them half of its time, which outlasts an election. Like a write, it is refused if
   * its client has gone, or if it has been held up for so long that the client may have. The action
   * may block.
   */
  public <T> CompletableFuture<T> withConfirmed(
      Request request, Function<IndexNames, CompletableFuture<T>> action) {
    boolean late = Timeouts.isLate(request);
    return withLatest(
        request,
        latest -> {
          if (late || !request.sender().stillWaits(0).join()) {
            throw Timeouts.abandoned();
          }
          latest.requireConfirmed();
          return action.apply(latest);
        });
  }

  /**
   * Goes on at once, unless some of the names that the caller puts to are to be created first. It
   * fails if one cannot be.
   */
  public <T> CompletableFuture<T> afterCreating(
      Stream<String> wanted, Request request, Supplier<CompletableFuture<T>> action) {
    return afterCreating(wanted, Purpose.PLAIN, request, action);
  }

  /** The same, where any that is created has this purpose. */
  public <T> CompletableFuture<T> afterCreating(
      Stream<String> wanted,
      Purpose purpose,
      Request request,
      Supplier<CompletableFuture<T>> action) {
    return afterTryingToCreate(
        wanted,
        purpose,
        request,
        refusals -> {
          if (!refusals.isEmpty()) {
            throw refusals.values().iterator().next();
          }
          return action.get();
        });
  }

  /** As {@link #afterCreating}, where the action is told why each name could not be created. */
  public <T> CompletableFuture<T> afterTryingToCreate(
      Stream<String> wanted,
      Request request,
      Function<Map<String, ApiException>, CompletableFuture<T>> action) {
    return afterTryingToCreate(wanted, Purpose.PLAIN, request, action);
  }

  private <T> CompletableFuture<T> afterTryingToCreate(
      Stream<String> wanted,
      Purpose purpose,
      Request request,
      Function<Map<String, ApiException>, CompletableFuture<T>> action) {
    Caller caller = request.caller();
    AutoCreation creator = creation;
    if (creator == null || !caller.granted().contains(Access.WRITE)) {
      return action.apply(Map.of());
    }
    IndexNames now = known();
    List<String> absent =
        wanted
            .filter(
                name ->
                    !now.isOpen(name) && IndexNames.permits(caller, name) && creator.allows(name))
            .toList();
    return absent.isEmpty()
        ? action.apply(Map.of())
        : creator.createAll(absent, purpose, access, request).thenComposeAsync(action, OFF_LOOP);
  }

  /** Makes the attempt, which must look up all its names before it does anything. */
  public <T> CompletableFuture<T> attempt(Function<IndexNames, CompletableFuture<T>> attempt) {
    return attempt(() -> READ_NANOS, attempt);
  }

  /** The same, where the controllers have so long if they must be asked. */
  public <T> CompletableFuture<T> attempt(
      LongSupplier readNanos, Function<IndexNames, CompletableFuture<T>> attempt) {
    return attempt(readNanos, attempt, known(), false, 1);
  }

  private <T> CompletableFuture<T> attempt(
      LongSupplier readNanos,
      Function<IndexNames, CompletableFuture<T>> attempt,
      IndexNames now,
      boolean latest,
      int tries) {
    CompletableFuture<T> result;
    try {
      result = attempt.apply(now);
    } catch (ApiException refusal) {
      if (latest || !IndexNames.mayBeOutdated(refusal)) {
        throw refusal;
      }
      return withLatest(
          readNanos.getAsLong(), read -> attempt(readNanos, attempt, read, true, tries));
    }
    return result.exceptionallyCompose(
        failure ->
            tries < MAX_TRIES
                    && failure.getCause() instanceof ApiException refusal
                    && refusal.type().equals(CHANGED)
                ? completedFuture(tries + 1)
                    .thenComposeAsync(
                        next -> attempt(readNanos, attempt, known(), false, next), OFF_LOOP)
                : failedFuture(failure));
  }
}
