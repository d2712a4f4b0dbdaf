package quillstone.simulation.fault;

import static quillstone.testkit.world.Delay.MICROS;
import static quillstone.testkit.world.Delay.MILLIS;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import quillstone.control.shards.Group;
import quillstone.control.shards.Seat;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.model.freshness.Mark;
import quillstone.simulation.Dice;
import quillstone.simulation.cluster.SimCluster;
import quillstone.testkit.world.Delay;
import quillstone.testkit.world.Fabric;
import quillstone.testkit.world.Fabric.Envelope;
import quillstone.testkit.world.World;

/**
 * Picks faults and their moments, with five biases towards rare interleavings.
 *
 * <ul>
 *   <li>A seed uses only a few kinds of fault, so that they pile up and don't mask each other.
 *   <li>Each kind lasts about as long all through a seed, and some outlast the run.
 *   <li>Many faults strike one favourite victim, often while it recovers from the last.
 *   <li>Half are aimed at the nodes that marks and moves make important.
 *   <li>Faults lie in ambush for messages, and a kind that has been sent n times sets one off with
 *       a chance of about 1/n. So the few messages of a recovery draw as many as all heartbeats.
 * </ul>
 */
public final class Nemesis {
  private static final Delay AMBUSH_DELAY = Delay.anyScale(MICROS, 3 * MILLIS);
  private static final Delay BRIEF = Delay.anyScale(MILLIS, 20 * MILLIS);
  private static final Delay MIDDLING = Delay.anyScale(10 * MILLIS, 400 * MILLIS);
  private static final Delay LASTING = Delay.anyScale(200 * MILLIS, 2_000 * MILLIS);
  private static final int MAX_AMBUSHES = 30;

  private final SimCluster cluster;
  private final World world;
  private final Dice dice;
  private final Weather weather;
  private final Disks disks;
  private final Injector injector;
  private final List<Fault> kinds = new ArrayList<>();
  private final List<NodeId> dataNodes;
  private final NodeId victim;

  /** Of the kinds that have struck. */
  private final Map<Fault, Delay> durations = new EnumMap<>(Fault.class);

  private final long meanGapNanos;
  private final double ambushRate;
  private final Map<Class<?>, Integer> timesSent = new HashMap<>();
  private final Set<Runnable> cures = new LinkedHashSet<>();
  private int ambushes;
  private boolean raging;
  private boolean beganAtRest;

  public Nemesis(SimCluster cluster, Dice dice, Weather weather) {
    this.cluster = cluster;
    this.world = cluster.world();
    this.dice = dice;
    this.weather = weather;
    dataNodes = cluster.shape().withRole(Role.DATA);
    victim = dice.among(dataNodes);
    meanGapNanos = dice.oneOf(20, 50, 150) * MILLIS;
    ambushRate = weather == Weather.ONE_BAD_NODE ? 0 : dice.oneOf(0.0, 0.1, 0.3, 0.6);
    drawKinds();
    disks = new Disks(cluster, dice, weather);
    var echoes = new Echoes(world.fabric(), dice);
    if (kinds.contains(Fault.ECHOES)) {
      echoes.record();
    }
    injector = new Injector(cluster, dice, disks, echoes);
    world.fabric().watch(this::lieInWait);
  }

  /** Whether the node must go on serving whatever happens. */
  public boolean spares(NodeId node) {
    return weather == Weather.ONE_BAD_NODE && !node.equals(victim);
  }

  Disks disks() {
    return disks;
  }

  public boolean filledADisk() {
    return durations.containsKey(Fault.FULL_DISK);
  }

  public void begin() {
    world.trace(() -> "FAULTS begin: %s of %s, mostly on %s".formatted(weather, kinds, victim));
    raging = true;
    beganAtRest = !cluster.groups().isEmpty();
    if (weather != Weather.ONE_BAD_NODE && dice.oneIn(2)) {
      degradeEverything();
    }
    dataNodes.forEach(cluster::start);
    dataNodes.forEach(disks::backUp);
    strikeNowAndThen();
  }

  /** Ends every fault. Disks that lost data stay as they are, and one node may never return. */
  public void heal() {
    world.trace(() -> "FAULTS end");
    raging = false;
    NodeId doomed = dice.oneOf(victim, dice.among(dataNodes));
    if (dice.oneIn(2) && isReplaceable(doomed) && disks.mayLose(doomed, /* noticed= */ false)) {
      world.trace(() -> "FAULT " + doomed + " is gone for good");
      cluster.destroy(doomed);
    }
    List.copyOf(cures).forEach(this::cure);
    if (kinds.contains(Fault.DRAIN)) {
      injector.keepUndraining();
    }
    world.fabric().heal();
    world.fabric().setLatency(Delay.between(100 * MICROS, 500 * MICROS));
    cluster.register().setLatency(Delay.fixed(MILLIS));
    for (Member member : cluster.shape().members()) {
      world.machine(member.id()).drive().setLatency(Delay.fixed(200 * MICROS));
    }
  }

  /**
   * In a cluster that was struck before it formed, a member may have been replaced before it had a
   * copy, which is a loss already.
   */
  private boolean isReplaceable(NodeId node) {
    return beganAtRest
        && !spares(node)
        && dataNodes.size() > Group.REPLICAS
        && !cluster.shape().withRole(Role.CONTROLLER).contains(node)
        && cluster.shape().control().repairAfterNanos() <= Delay.SECONDS;
  }

