package quillstone.replication.coordinator;

import io.micrometer.core.instrument.MeterRegistry;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import quillstone.control.Controllers;
import quillstone.model.runtime.Loop;
import quillstone.model.runtime.Network;
import quillstone.replication.Placement;
import quillstone.replication.ReplicationSettings;
import quillstone.replication.coordinator.Batcher.Step;
import quillstone.replication.message.Exchanges;
import quillstone.replication.message.Protocols;
import quillstone.replication.message.Request.Intent;

/** What the steps of all operations share, and the way from one step to the next. */
final class Quorums {
  final Loop loop;
  final Exchanges exchanges;
  final Grace grace;
  final Marker marker;

  private final long lingerNanos;
  private final Map<Intent, Batcher<Operation>> surveys = new EnumMap<>(Intent.class);
  private final Batcher<Storing.Item> stores;
  private long clock;

  Quorums(
      Loop loop,
      Network network,
      Controllers controllers,
      ReplicationSettings settings,
      MeterRegistry meters) {
    var placement = new Placement(loop, controllers);
    this.loop = loop;
    this.exchanges = new Exchanges(loop, network, placement, Protocols.TO_COORDINATOR);
    this.grace = new Grace(loop, settings.graceNanos());
    this.marker = new Marker(loop, controllers, meters);
    this.lingerNanos = settings.lingerNanos();
    this.stores =
        new Batcher<>(
            loop,
            placement,
            settings,
            () -> 0,
            new Step<>(
                Storing.Item::operation,
                item -> item.change().body().length,
                batch -> new Storing(this, batch).start()));
    var survey =
        new Step<Operation>(
            operation -> operation, Operation::bodyBytes, b -> new Surveying(this, b).start());
    for (Intent intent : List.of(Intent.values())) {
      surveys.put(intent, new Batcher<>(loop, placement, settings, this::linger, survey));
    }
    placement.watch(exchanges::endOldViews);
  }

  /** Starts the operation, or starts it again if it has written nothing. */
  void survey(Operation operation) {
    // Deletes travel with puts, unless that has failed once: they may use room that puts may not.
    boolean withPuts = operation.intent() == Intent.REMOVE && operation.surveys() == 0;
    Objects.requireNonNull(surveys.get(withPuts ? Intent.PUT : operation.intent())).add(operation);
  }

  void store(Storing.Item item) {
    stores.add(item);
  }

  /** A clock above every one that this coordinator has heard of. */
  long nextClock() {
    return ++clock;
  }

  void heardOf(long otherClock) {
    clock = Math.max(clock, otherClock);
  }

  /** A lone write leaves at once. Under load all kinds leave together, on the next beat. */
  private long linger() {
    return exchanges.isIdle() || lingerNanos == 0
        ? 0
        : lingerNanos - Math.floorMod(loop.nanos(), lingerNanos);
  }
}
