package quillstone.records.reindex;

import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import quillstone.api.index.Indices;
import quillstone.control.state.CollectionCommand.AdvanceCopy;
import quillstone.http.ApiException;
import quillstone.model.document.Requester;
import quillstone.model.schema.Copy;
import quillstone.records.jobs.ByQueryApi;
import quillstone.records.jobs.Retries;
import quillstone.records.lineage.CollectionService;
import quillstone.records.listing.Listings;

/**
 * Does for a job's searches what {@link FollowedDocuments} does for reads by id. A write that was
 * never acknowledged can hide a match in the source, behind the walk of a swap, and nothing tells
 * the job which id that is. So the copy catches up once more, or else the swap begins again.
 */
public record WatchedCopies(CollectionService collections, Indices indices, Listings listings)
    implements ByQueryApi.Copies {
  @Override
  public void catchUp(int source, BooleanSupplier wanted) {
    var catchUp = new CatchUp(collections, indices, listings, Retries.PATIENCE_NANOS, wanted);
    for (Copy edge : collections.catalog().copies().from(source)) {
      try {
        if (edge.isWatched()) {
          catchUp.run(edge);
        }
      } catch (ApiException | CompletionException | IllegalArgumentException _) {
        if (wanted.getAsBoolean()) {
          var _ =
              collections
                  .give(AdvanceCopy.of(edge, AdvanceCopy.Step.ABANDON), Requester.INSIDE)
                  .join();
        }
      }
    }
  }
}
