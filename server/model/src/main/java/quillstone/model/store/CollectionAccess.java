package quillstone.model.store;

import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.document.Documents;
import quillstone.model.document.WriteTerms;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Gate;
import quillstone.model.search.Searches;

/** A coordinator's way to each collection. Any thread may call it, and no call blocks. */
public interface CollectionAccess {
  /** The last that this node heard of. It is the same instance until it changes. */
  CollectionCatalog catalog();

  /** Asks the controllers. It fails if they do not answer in time. */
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

  /**
   * Changes a collection's mapping, and completes once this node's catalog has the change. It fails
   * as a call of {@link CollectionAdmin} does.
   *
   * @param edit gives a mapping that {@linkplain Mapping#continues continues} the latest. It may
   *     run several times, on a thread that may block, and what it throws fails the call
   */
  CompletableFuture<Void> remap(int id, UnaryOperator<Mapping> edit, long timeoutNanos);

  /**
   * Completes once every takedown that a member of the collection's lineage had at the call holds
   * in them all. It fails with a 503 if that is not known in time.
   */
  CompletableFuture<Void> finishTakedowns(int id, WriteTerms terms);

  /** The cluster's, as far as this node has heard. */
  default int featureVersion() {
    return FeatureVersion.LATEST;
  }

  /** False while some node is of {@code 5c2822c0}. */
  default boolean isUpgraded() {
    return true;
  }

  /** One for all collections. */
  Gate gate();
}
