package quillstone.api.index;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import quillstone.api.input.Names;
import quillstone.http.Values;
import quillstone.model.document.Requester;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.Glob;
import quillstone.model.store.CollectionAccess;
import quillstone.model.store.CollectionAdmin;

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

  /** It never fails: the write that follows finds out how the index stands. */
  CompletableFuture<Boolean> create(String name, CollectionAccess access, Requester requester) {
    var terms = new CollectionAdmin.Terms(TIMEOUT_NANOS, requester);
    return access
        .latest(TIMEOUT_NANOS)
        .thenComposeAsync(
            catalog ->
                NewIndex.parse(
                        Names.requireIndexName(name),
                        IndexTemplate.applyTo(name, new byte[0], catalog),
                        catalog)
                    .create(admin, access, CollectionAdmin.Purpose.PLAIN, terms),
            Indices.OFF_LOOP)
        .thenApply(NewIndex.Created::opened)
        .exceptionallyCompose(
            _ -> {
              CollectionEntry rival = access.catalog().named(name);
              return rival == null
                  ? completedFuture(false)
                  : admin.publish(List.of(rival.id()), terms);
            });
  }
}
