package quillstone.replication.coordinator;

import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import quillstone.control.Controllers;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.document.Outcome;
import quillstone.model.document.Version;
import quillstone.model.runtime.Loop;
import quillstone.model.runtime.Network;
import quillstone.replication.Placement;
import quillstone.replication.ReplicationSettings;
import quillstone.replication.coordinator.Batcher.Step;
import quillstone.replication.message.Exchanges;
import quillstone.replication.message.LinkProbes;
import quillstone.replication.message.Protocols;
import quillstone.replication.message.Request.Intent;

/** What the steps of all operations share, and the way from one step to the next. */
final class Quorums {
  /** So that some of a window is being indexed while the rest travels. */
  private static final int BATCHES_PER_WINDOW = 4;

  final Loop loop;
  final Placement placement;
  final Exchanges exchanges;
  final Grace grace;
  final Laggards laggards;
  final Marker marker;
  final LinkProbes probes;
  final ClaimReleases releases;
  final AcknowledgementNotices notices;

  private final Map<Intent, Batcher<Operation>> versionRounds = new EnumMap<>(Intent.class);
  private final Map<StoreRound.Kind, Batcher<StoreRound.Item>> stores =
      new EnumMap<>(StoreRound.Kind.class);
  private final Controllers controllers;
  private final BulkWindows windows;
  private long clock;

  Quorums(
      Loop loop,
      Network network,
      Controllers controllers,
      ReplicationSettings settings,
      LoadPacer pacer,
      MeterRegistry meters) {
    this.placement = new Placement(loop, controllers);
    this.loop = loop;
    this.controllers = controllers;
    this.exchanges = new Exchanges(loop, network, placement, Protocols.TO_COORDINATOR);
    this.releases = new ClaimReleases(loop, placement, exchanges);
    this.notices =
        new AcknowledgementNotices(
            loop, placement, exchanges, () -> hasFeature(FeatureVersion.SUCCESSION));
    this.grace = new Grace(loop, settings.graceNanos());
    this.laggards = new Laggards(loop, pacer);
    this.marker = new Marker(loop, controllers, meters);
    this.probes =
        new LinkProbes(loop, exchanges, placement, Protocols.PROBE, controllers::reportUnreached);
    this.windows =
        new BulkWindows(loop, placement, settings.windowBytes(), pacer, this::readVersions);
    var presence = new PresenceCheck(loop, this::store);
    long storeBytes = Math.min(settings.batchBytes(), settings.windowBytes() / BATCHES_PER_WINDOW);
    for (StoreRound.Kind kind : StoreRound.Kind.values()) {
      var store =
          new Step<StoreRound.Item>(
              StoreRound.Item::operation,
              item -> Operation.OVERHEAD_BYTES + item.change().body().length,
              Math.max(1, storeBytes),
              batch ->
                  new StoreRound(this, kind, presence.screen(withinTheirViews(batch))).start());
      stores.put(kind, new Batcher<>(loop, placement, settings, store));
    }
    var readVersions =
        new Step<Operation>(
            operation -> operation,
            Operation::bodyBytes,
            settings.batchBytes(),
            batch -> new VersionRound(this, batch).start());
    for (Intent intent : List.of(Intent.values())) {
      versionRounds.put(intent, new Batcher<>(loop, placement, settings, readVersions));
    }
    placement.watch(exchanges::endOldViews);
  }

  /** Takes up the latest state, from which a caller may have had its collection. */
  void refresh() {
    placement.refresh();
  }

  boolean hasFeature(int version) {
    return controllers.state().featureVersion() >= version;
  }

  /** Starts an operation of a large call, once its turn has come. */
  void enqueue(Operation operation) {
    windows.enqueue(operation);
  }

  /** Starts the operation, or starts it again if it has written nothing. */
  void readVersions(Operation operation) {
    // Deletes travel with puts, unless that has failed once: they may use room that puts may not.
    boolean withPuts = operation.intent() == Intent.REMOVE && operation.versionRounds() == 0;
    Objects.requireNonNull(versionRounds.get(withPuts ? Intent.PUT : operation.intent()))
        .add(operation);
  }

  /** Starts a write again whose version would not have ranked above the one that it read. */
  void startAgainAbove(Operation operation, Version read, long view) {
    if (read.latestStamp().view() <= view) {
      if (read.isByBallot()) {
        operation.goByBallot(); // Controllers that lost entries may not know that it is routed.
      }
      // Another write took its stamp later, and was stored before this one's look-up.
      heardOf(read.latestStamp().clock());
      readVersions(operation);
    } else {
      operation.finish(
          new Outcome.Refused(
              Outcome.Reason.NO_MAJORITY,
              "[%s] was written in a later view than the controllers know of, so they have lost entries: only a takedown can replace it"
                  .formatted(operation.key().id())));
    }
  }

  /** The others start again, since what their version rounds learned of promises is out of date. */
  private Batcher.Batch<StoreRound.Item> withinTheirViews(Batcher.Batch<StoreRound.Item> batch) {
    var kept = new ArrayList<StoreRound.Item>(batch.items().size());
    for (StoreRound.Item item : batch.items()) {
      if (!item.mayBeSentIn(batch.scope().view())) {
        readVersions(item.operation());
      } else if (item.needsNewStamp()) {
        item.operation().proposer(this).tryAgain();
      } else {
        kept.add(item);
      }
    }
    return new Batcher.Batch<>(batch.group(), batch.scope(), kept);
  }

  void store(StoreRound.Item item) {
    Objects.requireNonNull(stores.get(item.kind())).add(item);
  }

  /** A clock above every one that this coordinator has heard of. */
  long nextClock() {
    return ++clock;
  }

  void heardOf(long otherClock) {
    clock = Math.max(clock, otherClock);
  }
}
