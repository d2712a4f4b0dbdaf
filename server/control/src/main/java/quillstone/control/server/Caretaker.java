package quillstone.control.server;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.control.ControlSettings;
import quillstone.control.Founding;
import quillstone.control.log.Memory;
import quillstone.control.placement.Layout;
import quillstone.control.placement.Planner;
import quillstone.control.shards.Group;
import quillstone.control.shards.Groups;
import quillstone.control.shards.ShardCommand;
import quillstone.control.shards.ShardLedger;
import quillstone.control.state.CollectionCommand;
import quillstone.control.state.Command;
import quillstone.control.state.Hold;
import quillstone.control.state.Ledger;
import quillstone.control.state.ReplacedIndices;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.LogPosition;
import quillstone.model.runtime.Loop;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.LateFields;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.Readings;

/** The commands that the leader gives of its own accord: creation, registration and repair. */
public final class Caretaker {
  private static final Logger LOG = LoggerFactory.getLogger(Caretaker.class);

  /** While nothing moves, the planner runs at every so many ticks. */
  private static final int IDLE_TICKS = 4;

  private static final Command TRACK_HOLDERS =
      new Command.OnShards(new ShardCommand.TrackHolders());

  private final Loop loop;
  private final Founding founding;

  private final ControlSettings settings;
  private final Attendance attendance;
  private final Consumer<Command> propose;
  private @Nullable NodeId veteran;
  private @Nullable String objection;
  private long ticksLed;
  private boolean busy;
  private final ReplacedIndices replaced = new ReplacedIndices();
  private final MoveProgress progress = new MoveProgress();
  private List<String> obstacles = List.of();
  private Map<NodeId, ShardSet> moves = Map.of();

  public Caretaker(
      Loop loop,
      Founding founding,
      ControlSettings settings,
      Attendance attendance,
      Consumer<Command> propose) {
    this.loop = loop;
    this.founding = founding;

    this.settings = settings;
    this.attendance = attendance;
    this.propose = propose;
  }

  /** Acts, as the leader, on a node's heartbeat. */
  public void welcome(Member member, Memory memory, Ledger ledger) {
    Ledger.Enrolment enrolled = ledger.roster().get(member.id());
    if (enrolled == null || !enrolled.member().equals(member)) {
      propose.accept(new Command.Register(member));
    }
    if (enrolled == null && wasDrained(member.id(), memory, ledger.shards())) {
      // In the same entry, so that the planner never sees it as a new node.
      propose.accept(new Command.Drain(member.id(), true));
    }
  }

  /**
   * A data node leaves the list only if drained. Its name is free for a new node with an empty
   * folder, unless the cluster still asks to see its disk.
   */
  private static boolean wasDrained(NodeId unlisted, Memory memory, ShardLedger shards) {
    return !shards.formerHolders().shardsOf(unlisted).isEmpty()
        || (memory.cluster() != 0 && shards.logs().containsKey(unlisted));
  }

  /** Notes a node that belongs to a cluster, while this controller knows of none. */
  public void noteVeteran(NodeId node) {
    veteran = node;
  }

  /** Notes why a node was left out, while there is no cluster that could turn it away. */
  public void noteObjection(String why) {
    objection = why;
  }

  public void tick(boolean leading, @Nullable Ledger ledger) {
    ticksLed = leading ? ticksLed + 1 : 0;
    if (leading && ledger == null) {
      foundIfReady();
    } else if (leading && ledger != null) {
      keepRecords(ledger.shards());
      endHolds(ledger);
    }
    CollectionEntry due =
        ledger == null ? null : replaced.due(ledger, attendance::vitalsOf, loop.nanos());
    if (leading && due != null) {
      LOG.info("Deleting [{}], which a swap has replaced", due.name());
      propose.accept(
          new Command.OnCollections(CollectionCommand.Rename.deleting(List.of(due.id()))));
    }
    // A new leader may itself have been cut off, so every node first gets time to be heard.
    boolean knowsWhoIsAlive = ticksLed * settings.heartbeatNanos() > settings.silenceNanos();
    if (ledger == null || !knowsWhoIsAlive) {
      obstacles = List.of();
      moves = Map.of();
      progress.note(0, loop.nanos());
    } else if (busy || ticksLed % IDLE_TICKS == 0) {
      Planner.Plan plan =
          Planner.plan(ledger, attendance.reports(), settings, founding.copysetsPerNode());
      for (Command command : plan.commands()) {
        LOG.info("Planned: {}", command);
        propose.accept(command);
      }
      obstacles = obstaclesTo(plan);
      moves = movesIn(ledger.groups());
      for (Command command : plan.commands()) {
        if (command instanceof Command.OnShards(ShardCommand.BeginMove move)) {
          moves.merge(move.from(), move.shards(), ShardSet::union);
        }
      }
      busy = !plan.commands().isEmpty() || !moves.isEmpty();
      progress.note(moves.isEmpty() ? 0 : plan.bytesLeft(), loop.nanos());
    }
  }

