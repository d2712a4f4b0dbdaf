package quillstone.api.index;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import quillstone.api.input.Options;
import quillstone.api.mapping.MappingJson;
import quillstone.http.ApiException;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.FieldRules.Dynamic;
import quillstone.model.schema.LateFields;
import quillstone.model.store.CollectionAccess;
import quillstone.model.store.CollectionAdmin;

/** An index that is to be created, with its aliases. */
record NewIndex(CollectionSpec spec, List<AliasJson> aliases) {
  /** Each is false if that step has yet to reach every coordinator. */
  record Created(boolean opened, boolean aliased) {}

  /**
   * Reads a request to create an index.
   *
   * @param stored whether its analyzers come from a backup or a stored template
   */
  static NewIndex parse(String name, byte[] body, boolean stored, CollectionCatalog catalog) {
    IndexJson.Definition definition =
        IndexJson.parse(
            name,
            body,
            stored
                ? json -> MappingJson.parseStored(json, Dynamic.TRUE)
                : MappingJson::parseCreated);
    var aliases = new ArrayList<AliasJson>();
    for (String alias : definition.aliases().otherKeys()) {
      if (alias.equals(name) || catalog.named(alias) != null) {
        throw ApiException.badRequest(
            "[%s] is the name of an index, so it cannot be an alias".formatted(alias));
      }
      Options options = definition.aliases().object(alias);
      aliases.add(AliasJson.parse(alias, options, List.of(definition.spec())));
      options.finish();
    }
    return new NewIndex(definition.spec(), aliases);
  }

  CompletableFuture<Created> create(
      CollectionAdmin admin,
      CollectionAccess access,
      CollectionAdmin.Purpose purpose,
      CollectionAdmin.Terms terms) {
    var _ = MappingJson.requireOneSimilarity(spec.mapping(), _ -> !purpose.restoring());
    CollectionSpec made =
        purpose.restoring() ? spec : spec.with(LateFields.ofEmpty(spec.mapping()));
    return admin
        .create(made, purpose.with(aliases.stream().map(alias -> alias.addTo(0)).toList()), terms)
        .thenCompose(
            opened -> {
              CollectionEntry created = access.catalog().named(spec.name());
              return !opened && created != null && !aliases.isEmpty() && hasAliases(created)
                  ? completedFuture(new Created(false, false))
                  : addAliases(admin, created, terms)
                      .thenApply(aliased -> new Created(opened, aliased));
            });
  }

  private boolean hasAliases(CollectionEntry created) {
    return aliases.stream().map(AliasJson::name).allMatch(created.aliases()::containsKey);
  }

  /** Has every coordinator go by those that it was created with, and adds or refuses any others. */
  private CompletableFuture<Boolean> addAliases(
      CollectionAdmin admin, @Nullable CollectionEntry created, CollectionAdmin.Terms terms) {
    if (aliases.isEmpty() || created == null) {
      return completedFuture(true);
    }
    return admin
        .changeAliases(aliases.stream().map(alias -> alias.addTo(created)).toList(), false, terms)
        .exceptionally(
            failure -> {
              Throwable cause = requireNonNull(failure.getCause());
              boolean unavailable = cause instanceof ApiException api && api.status() == 503;
              if (unavailable && hasAliases(created)) {
                return false;
              }
              throw unavailable || cause instanceof IllegalArgumentException
                  ? ApiException.badRequest(
                      "[%s] was created without its aliases: %s"
                          .formatted(spec.name(), cause.getMessage()))
                  : new CompletionException(cause);
            });
  }
}
