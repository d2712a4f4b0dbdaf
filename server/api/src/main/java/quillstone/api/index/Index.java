package quillstone.api.index;

import java.util.Collection;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import quillstone.api.mapping.PutValidator;
import quillstone.model.document.Documents;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.search.Searches;
import quillstone.model.store.CollectionAccess;

/**
 * A collection, as some name leads to it.
 *
 * @param filter the JSON of the query that limits what the name shows, or empty
 * @param secret whether the caller may learn nothing of what the filter hides, even from scores
 * @param puts checks the documents that are put
 */
public record Index(
    CollectionEntry entry,
    String filter,
    Documents documents,
    Searches searches,
    Supplier<PutValidator> puts,
    boolean secret) {
  public String name() {
    return entry.name();
  }

  public CollectionSpec spec() {
    return entry.spec();
  }

  /** What all names of one collection share. */
  static Index of(CollectionEntry entry, CollectionAccess access) {
    var validator = new AtomicReference<PutValidator>();
    return new Index(
        entry,
        "",
        access.documentsOf(entry),
        access.searchesOf(entry),
        () ->
            validator.updateAndGet(
                made ->
                    made == null
                        ? new PutValidator(entry.spec().mapping(), entry.aliases())
                        : made),
        /* secret= */ false);
  }

  public Index searchedBy(Searches other) {
    return new Index(entry, filter, documents, other, puts, secret);
  }

  Index keptSecret() {
    return new Index(entry, filter, documents, searches, puts, true);
  }

  /** For a key that may know nothing of its other aliases. */
  Index withDiscreetPuts() {
    return new Index(entry, filter, documents, searches, () -> puts.get().discreet(), secret);
  }

  Index limitedTo(String other) {
    return new Index(entry, other, documents, searches, puts, secret);
  }

  /** What any of some filters shows, and none of some others. */
  Index limitedToAny(Collection<String> filters, Collection<String> excluded) {
    List<String> distinct = filters.stream().distinct().toList();
    return limitedTo(
        distinct.size() == 1 && excluded.isEmpty()
            ? distinct.getFirst()
            : "{\"bool\":{\"should\":[%s],\"minimum_should_match\":1,\"must_not\":[%s]}}"
                .formatted(String.join(",", distinct), String.join(",", excluded)));
  }
}
