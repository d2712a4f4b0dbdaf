package quillstone.api.index;

import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import quillstone.model.document.Documents;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.SourceParser;
import quillstone.model.search.Searches;
import quillstone.model.store.CollectionAccess;

/**
 * A collection, as some name leads to it.
 *
 * @param filter the JSON of the query that limits what the name shows, or empty
 * @param sources checks the documents that are put
 */
public record Index(
    CollectionEntry entry,
    String filter,
    Documents documents,
    Searches searches,
    Supplier<SourceParser> sources) {
  public String name() {
    return entry.name();
  }

  public CollectionSpec spec() {
    return entry.spec();
  }

  /** What all names of one collection share. */
  static Index of(CollectionEntry entry, CollectionAccess access) {
    var parser = new AtomicReference<SourceParser>();
    return new Index(
        entry,
        "",
        access.documentsOf(entry),
        access.searchesOf(entry),
        () ->
            parser.updateAndGet(
                made -> made == null ? new SourceParser(entry.spec().mapping()) : made));
  }

  Index limitedTo(String other) {
    return new Index(entry, other, documents, searches, sources);
  }

  /** What this name and another show together. */
  Index or(Index other) {
    if (filter.equals(other.filter)) {
      return this;
    }
    return limitedTo(
        filter.isEmpty() || other.filter.isEmpty()
            ? ""
            : "{\"bool\":{\"should\":[" + filter + "," + other.filter + "]}}");
  }
}
