package quillstone.api.mapping;

import quillstone.http.ApiException;
import quillstone.model.schema.Mapping;

/**
 * Refuses a search that names a field which is not indexed. Such a field matches nothing, so
 * excluding by it would exclude nothing, and a misspelt one would look like a search with no hits.
 */
public final class UnmappedFields {
  /** The option by which a request lifts the refusal. */
  public static final String OPTION = "ignore_unmapped";

  /** The type of its refusals. */
  public static final String IN_SEARCH = "query_shard_exception";

  /** The type of a strict mapping's refusal of a document with such a field. */
  public static final String IN_PUT = "strict_dynamic_mapping_exception";

  private UnmappedFields() {}

  /** For a name or pattern that fits no field. Throws unless it is to be ignored. */
  public static void requireIgnored(Mapping mapping, String name) {
    if (!mapping.ignores(name)) {
      throw new ApiException(
          400,
          IN_SEARCH,
          (mapping.unindexed().stream().anyMatch(field -> field.name().equals(name))
                  ? "field [%s] is not indexed: set [%s] to take it as empty in every document"
                  : "the mapping has no field [%s]: correct the name, or set [%s] to take it as empty in every document")
              .formatted(name, OPTION));
    }
  }
}
