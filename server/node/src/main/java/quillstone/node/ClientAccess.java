package quillstone.node;

import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import quillstone.control.Controllers;
import quillstone.model.document.Documents;
import quillstone.model.document.WriteTerms;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Gate;
import quillstone.model.search.Searches;
import quillstone.model.store.CollectionAccess;
import quillstone.records.backup.RestoringSearches;
import quillstone.records.lineage.CollectionService;
import quillstone.replication.coordinator.Coordinator;

/** The collections as clients' requests reach them. */
record ClientAccess(
    CollectionService access, SearchContact contact, Coordinator writes, Controllers controllers)
    implements CollectionAccess {
  @Override
  public boolean isUpgraded() {
    return access.isUpgraded();
  }

  @Override
  public int featureVersion() {
    return controllers.state().featureVersion();
  }

  @Override
  public CollectionCatalog catalog() {
    return access.catalog();
  }

  @Override
  public CompletableFuture<CollectionCatalog> latest(long timeoutNanos) {
    return access.latest(timeoutNanos);
  }

  @Override
  public Documents documentsOf(CollectionEntry collection) {
    return access.documentsOf(collection, CollectionService.Entrance.CLIENT);
  }

  @Override
  public Searches searchesOf(CollectionEntry collection) {
    return new RestoringSearches(
        new PacingSearches(
            UpgradingSearches.around(access.searchesOf(collection), collection, this),
            contact,
            writes),
        controllers,
        collection.id(),
        System::nanoTime);
  }

  @Override
  public CompletableFuture<Void> remap(int id, UnaryOperator<Mapping> edit, long timeoutNanos) {
    return access.remap(id, edit, timeoutNanos);
  }

  @Override
  public CompletableFuture<Void> finishTakedowns(int id, WriteTerms terms) {
    return access.finishTakedowns(id, terms);
  }

  @Override
  public Gate gate() {
    return access.gate();
  }
}
