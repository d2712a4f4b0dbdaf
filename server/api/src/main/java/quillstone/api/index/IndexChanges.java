package quillstone.api.index;

import static java.util.Objects.requireNonNullElse;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import quillstone.api.document.Timeouts;
import quillstone.api.index.IndexResolver.Purpose;
import quillstone.http.ApiException;
import quillstone.http.Caller;
import quillstone.http.Request;
import quillstone.http.Response;
import quillstone.model.document.Requester;
import quillstone.model.schema.Alias;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.Mapping;
import quillstone.model.store.CollectionAccess;
import quillstone.model.store.CollectionAdmin;

/** What the calls that change indices and aliases share. */
final class IndexChanges {
  static final String PARAMETERS = "timeout " + IndexApi.CONTROL_PARAMETERS;
  static final String LINEAGE = "lineage";

  /** The stock npm and Java clients send a request again after 30 s of silence. */
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(20);

  private IndexChanges() {}

  static CollectionAdmin.Terms termsOf(Request request) {
    return new CollectionAdmin.Terms(
        request.parameters().timeout(DEFAULT_TIMEOUT).toNanos(), request.sender());
  }

  /**
   * The edit, refused once its requester has gone. It runs after the revision that it changes is
   * fixed, so it undoes no edit that the requester makes after giving up.
   */
  static UnaryOperator<Mapping> whileAwaited(Requester requester, UnaryOperator<Mapping> edit) {
    return mapping -> {
      Timeouts.requireWaiting(requester);
      return edit.apply(mapping);
    };
  }

  /** Call it within an edit of the mapping, which runs again if they change before it holds. */
  static Map<String, Alias> latestAliases(CollectionAccess access, CollectionEntry earlier) {
    return requireNonNullElse(access.catalog().ownerOf(earlier.id()), earlier).aliases();
  }

  /** Whether the caller says that the indices which an alias leaves and keeps are unrelated. */
  static boolean isSeparate(Request request) {
    return request.parameters().choice(LINEAGE, "join", "separate").equals("separate");
  }

  /** False says that the change is made, and that some coordinator may not go by it yet. */
  static CompletableFuture<Response> acknowledge(CompletableFuture<Boolean> change) {
    return change
        .thenApply(done -> Response.json(200, json -> json.writeBooleanField("acknowledged", done)))
        .exceptionally(ControlFailures::explain);
  }

  /**
   * The indices that a list of their own names and of patterns selects. No alias stands for its
   * indices here.
   */
  static List<CollectionEntry> named(IndexNames names, IndexSelection selection, Caller caller) {
    return names.entries(selection, Purpose.MANAGE, caller);
  }

  /** The same, for every way to delete indices. */
  static List<CollectionEntry> toDelete(IndexNames names, IndexSelection selection, Caller caller) {
    if (selection.names().parts().stream().anyMatch(NameList.Part::fitsEverything)) {
      throw ApiException.badRequest(
          "a deletion cannot be undone, so it must name its indices, or a part of their names");
    }
    return named(names, selection, caller);
  }
}
