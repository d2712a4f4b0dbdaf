package quillstone.model.store;

import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import quillstone.model.document.Documents;
import quillstone.model.document.WriteTerms;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Gate;
import quillstone.model.search.Searches;

/** One collection that never changes, with no cluster around it: a warm-up's, or a test's. */
public record SoleCollection(CollectionCatalog catalog, Documents documents, Searches searches)
    implements CollectionAccess {
  public SoleCollection(CollectionSpec spec, Documents documents, Searches searches) {
    this(CollectionCatalog.of(spec), documents, searches);
  }

  @Override
  public CompletableFuture<CollectionCatalog> latest(long timeoutNanos) {
    return CompletableFuture.completedFuture(catalog);
  }

  @Override
  public Documents documentsOf(CollectionEntry collection) {
    return documents;
  }

  @Override
  public Searches searchesOf(CollectionEntry collection) {
    return searches;
  }

  @Override
  public CompletableFuture<Void> remap(int id, UnaryOperator<Mapping> edit, long timeoutNanos) {
    return CompletableFuture.failedFuture(
        new IllegalArgumentException("this mapping cannot change"));
  }

  @Override
  public CompletableFuture<Void> finishTakedowns(int id, WriteTerms terms) {
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public Gate gate() {
    return searches.gate();
  }
}