  private void drawKinds() {
    boolean sharp = dice.oneIn(2);
    for (int wanted = dice.oneOf(3, 4, 5, 6, 10); kinds.size() < wanted; ) {
      Fault fault = sharp || dice.oneIn(4) ? dice.among(Fault.SHARP) : dice.oneOf(Fault.values());
      if ((weather != Weather.ONE_BAD_NODE || fault.isOfOneNode())
          && (dataNodes.size() > Group.REPLICAS || !fault.needsASpareNode())) {
        kinds.add(fault);
      }
    }
  }

  /** Stories run deepest when nodes come back quickly, into a network that stays broken. */
  private Delay drawDuration(Fault fault) {
    return fault.stopsTheProcess()
        ? dice.oneOf(BRIEF, BRIEF, BRIEF, MIDDLING, MIDDLING, LASTING)
        : dice.oneOf(BRIEF, MIDDLING, MIDDLING, LASTING, LASTING);
  }

  private void degradeEverything() {
    Fabric fabric = world.fabric();
    fabric.setLoss(dice.oneOf(0.0, 0.0, 0.01, 0.1));
    fabric.setDuplication(dice.oneOf(0.0, 0.0, 0.05));
    fabric.setLatency(drawLatency());
    cluster.register().setLatency(drawLatency());
    dataNodes.forEach(node -> world.machine(node).drive().setLatency(drawLatency()));
  }

  private Delay drawLatency() {
    return Delay.anyScale(50 * MICROS, dice.oneOf(1, 1, 5) * MILLIS)
        .withTail(dice.oneOf(0.0, 0.01, 0.05), Delay.anyScale(5 * MILLIS, 500 * MILLIS));
  }

  private void strikeNowAndThen() {
    world.after(
        (long) (meanGapNanos * dice.random().nextExponential()),
        () -> {
          if (raging) {
            strikeFrom(drawTarget());
            strikeNowAndThen();
          }
        });
  }

  private NodeId drawTarget() {
    if (weather == Weather.ONE_BAD_NODE || dice.oneIn(2)) {
      return victim;
    }
    return dice.oneIn(4) ? dice.among(cluster.shape().members()).id() : dice.among(dataNodes);
  }

  /** Now and then others follow in the same instant, before anything can be made up for. */
  private void strikeFrom(NodeId first) {
    strike(first);
    for (int more = dice.oneOf(0, 0, 0, 1, 2); more > 0; more--) {
      strike(drawTarget());
    }
  }

  private void strike(NodeId drawn) {
    if (!raging) {
      return;
    }
    if (kinds.contains(Fault.OLD_DISK)) {
      disks.backUp(drawTarget());
    }
    Fault fault = dice.among(kinds);
    NodeId node = weather != Weather.ONE_BAD_NODE && dice.oneIn(2) ? aim(fault, drawn) : drawn;
    long nanos = dice.nanos(durations.computeIfAbsent(fault, this::drawDuration));
    world.trace(() -> "FAULT %s on %s for %d ms".formatted(fault, node, nanos / MILLIS));
    cureAfter(nanos, injector.inject(fault, node, nanos));
  }

  /**
   * A lost disk hurts most where it holds what a mark names, and a move or lag where it adds up.
   */
  private NodeId aim(Fault fault, NodeId otherwise) {
    var soreSpots = new ArrayList<NodeId>();
    for (Group group : cluster.groups()) {
      for (Seat seat : group.seats()) {
        Mark mark = seat.mark();
        if (mark != null && fault.stopsTheProcess()) {
          soreSpots.addAll(List.of(mark.first(), mark.second()));
        } else if (mark != null && fault == Fault.MOVE) {
          soreSpots.add(seat.node());
        }
      }
      if (group.move() != null && fault == Fault.LAG) {
        soreSpots.add(group.move().from());
      }
    }
    return soreSpots.isEmpty() ? otherwise : dice.among(soreSpots);
  }

  private void lieInWait(Envelope sent) {
    if (!raging || ambushRate == 0 || ambushes == MAX_AMBUSHES) {
      return;
    }
    int times = timesSent.merge(MessageKind.of(sent), 1, Integer::sum);
    if (dice.random().nextDouble() * (times + 1) < ambushRate) {
      ambushes++;
      if (dice.oneIn(2)) {
        waylay(sent);
      }
      if (!dice.oneIn(3)) {
        NodeId target = dice.oneOf(sent.from(), sent.from(), sent.to(), drawTarget());
        world.after(dice.nanos(AMBUSH_DELAY), () -> strikeFrom(target));
      }
    }
  }

  /** Holds back or drops this message, and for a while the others like it. */
  private void waylay(Envelope first) {
    Class<?> kind = MessageKind.of(first);
    boolean anySender = dice.oneIn(3);
    boolean anyReceiver = dice.oneIn(3);
    Predicate<Envelope> alike =
        sent ->
            (anySender || sent.from().equals(first.from()))
                && (anyReceiver || sent.to().equals(first.to()))
                && MessageKind.of(sent) == kind;
    Fabric.Rule rule = dice.oneIn(3) ? world.fabric().drop(alike) : world.fabric().hold(alike);
    cureAfter(dice.nanos(dice.oneOf(BRIEF, MIDDLING, MIDDLING, LASTING)), rule::lift);
  }

  private void cureAfter(long nanos, Runnable cure) {
    cures.add(cure);
    world.after(nanos, () -> cure(cure));
  }

  private void cure(Runnable cure) {
    if (cures.remove(cure)) {
      cure.run();
    }
  }
}
