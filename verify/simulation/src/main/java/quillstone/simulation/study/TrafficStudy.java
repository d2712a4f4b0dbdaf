package quillstone.simulation.study;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static quillstone.testkit.world.Delay.MICROS;
import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import quillstone.control.ControlSettings;
import quillstone.control.wire.Reply;
import quillstone.control.wire.Request;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.model.document.Action;
import quillstone.model.document.Outcome;
import quillstone.model.document.Write;
import quillstone.model.runtime.Protocol;
import quillstone.replication.ReplicationSettings;
import quillstone.scatter.ScatterSettings;
import quillstone.simulation.HealingCheck;
import quillstone.simulation.client.Client;
import quillstone.simulation.cluster.Shape;
import quillstone.simulation.cluster.SimCluster;
import quillstone.testkit.world.Delay;
import quillstone.testkit.world.Fabric;
import quillstone.testkit.world.World;

/**
 * Counts what each role sends and receives while 6,000 single versioned writes a second arrive at a
 * dozen coordinators, and no queries. Raft's own messages are not simulated.
 */
public final class TrafficStudy {
  private static final int SHARDS = 1000;
  private static final int CONTROLLERS = 5;
  private static final int COORDINATORS = 12;
  private static final int WRITES_PER_SECOND = 6000;
  private static final int IDS = 100_000;
  private static final int BODY_BYTES = 1600;

  /** The length and the protocol's number. */
  private static final int FRAME_BYTES = 5;

  /** What one node of a role sends and receives in a second, on average. */
  public record Load(double messages, double bytes) {
    Load plus(Load other) {
      return new Load(messages + other.messages, bytes + other.bytes);
    }
  }

  private final World world = new World(1);
  private final RandomGenerator random = world.random();
  private final Map<NodeId, Role> roles = new HashMap<>();
  private final Map<Role, Integer> nodesInRole = new HashMap<>();
  private final Map<String, Load> loads = new TreeMap<>();
  private final List<Long> writeNanos = new ArrayList<>();
  private final SimCluster cluster;
  private int failedWrites;
  private double countedSeconds;

  /** With round trips of 0.4 to 2 ms, and steps on the disk of 0.5 to 3 ms. */
  public TrafficStudy(int dataNodes) {
    var members = new ArrayList<Member>();
    add(members, Role.CONTROLLER, CONTROLLERS);
    add(members, Role.COORDINATOR, COORDINATORS);
    add(members, Role.DATA, dataNodes);
    world.fabric().setLatency(Delay.between(200 * MICROS, MILLIS));
    cluster =
        new SimCluster(
            world,
            new Shape(
                members,
                dataNodes,
                SHARDS,
                ReplicationSettings.DEFAULT,
                ControlSettings.DEFAULT,
                ScatterSettings.DEFAULT));
    world.runUntil(
        () -> cluster.running().stream().allMatch(n -> n.control().joined().isDone()),
        60 * SECONDS);
    new HealingCheck(cluster).awaitRest();
    roles
        .keySet()
        .forEach(
            node ->
                world.machine(node).drive().setLatency(Delay.between(500 * MICROS, 3 * MILLIS)));
  }

  /** Arguments: data nodes, and seconds. */
  public static void main(String[] arguments) {
    var study = new TrafficStudy(Integer.parseInt(arguments[0]));
    System.out.printf(
        "%d copysets, green after %.1f s%n",
        study.cluster.groups().size(), study.world.nanos() / 1e9);
    long nanos = Long.parseLong(arguments[1]) * SECONDS;
    print(study.run(nanos));
    System.out.printf(
        "writes: p50 %.1f, p99 %.1f ms; %d failed%n",
        study.writeMillis(0.5), study.writeMillis(0.99), study.failedWrites);
    System.out.println("at rest:");
    print(study.rest(nanos));
  }

  private static void print(Map<String, Load> loads) {
    loads.forEach(
        (name, load) ->
            System.out.printf(
                "%-26s %7.0f messages %9.1f KB%n", name, load.messages, load.bytes / 1e3));
  }

  /** Gives the loads by role and purpose, such as {@code DATA following}, after a warm-up. */
  public Map<String, Load> run(long nanos) {
    writeFor(SECONDS);
    countedSeconds = nanos / 1e9;
    world.fabric().watch(this::count);
    writeFor(nanos);
    return new TreeMap<>(loads);
  }

  /** The loads with no writes. Call it after {@link #run}, with the same time. */
  private Map<String, Load> rest(long nanos) {
    world.runFor(6 * SECONDS);
    loads.clear();
    world.runFor(nanos);
    return new TreeMap<>(loads);
  }

  private double writeMillis(double quantile) {
    return writeNanos.stream().sorted().toList().get((int) (writeNanos.size() * quantile)) / 1e6;
  }

  private void add(List<Member> members, Role role, int count) {
    nodesInRole.put(role, count);
    for (int i = 0; i < count; i++) {
      String name = "n" + members.size();
      members.add(new Member(new NodeId(name), "r" + i % 10, List.of(role), name, name));
      roles.put(new NodeId(name), role);
    }
  }

  private void writeFor(long nanos) {
    List<Client> clients = Client.all(cluster);
    for (long end = world.nanos() + nanos; world.nanos() < end; ) {
      long began = world.nanos();
      var write = new Write(Action.PUT, "d" + random.nextInt(IDS), began, body(began));
      var _ =
          clients
              .get(random.nextInt(clients.size()))
              .write(List.of(write), 2 * SECONDS)
              .thenAccept(
                  outcomes -> {
                    writeNanos.add(world.nanos() - began);
                    failedWrites += outcomes.getFirst() instanceof Outcome.Written ? 0 : 1;
                  });
      world.runFor(1 + (long) (random.nextExponential() * SECONDS / WRITES_PER_SECOND));
    }
  }

  private static byte[] body(long serial) {
    String source = "{\"n\":" + serial + ",\"body\":\"" + "z".repeat(BODY_BYTES) + "\"}";
    return source.getBytes(UTF_8);
  }

  private void count(Fabric.Envelope sent) {
    int bytes = FRAME_BYTES + size(sent.protocol(), sent.message());
    for (NodeId end : List.of(sent.from(), sent.to())) {
      Role role = requireNonNull(roles.get(end));
      double share = 1 / countedSeconds / requireNonNull(nodesInRole.get(role));
      loads.merge(role + " " + purposeOf(sent), new Load(share, bytes * share), Load::plus);
    }
  }

  private String purposeOf(Fabric.Envelope sent) {
    if (sent.message() instanceof Request.Heartbeat || sent.message() instanceof Reply.Update) {
      return "heartbeats";
    }
    if (sent.message() instanceof Request || sent.message() instanceof Reply) {
      return "marks";
    }
    return roles.get(sent.from()) == roles.get(sent.to()) ? "following" : "writes";
  }

  @SuppressWarnings("unchecked") // An envelope's message is of its protocol's type.
  private static <M> int size(Protocol<M> protocol, Object message) {
    return protocol.codec().encode((M) message).length;
  }
}
