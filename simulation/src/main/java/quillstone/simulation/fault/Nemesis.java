package quillstone.simulation.fault;

import static quillstone.testkit.world.Delay.MICROS;
import static quillstone.testkit.world.Delay.MILLIS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.simulation.Dice;
import quillstone.simulation.cluster.SimCluster;
import quillstone.testkit.world.Delay;
import quillstone.testkit.world.Fabric;
import quillstone.testkit.world.Fabric.Envelope;
import quillstone.testkit.world.World;

/**
 * Picks faults and their moments, with three biases towards rare interleavings.
 *
 * <ul>
 *   <li>A seed uses only a few kinds of fault, so that they pile up and don't mask each other.
 *   <li>Half of the faults strike one favourite victim, often while it recovers from the last.
 *   <li>Faults lie in ambush for messages, and a kind that has been sent n times sets one off with
 *       a chance of about 1/n. So the few messages of a recovery draw as many as all heartbeats.
 * </ul>
 */
public final class Nemesis {
  private static final Delay AMBUSH_DELAY = Delay.anyScale(MICROS, 3 * MILLIS);
  private static final int MAX_AMBUSHES = 30;

  private final SimCluster cluster;
  private final World world;
  private final Dice dice;
  private final Weather weather;
  private final Injector injector;
  private final List<Fault> kinds = new ArrayList<>();
  private final List<NodeId> dataNodes;
  private final NodeId victim;
  private final Delay duration;
  private final long meanGapNanos;
  private final double ambushRate;
  private final Map<Class<?>, Integer> timesSent = new HashMap<>();
  private final Set<Runnable> cures = new LinkedHashSet<>();
  private int ambushes;
  private boolean raging;

  public Nemesis(SimCluster cluster, Dice dice, Weather weather) {
    this.cluster = cluster;
    this.world = cluster.world();
    this.dice = dice;
    this.weather = weather;
    injector = new Injector(cluster, dice, weather);
    dataNodes = cluster.shape().withRole(Role.DATA);
    victim = dice.among(dataNodes);
    duration = Delay.anyScale(dice.oneOf(MILLIS, 20 * MILLIS), dice.oneOf(100, 800) * MILLIS);
    meanGapNanos = dice.oneOf(20, 50, 150) * MILLIS;
    ambushRate = weather == Weather.ONE_BAD_NODE ? 0 : dice.oneOf(0.0, 0.1, 0.3, 0.6);
    for (int wanted = dice.oneOf(2, 3, 4, 6, 12); kinds.size() < wanted; ) {
      Fault fault =
          dice.oneIn(3)
              ? dice.oneOf(Fault.EMPTY_DISK, Fault.OLD_DISK, Fault.LAG, Fault.MOVE)
              : dice.oneOf(Fault.values());
      if (weather != Weather.ONE_BAD_NODE || fault.isOfOneNode()) {
        kinds.add(fault);
      }
    }
    world.fabric().watch(this::lieInWait);
  }

  /** Whether the node must go on serving whatever happens. */
  public boolean spares(NodeId node) {
    return weather == Weather.ONE_BAD_NODE && !node.equals(victim);
  }

  public void begin() {
    world.trace(() -> "FAULTS begin: %s of %s, mostly on %s".formatted(weather, kinds, victim));
    raging = true;
    if (weather != Weather.ONE_BAD_NODE) {
      degradeEverything();
    }
    dataNodes.forEach(cluster::start);
    strikeNowAndThen();
  }

  /** Ends every fault. Disks that lost data stay as they are. */
  public void heal() {
    world.trace(() -> "FAULTS end");
    raging = false;
    List.copyOf(cures).forEach(this::cure);
    world.fabric().heal();
    world.fabric().setLatency(Delay.between(100 * MICROS, 500 * MICROS));
    cluster.register().setLatency(Delay.fixed(MILLIS));
    for (Member member : cluster.shape().members()) {
      world.machine(member.id()).drive().setLatency(Delay.fixed(200 * MICROS));
    }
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
            strike(drawTarget());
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

  private void strike(NodeId node) {
    if (!raging) {
      return;
    }
    if (kinds.contains(Fault.OLD_DISK)) {
      injector.backUp(drawTarget());
    }
    Fault fault = dice.among(kinds);
    long nanos = dice.nanos(duration);
    world.trace(() -> "FAULT %s on %s for %d ms".formatted(fault, node, nanos / MILLIS));
    cureAfter(nanos, injector.inject(fault, node, nanos));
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
        world.after(dice.nanos(AMBUSH_DELAY), () -> strike(target));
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
    cureAfter(dice.nanos(duration), rule::lift);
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
