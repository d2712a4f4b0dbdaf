package quillstone.replication.replica;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quillstone.control.Controllers;
import quillstone.control.shards.Group;
import quillstone.control.shards.Groups;
import quillstone.control.shards.ShardCommand;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.runtime.Loop;
import quillstone.model.runtime.Network;
import quillstone.model.store.ShardStore;
import quillstone.replication.Placement;
import quillstone.replication.ReplicationSettings;
import quillstone.replication.legacy.Renumbering;
import quillstone.replication.log.Cursors;
import quillstone.replication.log.Fence;
import quillstone.replication.log.LogReader.Opened;
import quillstone.replication.message.Exchanges;
import quillstone.replication.message.LinkProbes;
import quillstone.replication.message.Protocols;
import quillstone.replication.message.Request;
import quillstone.replication.storage.ExistenceClaims;
import quillstone.replication.storage.History;
import quillstone.replication.storage.Holdings;
import quillstone.replication.storage.Imports;
import quillstone.replication.storage.Intake;
import quillstone.replication.storage.PutScreen;
import quillstone.replication.storage.Trimmer;
import quillstone.replication.storage.Watermark;

/** The parts of a node that has booted, which all its groups share. */
final class ReplicaContext {
  private static final long SUBMIT_NANOS = SECONDS.toNanos(5);

  final NodeId self;
  final long boot;
  final Loop loop;
  final Network network;
  final ShardStore store;
  final ReplicationSettings settings;
  final MeterRegistry meters;
  final Placement placement;
  final Exchanges exchanges;
  final LinkProbes sourceProbes;
  final Holdings holdings;
  final History history;
  final Intake intake;
  final ExistenceClaims existence;
  final PutScreen screen;
  final Renumbering renumbering;
  final Fence fence;
  final Trimmer trimmer;
  final Watermark watermark;
  final Pacer moves;
  final Counter fetched;
  final Counter compared;
  final Counter imported;
  final Imports imports;
  final KeptLogs keptLogs;
  final LostCopies lostCopies;
  final SupersededCopies supersededCopies;
  final PeerPlaces peerPlaces;
  final TransferTurns turns = new TransferTurns();
  final CarriedCopies carried = new CarriedCopies();
  final EarlierOverrides earlierOverrides;

  /** The one recovery that may take room for erasure. Two would each count on the same room. */
  @Nullable ErasureRoomClaim overdrawing;

  private final Controllers controllers;
  private List<NodeId> silentSources = List.of();
  private Groups seatedIn;
  private ShardSet seatedWith;
  private NodeSeats seating;

  ReplicaContext(
      ReplicaEnvironment outside, Opened opened, long boot, Holdings holdings, History history) {
    this.self = outside.network().self();
    this.boot = boot;
    this.loop = outside.loop();
    this.network = outside.network();
    this.store = outside.store();
    this.settings = outside.settings();
    this.meters = outside.meters();
    this.controllers = outside.controllers();
    this.holdings = holdings;
    this.history = history;
    this.placement = new Placement(loop, controllers);
    this.exchanges = new Exchanges(loop, network, placement, Protocols.TO_PEER);
    this.sourceProbes =
        new LinkProbes(
            loop, exchanges, placement, new Request.Hello(), silent -> silentSources = silent);
    this.intake = new Intake(loop, opened, boot, holdings, history, settings);
    this.existence =
        new ExistenceClaims(
            loop,
            () -> outside.controllers().state().featureVersion() >= FeatureVersion.ROUTED_ORDER);
    this.screen = new PutScreen(loop, store);
    this.renumbering = new Renumbering(loop, store, placement, holdings, intake, screen, settings);
    this.fence = new Fence(outside.disk());
    this.keptLogs = new KeptLogs(this, outside.disk(), opened.unreadable());
    this.trimmer =
        new Trimmer(loop, intake, opened.writer(), keptLogs.gone(), history, store, settings);
    this.watermark =
        new Watermark(loop, outside.disk(), store, opened.writer(), holdings, intake, trimmer);
    this.moves = new Pacer(loop, settings.moveBytesPerSecond());
    this.fetched = meters.counter("quillstone.replica.fetched.changes");
    this.compared = meters.counter("quillstone.replica.compared.shards");
    this.imported = meters.counter("quillstone.replica.imported.shards");
    this.imports = new Imports(loop, intake);
    this.lostCopies = new LostCopies(store, holdings);
    this.supersededCopies = new SupersededCopies(this);
    this.peerPlaces = new PeerPlaces(self, placement);
    this.earlierOverrides = new EarlierOverrides(this);
    this.seatedIn = placement.groups();
    this.seatedWith = earlierOverrides.doubtful();
    this.seating = NodeSeats.of(earlierOverrides.assumedGroups(), self, boot);
  }

  NodeSeats seating() {
    if (!seatedIn.equals(placement.groups()) || !seatedWith.equals(earlierOverrides.doubtful())) {
      seatedIn = placement.groups();
      seatedWith = earlierOverrides.doubtful();
      seating = NodeSeats.of(earlierOverrides.assumedGroups(), self, boot);
    }
    return seating;
  }

  /** The shards for which this node counts in quorums and may prove itself fresh. */
  ShardSet serving() {
    return seating().serving().intersect(holdings.knowledge().recovered());
  }

  /** The shards that have got all that they will from peers. */
  ShardSet repaired() {
    return earlierOverrides.isOnRecord()
        ? serving().union(seating().handingOver().intersect(holdings.held()))
        : ShardSet.EMPTY;
  }

  /** The shards whose unreadable files may have the last copies of writes. */
  ShardSet overridden() {
    List<Group> groups = seating().groups().stream().filter(Group::overridden).toList();
    return placement.groups().leftOutAt(self).union(ShardSet.unionOf(groups, Group::shards));
  }

  /** The nodes that have not answered since a move, or a recovery without room, asked them. */
  List<NodeId> silentSources() {
    return silentSources;
  }

  /** How far this node has caught up with each log, its own included. */
  Cursors vouched() {
    return holdings.knowledge().vouchedAt(self, intake.end());
  }

  void reportLogEnd() {
    controllers.reportLogEnd(intake.end());
  }

  /**
   * Tries a command once, and says whether the controllers answered. Its effect is known by then.
   */
  void submit(ShardCommand command, Consumer<Boolean> then) {
    loop.when(
        controllers.submit(command, SUBMIT_NANOS),
        _ -> {
          placement.refresh();
          then.accept(true);
        },
        _ -> then.accept(false));
  }
}
