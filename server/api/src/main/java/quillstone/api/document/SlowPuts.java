package quillstone.api.document;

import static java.util.concurrent.CompletableFuture.completedFuture;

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
import quillstone.model.document.Write;
import quillstone.model.document.WriteTerms;

/**
 * Stores a put whose body comes with gaps for so long that its client may have given up. Those may
 * be the client's own bursts or cuts beyond a proxy, and nothing tells which.
 *
 * <p>Invariant: it undoes nothing that its client wrote after giving up. The id is read at the
 * first gap, before any client gives up, and the put then replaces only the version that was read.
 * A put with an external version can take no such condition, so it stays refused.
 */
record SlowPuts(Indices indices, Function<Store, Route.Handler> handlers) implements Route.Handler {
  /** Makes the write that a request stands for. */
  interface Store {
    CompletableFuture<Outcome> apply(Request request, Index index, Write write);
  }

  private record Sighting(int collection, Head head) {}

  static CompletableFuture<Outcome> storeIfAwaited(Request request, Index index, Write write) {
    return store(index, write, Timeouts.termsOfOne(request, write.action() == Action.TAKEDOWN));
  }

  @Override
  public CompletableFuture<Response> handle(Request request) {
    return handlers.apply(SlowPuts::storeIfAwaited).handle(request);
  }

  @Override
  public Route.Handler afterGap(Parameters url, Caller caller, Supplier<Duration> age) {
    String id = url.text("id");
    if (id == null || mayHaveGivenUp(age.get()) || !indices.gate().admitsPut()) {
      return this;
    }
    var early = new AtomicReference<Sighting>();
    try {
      var _ =
          indices
              .attempt(
                  names ->
                      read(
                          names.toWrite(url.text("index"), caller, /* takedown= */ false),
                          Names.requireId(id),
                          Timeouts.BEFORE_ANY_GIVES_UP.toNanos()))
              .thenAccept(
                  seen -> seen.filter(_ -> !mayHaveGivenUp(age.get())).ifPresent(early::set));
    } catch (ApiException _) {
      return this; // It says so once the request is whole.
    }
    return handlers.apply(
        (request, index, write) ->
            storeIfAwaited(request, index, write)
                .thenCompose(
                    outcome -> {
                      Sighting seen = early.get();
                      return seen != null && write.isUnversioned() && isForSilence(outcome, request)
                          ? storeIfUnchanged(request, index, write, seen, outcome)
                          : completedFuture(outcome);
                    }));
  }

  private static boolean mayHaveGivenUp(Duration waited) {
    return waited.compareTo(Timeouts.BEFORE_ANY_GIVES_UP) >= 0;
  }

  private static boolean isForSilence(Outcome outcome, Request request) {
    return isRefused(outcome, Outcome.Reason.OVERLOADED)
        && mayHaveGivenUp(Duration.ofNanos(request.sender().silentNanos()));
  }

  private static CompletableFuture<Outcome> storeIfUnchanged(
      Request request, Index index, Write write, Sighting early, Outcome refusal) {
    return read(index, write.id(), Timeouts.remainingNanos(request, 1))
        .thenCompose(
            now -> {
              if (!now.equals(Optional.of(early))) {
                return completedFuture(refusal);
              }
              Outcome conflict = write.conflictWith(early.head);
              if (conflict != null && !early.head.version().takenDown()) {
                return completedFuture(conflict);
              }
              Write guarded =
                  write.onCondition(new Condition.Follows(early.head.version().writeId()));
              WriteTerms terms = WriteTerms.within(Timeouts.remainingNanos(request, 1));
              return store(index, guarded, terms.onBehalfOf(request.sender()))
                  .thenApply(
                      outcome ->
                          isRefused(outcome, Outcome.Reason.VERSION_CONFLICT) ? refusal : outcome);
            });
  }

  private static CompletableFuture<Optional<Sighting>> read(
      Index index, String id, long timeoutNanos) {
    return index
        .documents()
        .getWithoutSources(List.of(id), timeoutNanos)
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
