package quillstone.simulation.cluster;

import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.ArrayList;
import java.util.List;
import quillstone.control.ControlSettings;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.replication.ReplicationSettings;
import quillstone.scatter.ScatterSettings;
import quillstone.simulation.Dice;
import quillstone.testkit.world.FixedBeat;

/**
 * A cluster's nodes and settings.
 *
 * @param founders how many data nodes the shards are first placed on. The rest join later
 */
public record Shape(
    List<Member> members,
    int founders,
    int shards,
    ReplicationSettings replication,
    ControlSettings control,
    ScatterSettings scatter) {

  /** The fewest data nodes over which a search guesses its floor. */
  private static final int WIDE_NODES = 60;

  private static final int RELEASED_VERSION = 7;

  /** Data nodes a, b, c and so on, coordinators x and y, and controller k. Three are founders. */
  public static Shape withDefaults(int dataNodes, int shards) {
    return new Shape(
        members(dataNodes, /* mixedRoles= */ false),
        3,
        shards,
        ReplicationSettings.DEFAULT,
        ControlSettings.DEFAULT,
        ScatterSettings.DEFAULT);
  }

  /**
   * Small, with limits so low that a few dozen writes trim logs, page scans and fill queues.
   *
   * @param mustKeepUp whether replicas must be able to follow each other while writes arrive, which
   *     a page or a history of one or two writes does not allow
   */
  public static Shape random(Dice dice, boolean mustKeepUp) {
    int dataNodes = dice.oneOf(3, 3, 3, 4, 4, 4, 5, 6);
    return new Shape(
            members(dataNodes, dice.oneIn(4)),
            dice.oneOf(3, dataNodes),
            dice.oneOf(1, 1, 1, 2, 2, 3, 6),
            new ReplicationSettings(
                /* batchBytes= */ dice.oneOf(50, 1 << 20),
                /* pageSize= */ mustKeepUp ? 2048 : dice.oneOf(1, 2, 2048),
                /* lingerNanos= */ dice.oneOf(0L, 4 * MILLIS),
                /* graceNanos= */ dice.oneOf(0L, 2 * MILLIS, 12 * MILLIS),
                /* coordinatorBytes= */ dice.oneIn(20) ? 2_000 : 1L << 28,
                /* windowBytes= */ dataNodes == 4 ? 1_000 : 1 << 20,
                /* evidenceNanos= */ dice.oneOf(2 * MILLIS, 25 * MILLIS),
                /* clockSlots= */ dice.oneOf(1, 16),
                /* intakeBytes= */ dice.oneIn(20) ? 500 : 1L << 25,
                /* recentChanges= */ dice.oneOf(1, 4, 64),
                /* historyBytes= */ mustKeepUp ? 1L << 26 : dice.oneOf(200L, 2_000L, 1L << 26),
                /* historyFileBytes= */ dataNodes == 4 ? 0 : dataNodes == 3 ? 2_000 : 1L << 26,
                /* checkpointBytes= */ dice.oneOf(200L, 1_000L, 1L << 28),
                /* checkpointNanos= */ dice.oneOf(100 * MILLIS, 60 * SECONDS),
                /* followNanos= */ dice.oneOf(20 * MILLIS, 100 * MILLIS, 500 * MILLIS),
                /* reportNanos= */ dice.oneOf(100 * MILLIS, 2 * SECONDS),
                /* moveBytesPerSecond= */ dice.oneOf(5_000L, 1L << 25)),
            new ControlSettings(
                /* heartbeatNanos= */ dice.oneOf(100 * MILLIS, 250 * MILLIS),
                /* retryNanos= */ dice.oneOf(30 * MILLIS, 100 * MILLIS),
                /* silenceNanos= */ 600 * MILLIS,
                /* repairAfterNanos= */ dice.oneOf(600 * MILLIS, 600 * SECONDS),
                /* shardsPerMove= */ dice.oneOf(1, 32)),
            ScatterSettings.DEFAULT)
        .withRelaysIf(dice.oneIn(4), 1);
  }

  /** The same limits over many nodes, each with one replica or three. */
  public Shape widened(Dice dice) {
    var all = new ArrayList<>(members(0, /* mixedRoles= */ false));
    for (int i = 0; i < WIDE_NODES; i++) {
      all.add(member("n" + i, Role.DATA));
    }
    boolean relayed = dice.oneOf(true, false);
    return new Shape(all, WIDE_NODES, dice.oneOf(20, 60), replication, control, scatter)
        .withRelaysIf(relayed, 5);
  }

  /** Has the coordinators take their requests at multiples of the period. */
  public Shape withBeat(long periodNanos) {
    return new Shape(
        members,
        founders,
        shards,
        replication,
        control,
        scatter.withBeat(FixedBeat.of(periodNanos)));
  }

  /** A founder claims to be of release 0.5, so that all nodes do without what is newer. */
  public Shape upgrading() {
    return upgradingFrom(RELEASED_VERSION);
  }

  /** The same, from the release with that feature version. */
  public Shape upgradingFrom(int featureVersion) {
    var all = new ArrayList<>(members);
    Member old = all.stream().filter(each -> each.has(Role.DATA)).findFirst().orElseThrow();
    all.set(
        all.indexOf(old),
        new Member(old.id(), old.rack(), old.roles(), old.address(), old.http(), featureVersion));
    return new Shape(all, founders, shards, replication, control, scatter);
  }

  public boolean isUpgrading() {
    return members.stream().anyMatch(each -> each.featureVersion() < FeatureVersion.LATEST);
  }

  /** Makes every data node a relay too, with cells of this many leaves. */
  private Shape withRelaysIf(boolean relayed, int cellLeaves) {
    if (!relayed) {
      return this;
    }
    var all = new ArrayList<Member>();
    for (Member member : members) {
      var roles = new ArrayList<>(member.roles());
      if (member.has(Role.DATA)) {
        roles.add(Role.RELAY);
      }
      all.add(member(member.id().name(), roles.toArray(Role[]::new)));
    }
    var cells = new ScatterSettings(scatter.tickNanos(), cellLeaves, scatter.pilotLeaves());
    return new Shape(all, founders, shards, replication, control, cells);
  }

  public List<NodeId> withRole(Role role) {
    return members.stream().filter(member -> member.has(role)).map(Member::id).toList();
  }

  /** With mixed roles, the first three data nodes are the coordinators and the controllers too. */
  public static List<Member> members(int dataNodes, boolean mixedRoles) {
    var members = new ArrayList<Member>();
    if (!mixedRoles) {
      members.add(member("k", Role.CONTROLLER));
      members.add(member("x", Role.COORDINATOR));
      members.add(member("y", Role.COORDINATOR));
    }
    for (int i = 0; i < dataNodes; i++) {
      String name = Character.toString('a' + i);
      members.add(
          mixedRoles && i < 3
              ? member(name, Role.DATA, Role.COORDINATOR, Role.CONTROLLER)
              : member(name, Role.DATA));
    }
    return members;
  }

  private static Member member(String name, Role... roles) {
    return new Member(new NodeId(name), "rack-" + name, List.of(roles), name, name);
  }
}
