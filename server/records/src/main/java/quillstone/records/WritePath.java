package quillstone.records;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.function.LongSupplier;
import quillstone.api.index.DynamicDocuments;
import quillstone.model.document.Documents;
import quillstone.model.schema.CollectionEntry;
import quillstone.records.backup.RestoreGate;
import quillstone.records.backup.RestoredTies;
import quillstone.records.backup.RestoringReads;
import quillstone.records.lineage.CollectionService;
import quillstone.records.lineage.CollectionService.Entrance;
import quillstone.records.lineage.JoinGate;
import quillstone.records.lineage.LineageDocuments;
import quillstone.records.lineage.PartingGate;
import quillstone.records.lineage.StandbyDocuments;
import quillstone.records.reindex.FollowedDocuments;
import quillstone.records.reindex.HandoverGate;

/** All that stands between a write or a read by id and the coordinator that runs it. */
public final class WritePath {
  private WritePath() {}

  /** Each path {@link #of} a collection, with a count of the clients' takedowns that fail. */
  public static CollectionService.Path measuredIn(MeterRegistry meters) {
    Counter failed =
        Counter.builder("quillstone.takedowns.failed")
            .description("Takedowns that were refused for the moment, or whose outcome is unknown")
            .register(meters);
    return (service, entry, entrance) -> {
      Documents path = of(service, entry, entrance);
      return entrance == Entrance.CLIENT ? new CountedTakedowns(path, failed) : path;
    };
  }

  /** From the inside out, so a call passes the last line first. */
  public static Documents of(CollectionService service, CollectionEntry entry, Entrance entrance) {
    CollectionService.Means means = service.means();
    LongSupplier nanos = service::nanos;
    int id = entry.id();

    // A takedown holds in the whole lineage before any answer shows it.
    Documents path =
        new LineageDocuments(entry, means.documents(), service::catalog, service.finished(), nanos);
    // Nothing vouches for a document that a pending join would take down.
    path = new JoinGate(path, id, means.documents(), service::catalog, nanos);
    // A feed that is replayed during a restore undoes nothing that the backup has.
    path = new RestoredTies(path, nanos);
    // The collection is routed before a write names a routing.
    path = new RoutingGate(path, means.controllers(), entry);
    // A write that could lose to a restore's copy is refused.
    path = new RestoreGate(path, means.controllers(), id);
    if (entrance == Entrance.ON_SITE) {
      return path;
    }
    // A takedown is at the required standbys before it is acknowledged.
    path = new StandbyDocuments(path, id, means.standbys(), service::catalog, nanos);
    if (entrance == Entrance.CLIENT) {
      // No takedown is acknowledged that a move of its alias leaves behind.
      path = new PartingGate(path, entry, service);
      // A copy that is being swapped in has each version before an answer shows it.
      path = new FollowedDocuments(path, entry, service, service.indices());
      // It takes writes only once the old index takes none under that name.
      path = HandoverGate.around(path, entry, service);
      // No id is called absent that a restore may yet bring.
      path = new RestoringReads(path, means.controllers(), id, nanos);
    }
    // The mapping first gains a put's new fields.
    return new DynamicDocuments(path, service, entry);
  }
}
