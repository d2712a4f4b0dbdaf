package quillstone.search;

import io.micrometer.core.instrument.Counter;
import org.jspecify.annotations.Nullable;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.search.account.SearchHeap;
import quillstone.search.facet.BucketTables;
import quillstone.search.remember.RankingMemory;
import quillstone.search.table.YoungTier;
import quillstone.store.IndexFollower;
import quillstone.store.SnapshotSource;

/** What all searches of a node share. */
record SearchContext(
    CollectionSpec collection,
    SnapshotSource source,
    SearchHeap heap,
    BucketTables bucketTables,
    Counter tableRankings,
    @Nullable RankingMemory rankings,
    @Nullable YoungTier youngTier) {
  /** Starts the source's young tier, if it can have one. */
  SearchContext(
      CollectionSpec collection,
      SnapshotSource source,
      SearchHeap heap,
      BucketTables bucketTables,
      Counter tableRankings,
      RankingMemory rankings) {
    this(
        collection,
        source,
        heap,
        bucketTables,
        tableRankings,
        rankings,
        follow(collection, source.feed()));
    source.afterErasure(rankings::clear);
  }

  /** The same for a mapping that continues the last. */
  SearchContext with(Mapping later) {
    if (youngTier != null) {
      youngTier.extend(later);
    }
    return new SearchContext(
        collection.with(later), source, heap, bucketTables, tableRankings, rankings, youngTier);
  }

  /** The same for searches that neither remember nor recall. */
  SearchContext forgetful() {
    return new SearchContext(
        collection, source, heap, bucketTables, tableRankings, null, youngTier);
  }

  private static @Nullable YoungTier follow(
      CollectionSpec collection, IndexFollower.@Nullable Feed feed) {
    if (feed == null) {
      return null;
    }
    var tier = new YoungTier(collection.mapping(), feed, System::nanoTime);
    feed.attach(tier);
    return tier;
  }
}