  private static List<String> obstaclesTo(Planner.Plan plan) {
    var sentences = new ArrayList<String>();
    plan.stranded()
        .forEach(
            node ->
                sentences.add("the replicas of " + node + " have nowhere to go: add a data node"));
    plan.lackingBytes()
        .forEach(
            (node, bytes) ->
                sentences.add(
                    "no node has room for %s of the replicas of %s: add disk or a data node"
                        .formatted(MoveProgress.sizeOf(bytes), node)));
    if (!plan.awaited().isEmpty()) {
      sentences.add(
          "a rack is away, and is waited for. To rebuild it in the others, run `quillstone drain %s`"
              .formatted(
                  plan.awaited().stream().map(NodeId::name).collect(Collectors.joining(" "))));
    }
    return sentences;
  }

  private void endHolds(Ledger ledger) {
    long nowMillis = ledger.holds().isEmpty() ? 0 : attendance.clockMillis();
    List<Hold> left =
        ledger.holds().stream()
            .filter(hold -> nowMillis < hold.untilMillis() && !isBack(hold, ledger))
            .toList();
    if (!left.equals(ledger.holds())) {
      propose.accept(new Command.ChangeHolds(ledger.holds(), left));
    }
  }

  /** Whether it is a leave, and the node's next process does all that the last one did. */
  private boolean isBack(Hold hold, Ledger ledger) {
    if (hold.kind() != Hold.Kind.LEAVE) {
      return false;
    }
    var node = new NodeId(hold.name());
    Attendance.Attendee attendee = attendance.of(node);
    return attendee != null
        && attendance.isAlive(node)
        && attendee.vitals.ready()
        && attendee.vitals.process() != hold.process()
        && ledger.groups().list().stream()
            .flatMap(group -> Stream.ofNullable(group.seatOf(node)))
            .allMatch(seat -> seat.serving() && seat.boot() == attendee.boot);
  }

  /**
   * The moves that the last plan began or found under way, by their sources. They count until the
   * next plan, so that the gap between two moves does not pass for the end of them all.
   */
  public Map<NodeId, ShardSet> moves() {
    return moves;
  }

  /** The moves that are under way, by their sources. */
  static Map<NodeId, ShardSet> movesIn(Groups groups) {
    var bySource = new TreeMap<NodeId, ShardSet>();
    for (Group group : groups.list()) {
      if (group.move() != null) {
        bySource.merge(group.move().from(), group.shards(), ShardSet::union);
      } else if (group.leaving() != null) {
        bySource.merge(group.leaving().former(), group.shards(), ShardSet::union);
      }
    }
    return bySource;
  }

  public List<String> waits(@Nullable Ledger ledger) {
    if (ledger == null) {
      String creation =
          "the cluster is created once %d data nodes with empty folders are up, and %d are"
              .formatted(founding.dataNodes(), dataNodes().size());
      var waits = new ArrayList<>(List.of(creation));
      if (veteran != null) {
        waits.add(
            veteran
                + " belongs to a cluster that these controllers do not know: restore their folders");
      }
      if (objection != null) {
        waits.add(objection);
      }
      return waits;
    }
    return Stream.concat(obstacles.stream(), progress.describe().stream()).toList();
  }

  private void keepRecords(ShardLedger shards) {
    if (!shards.formerHolders().isKnown()) {
      propose.accept(TRACK_HOLDERS);
    }
    for (NodeId node : attendance.silencedWhileStarting(shards)) {
      propose.accept(new Command.OnShards(new ShardCommand.Suspect(node)));
    }
    // All in one command, or the log would take an entry and an fsync for every few nodes.
    Map<NodeId, LogPosition> logEnds = attendance.unrecordedLogEnds(shards);
    if (!logEnds.isEmpty()) {
      propose.accept(new Command.OnShards(new ShardCommand.Reports(logEnds)));
    }
  }

  private void foundIfReady() {
    List<Member> dataNodes = dataNodes();
    if (dataNodes.size() >= founding.dataNodes()) {
      CollectionSpec first = founding.collection();
      int shards = first.shardCount();
      int version = FeatureVersion.of(attendance.alive().stream());
      LOG.info("Creating the cluster: {} shards on {} data nodes", shards, dataNodes.size());
      Mapping mapping =
          founding.restoring() ? first.mapping() : LateFields.ofEmpty(first.mapping());
      propose.accept(
          new Command.Found(
              loop.random().nextLong(1, Long.MAX_VALUE),
              first.with(Readings.atFeatureVersion(version, mapping)),
              founding.restoring(),
              attendance.alive(),
              Layout.place(shards, dataNodes, founding.copysetsPerNode())));
      // At once, while no node has started that could be taken for a former holder.
      propose.accept(TRACK_HOLDERS);
    }
  }

  private List<Member> dataNodes() {
    return attendance.alive().stream().filter(member -> member.has(Role.DATA)).toList();
  }
}
