package quillstone.control.state;

import static java.util.Objects.requireNonNull;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import quillstone.model.schema.Alias;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.Mapping;

/**
 * What a {@link Delta}'s catalog leaves out, because the node has it already. Mappings and aliases
 * can take a hundred megabytes, and a new field must not cost that for every node.
 *
 * @param mappings the ids of the collections whose mapping has not changed
 * @param aliases those of the collections whose aliases have not
 */
public record Omissions(List<Integer> mappings, List<Integer> aliases) {
  private static final Mapping BLANK = new Mapping(List.of(), 0, 0);

  CollectionCatalog cutFrom(CollectionCatalog whole) {
    return replace(whole, _ -> BLANK, _ -> Map.of());
  }

  /** The whole catalog, for a node that holds one from the start of the delta or later. */
  CollectionCatalog fillIn(CollectionCatalog cut, CollectionCatalog held) {
    return replace(
        cut,
        id -> requireNonNull(held.ownerOf(id)).spec().mapping(),
        id -> requireNonNull(held.ownerOf(id)).aliases());
  }

  private CollectionCatalog replace(
      CollectionCatalog catalog,
      IntFunction<Mapping> mappingOf,
      IntFunction<Map<String, Alias>> aliasesOf) {
    var withMapping = new HashSet<>(mappings);
    var withAliases = new HashSet<>(aliases);
    return catalog.withEntries(
        catalog.entries().stream()
            .map(it -> withMapping.contains(it.id()) ? it.with(mappingOf.apply(it.id())) : it)
            .map(it -> withAliases.contains(it.id()) ? it.with(aliasesOf.apply(it.id())) : it)
            .toList());
  }
}
