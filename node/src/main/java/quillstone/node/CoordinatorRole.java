package quillstone.node;

import java.util.List;
import quillstone.control.Controllers;
import quillstone.http.CollectionApi;
import quillstone.http.server.Route;
import quillstone.model.schema.Archive;
import quillstone.replication.ReplicationSettings;
import quillstone.replication.coordinator.Coordinator;
import quillstone.replication.coordinator.MarkReader;
import quillstone.scatter.SearchCoordinator;
import quillstone.scatter.Tuning;

/** Runs clients' writes and searches. Each has its own loop, so that a bulk delays no query. */
final class CoordinatorRole {
  private CoordinatorRole() {}

  static List<Route> start(Machine machine, Controllers controllers, Archive archive) {
    var network = machine.network();
    var metrics = machine.metrics();
    var settings = ReplicationSettings.DEFAULT;
    var documents =
        Coordinator.start(machine.newLoop("writes"), network, controllers, settings, metrics);
    var searches =
        SearchCoordinator.start(
            machine.newLoop("searches"),
            network,
            () -> controllers.state().shardMap(),
            new MarkReader(controllers, settings, metrics),
            Tuning.DEFAULT,
            metrics);
    return CollectionApi.routes(archive, documents, searches);
  }
}
