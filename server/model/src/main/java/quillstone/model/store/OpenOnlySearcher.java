package quillstone.model.store;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.CollectionCatalog;

/**
 * Declines the shards of a collection that has been deleted. That gets no later takedown of its
 * lineage, and a coordinator which is cut off from the controllers may still ask for it.
 */
public final class OpenOnlySearcher implements ShardSearcher {
  private record Known(CollectionCatalog catalog, ShardSet deleted) {
    Known(CollectionCatalog catalog) {
      this(catalog, catalog.closing().union(catalog.dropped()));
    }
  }

  private final ShardSearcher searcher;
  private final Supplier<CollectionCatalog> catalogs;
  private volatile Known known;

  public OpenOnlySearcher(ShardSearcher searcher, Supplier<CollectionCatalog> catalogs) {
    this.searcher = searcher;
    this.catalogs = catalogs;
    known = new Known(catalogs.get());
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // It is the same instance until it changes.
  public void search(List<? extends Job> jobs) {
    CollectionCatalog catalog = catalogs.get();
    Known now = known;
    if (now.catalog != catalog) {
      now = new Known(catalog);
      known = now;
    }
    var open = new ArrayList<Job>(jobs.size());
    for (Job job : jobs) {
      // Only a trial spans collections, and it finds nothing.
      if (now.deleted.containsAll(job.shards())) {
        job.decline(job.shards());
      } else {
        open.add(job);
      }
    }
    searcher.search(open);
  }

  @Override
  public int parallelism() {
    return searcher.parallelism();
  }
}
