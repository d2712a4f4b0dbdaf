package quillstone.simulation.study;

import static java.util.Objects.requireNonNull;
import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import quillstone.control.ControlSettings;
import quillstone.control.shards.Group;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.model.document.Action;
import quillstone.model.document.Key;
import quillstone.model.document.Outcome;
import quillstone.model.document.Write;
import quillstone.model.search.Answer;
import quillstone.model.search.Fetch;
import quillstone.model.search.Query;
import quillstone.model.search.Search;
import quillstone.replication.ReplicationSettings;
import quillstone.scatter.ScatterSettings;
import quillstone.simulation.HealingCheck;
import quillstone.simulation.client.Client;
import quillstone.simulation.cluster.Shape;
import quillstone.simulation.cluster.SimCluster;
import quillstone.simulation.oracle.Filing;
import quillstone.testkit.world.World;

/**
 * Queries and writes on 1,000 shards while every data node and controller is stopped 1% of the
 * time, for 50 ms to 1 s. Arguments: data nodes, seconds, {@code marks} or {@code peer}, and
 * whether one rack of ten is down.
 *
 * <p>Beside the writes' real waits it gives what the same pauses would cost two other designs at
 * best: one that must hear from a fixed leader, and one that must hear from all three replicas.
 */
public final class PauseStudy {
  private static final int SHARDS = 1000;
  private static final int IDS = 3000;
  private static final int RACKS = 10;
  private static final long MEAN_PAUSE_NANOS = 525 * MILLIS;
  private static final long WRITE_GAP_NANOS = 5 * MILLIS;
  private static final int WRITES_PER_QUERY = 10;
  private static final Search SEARCH = Search.top(new Query.Term("body", "none"), 20, Fetch.SOURCE);

  private final World world = new World(1);
  private final RandomGenerator random = world.random();
  private final SimCluster cluster;
  private final Map<NodeId, Long> wakesAtNanos = new HashMap<>();
  private final List<Long> writeNanos = new ArrayList<>();
  private final List<Long> leaderNanos = new ArrayList<>();
  private final List<Long> allThreeNanos = new ArrayList<>();
  private int failedWrites;
  private int queries;
  private int partial;

  private PauseStudy(int dataNodes, boolean byMarks) {
    var members = new ArrayList<Member>();
    for (int i = 0; i < 3; i++) {
      members.add(member("k" + i, i + 1, Role.CONTROLLER));
    }
    members.add(member("x", 1, Role.COORDINATOR));
    for (int i = 0; i < dataNodes; i++) {
      members.add(member("n" + i, i % RACKS, Role.DATA));
    }
    ReplicationSettings usual = ReplicationSettings.DEFAULT;
    cluster =
        new SimCluster(
            world,
            new Shape(
                members,
                dataNodes,
                SHARDS,
                byMarks ? usual : usual.withEvidenceNanos(1),
                ControlSettings.DEFAULT,
                ScatterSettings.DEFAULT));
  }

  public static void main(String[] arguments) {
    var study = new PauseStudy(Integer.parseInt(arguments[0]), arguments[2].equals("marks"));
    study.run(Long.parseLong(arguments[1]) * SECONDS, Boolean.parseBoolean(arguments[3]));
    study.print();
  }

  private static Member member(String name, int rack, Role role) {
    return new Member(new NodeId(name), "r" + rack, List.of(role), name, name);
  }

  private void run(long nanos, boolean rackDown) {
    new HealingCheck(cluster).awaitRest();
    Client client = Client.all(cluster).getFirst();
    // The coordinator is spared: real clients hedge between several.
    for (Member member : cluster.shape().members()) {
      if (rackDown && member.rack().equals("r0")) {
        world.machine(member.id()).crash();
      } else if (!member.has(Role.COORDINATOR)) {
        pauseLater(member.id());
      }
    }
    world.runFor(SECONDS);
    for (int i = 0; i < nanos / WRITE_GAP_NANOS; i++) {
      write(client, i);
      if (i % WRITES_PER_QUERY == 0) {
        search(client);
      }
      world.runFor(WRITE_GAP_NANOS);
    }
    world.runFor(2 * SECONDS);
  }

  private void pauseLater(NodeId node) {
    world.after(
        (long) (100 * MEAN_PAUSE_NANOS * random.nextExponential()),
        () -> {
          long nanos = random.nextLong(50 * MILLIS, SECONDS);
          wakesAtNanos.put(node, world.nanos() + nanos);
          world.machine(node).pauseFor(nanos);
          world.after(nanos, () -> pauseLater(node));
        });
  }

  private void write(Client client, int serial) {
    long began = world.nanos();
    var write = new Write(Action.PUT, "d" + serial % IDS, 0, Filing.source(serial, 1));
    int shard = Key.of(write.id(), SHARDS).shard();
    Group group =
        cluster.groups().stream().filter(g -> g.shards().contains(shard)).findAny().orElseThrow();
    List<Long> asleep =
        group.members().stream()
            .filter(node -> world.machine(node).isUp())
            .map(node -> Math.max(0, wakesAtNanos.getOrDefault(node, 0L) - began))
            .toList();
    leaderNanos.add(asleep.getFirst());
    allThreeNanos.add(asleep.stream().max(Long::compare).orElseThrow());
    var _ =
        client
            .write(List.of(write), 2 * SECONDS)
            .thenAccept(
                outcomes -> {
                  writeNanos.add(world.nanos() - began);
                  failedWrites += outcomes.getFirst() instanceof Outcome.Written ? 0 : 1;
                });
  }

  private void search(Client client) {
    long deadlineNanos = client.node().machine().nanos() + Client.SEARCH_NANOS;
    var _ =
        requireNonNull(client.node().front())
            .searches()
            .search(SEARCH, false, deadlineNanos)
            .thenAccept(
                answer -> {
                  queries++;
                  partial += answer instanceof Answer.Found f && !f.coverage().partial() ? 0 : 1;
                });
  }

  private void print() {
    System.out.printf(
        "%d queries, %.3f%% not complete; %d writes, %d failed%n",
        queries, 100.0 * partial / queries, writeNanos.size(), failedWrites);
    print("writes", writeNanos);
    print("a leader's pause", leaderNanos);
    print("the longest of three pauses", allThreeNanos);
  }

  private static void print(String what, List<Long> nanos) {
    List<Long> sorted = nanos.stream().sorted().toList();
    System.out.printf(
        "%s: p50 %.1f, p99 %.1f, p99.9 %.1f ms; %.3f%% over 50 ms%n",
        what,
        sorted.get(sorted.size() / 2) / 1e6,
        sorted.get(sorted.size() * 99 / 100) / 1e6,
        sorted.get(sorted.size() * 999 / 1000) / 1e6,
        100.0 * sorted.stream().filter(n -> n > 50 * MILLIS).count() / sorted.size());
  }
}
