package quillstone.api.index;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.api.input.Names;
import quillstone.api.input.Options;
import quillstone.api.query.AliasFilters;
import quillstone.http.ApiException;
import quillstone.model.schema.Alias;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.CollectionSpec;

/** An alias, as a request defines it. */
record AliasJson(String name, String filter, @Nullable Boolean writeIndex) {
  /** Its filter must be a query that each of the collections can run. */
  static AliasJson parse(String name, Options options, List<CollectionSpec> collections) {
    JsonNode node = options.node("filter");
    String filter = node == null || (node.isObject() && node.isEmpty()) ? "" : node.toString();
    if (filter.length() > Alias.MAX_FILTER_CHARS) {
      throw ApiException.badRequest(
          "an alias's filter may have at most %d characters".formatted(Alias.MAX_FILTER_CHARS));
    }
    collections.forEach(collection -> AliasFilters.requireReadable(collection.mapping(), filter));
    var _ = options.choice("is_hidden", "false");
    Boolean writeIndex =
        options.text("is_write_index") == null ? null : options.flag("is_write_index", false);
    return new AliasJson(Names.requireIndexName(name), filter, writeIndex);
  }

  Alias.Action addTo(CollectionEntry collection) {
    return addTo(collection.id());
  }

  Alias.Add addTo(int collection) {
    return new Alias.Add(collection, name, filter, writeIndex);
  }
}
