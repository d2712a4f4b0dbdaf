package quillstone.model.store;

import java.util.concurrent.CompletableFuture;
import quillstone.model.document.Documents;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.search.Gate;
import quillstone.model.search.Searches;

/** A coordinator's way to each collection. Any thread may call it, and no call blocks. */
public interface CollectionAccess {
  /** The last that this node heard of. It is the same instance until it changes. */
  CollectionCatalog catalog();

  /** Asks the controllers. If they do not answer in time, it gives the last that was heard of. */
  CompletableFuture<CollectionCatalog> latest(long timeoutNanos);

  /**
   * Its takedowns hold in the collection's whole lineage. Once the entry has changed, it refuses
   * with {@link quillstone.model.document.Outcome.Reason#INDEX_CHANGED}.
   */
  Documents documentsOf(CollectionEntry collection);

  /**
   * An answer is of use only if the entry is still {@linkplain CollectionCatalog#isCurrent current}
   * after it.
   */
  Searches searchesOf(CollectionEntry collection);

  /** One for all collections. */
  Gate gate();
}
