package quillstone.api.index;

import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import quillstone.api.input.Names;
import quillstone.http.ApiException;
import quillstone.http.Request;
import quillstone.http.Values;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.Glob;
import quillstone.model.store.CollectionAccess;
import quillstone.model.store.CollectionAdmin;
import quillstone.model.store.CollectionAdmin.Purpose;

/**
 * Creates the indices that puts name, where a setting of the cluster allows it.
 *
 * <p>That spares a shipper of dated indices the creation of each. It is off by default, since a
 * mistyped name would begin a lineage that no takedown reaches. Turn it on for the patterns that
 * such a shipper uses. See journal/reindexing.md.
 */
public record AutoCreation(CollectionAdmin admin, Supplier<Values> settings) {
  public static final String SETTING = "action.auto_create_index";

  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** No creation begins later. The stock clients send a request again after 30 s of silence. */
  private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(15);

  private static final int AT_ONCE = 32;
  private static final String NOT_CREATED = "process_cluster_event_timeout_exception";

  /** The setting is true, false or a list of patterns, of which the first that fits decides. */
  boolean allows(String name) {
    String setting = settings.get().text(SETTING, "false");
    for (String part :
        (setting.equals("true") ? "*" : setting.equals("false") ? "-*" : setting).split(",", -1)) {
      if (Glob.matches(part.strip().replaceFirst("^[-+]", ""), name)) {
        return !part.strip().startsWith("-");
      }
    }
    return false;
  }

  /**
   * Gives the reason for each name that still stands for nothing. The write that follows finds out
   * how the others stand.
   */
  CompletableFuture<Map<String, ApiException>> createAll(
      List<String> names, Purpose purpose, CollectionAccess access, Request request) {
    return CompletableFuture.supplyAsync(
        () -> awaitAll(names, purpose, access, request), Indices.OFF_LOOP);
  }

  private Map<String, ApiException> awaitAll(
      List<String> names, Purpose purpose, CollectionAccess access, Request request) {
    var terms = new CollectionAdmin.Terms(TIMEOUT_NANOS, request.sender());
    long startNanos = request.clock().nanos();
    var refusals = new HashMap<String, ApiException>();
    for (List<String> some : names.stream().gather(Gatherers.windowFixed(AT_ONCE)).toList()) {
      if (request.clock().nanos() - startNanos > PATIENCE_NANOS) {
        var late =
            new ApiException(
                503,
                NOT_CREATED,
                "the request named more new indices than there was time to create: send this part again");
        some.forEach(name -> refusals.put(name, late));
        continue;
      }
      var begun = new LinkedHashMap<String, CompletableFuture<Boolean>>();
      some.forEach(name -> begun.put(name, create(name, purpose, access, terms)));
      begun.forEach(
          (name, creation) -> {
            try {
              var _ = creation.join();
            } catch (CompletionException e) {
              refusals.put(name, refusalOf(name, e.getCause()));
            }
          });
    }
    refusals.keySet().removeAll(access.catalog().byName().keySet());
    return refusals;
  }

  private CompletableFuture<Boolean> create(
      String name, Purpose purpose, CollectionAccess access, CollectionAdmin.Terms terms) {
    return access
        .latest(TIMEOUT_NANOS)
        .thenComposeAsync(
            catalog ->
                NewIndex.parse(
                        Names.requireIndexName(name),
                        IndexTemplate.applyTo(name, new byte[0], catalog),
                        /* stored= */ true,
                        catalog)
                    .create(admin, access, purpose, terms),
            Indices.OFF_LOOP)
        .thenApply(NewIndex.Created::opened)
        .exceptionallyCompose(
            failure -> {
              CollectionEntry rival = access.catalog().named(name);
              // A reindex must go on record with a rival before it waits for that.
              return rival == null || !purpose.fillings().isEmpty()
                  ? failedFuture(failure)
                  : admin.publish(List.of(rival.id()), terms);
            });
  }

  private static ApiException refusalOf(String name, @Nullable Throwable cause) {
    return switch (cause) {
      case ApiException refusal -> refusal;
      case IllegalArgumentException refusal ->
          ApiException.badRequest(
              "[%s] cannot be created: %s".formatted(name, refusal.getMessage()));
      case null, default ->
          new ApiException(
              503,
              NOT_CREATED,
              "the controllers have not created [%s]: send the request again".formatted(name));
    };
  }
}
