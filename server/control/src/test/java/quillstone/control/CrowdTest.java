package quillstone.control;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.control.Fleet.dataNodes;
import static quillstone.control.Fleet.member;
import static quillstone.control.Fleet.node;
import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import quillstone.control.shards.ShardCommand;
import quillstone.control.shards.ShardOutcome;
import quillstone.control.wire.Reply;
import quillstone.control.wire.Request;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.LogPosition;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.testkit.world.Boot;
import quillstone.testkit.world.World;

/** What a thousand nodes ask of a controller, counted in messages and entries. */
class CrowdTest {
  private static final NodeId CONTROLLER = new NodeId("c");
  private static final int NODES = 1000;

  private final World world = new World(1);
  private final List<ControlClient> nodes = new ArrayList<>();
  private final List<Object> sent = new ArrayList<>();
  private ControlClient coordinator;
  private SoloLog log;

  @BeforeEach
  void startAllAtOnce() {
    world.fabric().watch(envelope -> sent.add(envelope.message()));
    Boot boot = world.machine(CONTROLLER).start();
    log = new SoloLog(boot.loop());
    Controller.start(
        boot.loop(),
        boot.network(),
        log,
        List.of(CONTROLLER),
        new Founding(new CollectionSpec("archive", NODES, Mapping.DEFAULT), NODES),
        ControlSettings.DEFAULT,
        new SimpleMeterRegistry());
    coordinator = start(member(0, 1, Role.COORDINATOR));
    dataNodes(NODES, 10).forEach(member -> nodes.add(start(member)));
  }

  @Test
  void eachIsSentTheWholeStateOnceAndAtAPace() {
    world.runFor(2 * SECONDS);
    assertThat(count(CrowdTest::isWholeState)).isBetween(1L, 220L);

    awaitAllJoined();
    assertThat(count(CrowdTest::isWholeState)).isEqualTo(NODES + 1);
  }

  @Test
  void aSilentControllerIsAskedLessAndLessAndThenAnswersAll() {
    awaitAllJoined();
    world.machine(CONTROLLER).pauseFor(10 * SECONDS);
    var reads = nodes.stream().map(node -> node.read(20 * SECONDS)).toList();
    var command = new ShardCommand.TrackHolders();
    var receipts = nodes.stream().map(node -> node.submit(command, 20 * SECONDS)).toList();
    world.runFor(5 * SECONDS);
    sent.clear();
    world.runFor(4 * SECONDS);

    assertThat(count(Request.Read.class::isInstance) / 4).isLessThan(NODES * 3 / 2);
    assertThat(count(Request.Submit.class::isInstance) / 4).isLessThan(NODES * 3 / 2);
    assertThat(count(Request.Heartbeat.class::isInstance) / 4).isLessThan(NODES * 3 / 2);
    world.runFor(3 * SECONDS);
    assertThat(reads).allSatisfy(read -> assertThat(read).isCompleted());
    assertThat(receipts).allSatisfy(receipt -> assertThat(receipt).isCompleted());
  }

  @Test
  void aBusyCoordinatorSendsASilentControllerTenReadsASecond() {
    awaitAllJoined();
    world.machine(CONTROLLER).pauseFor(SECONDS);
    sent.clear();
    for (int tick = 0; tick < 250; tick++) {
      var _ = coordinator.read(25 * MILLIS);
      world.runFor(4 * MILLIS);
    }

    assertThat(count(Request.Read.class::isInstance)).isLessThan(15);
    assertThat(world.await(coordinator.read(10 * MILLIS)).members()).hasSize(NODES + 1);
  }

  @Test
  void logEndsShareAFewEntriesAndStillExposeAnOldDisk() {
    awaitAllJoined();
    var boots = new ArrayList<Long>();
    for (int number = 1; number <= 200; number++) {
      boots.add(boot(number, LogPosition.START).boot());
    }
    long before = log.entries();
    for (int i = 0; i < boots.size(); i++) {
      nodes.get(i).reportLogEnd(new LogPosition(boots.get(i), 7));
      world.runFor(2 * MILLIS);
    }
    world.runFor(2 * SECONDS);

    assertThat(log.entries() - before).isBetween(1L, 6L);
    assertThat(boot(1, new LogPosition(boots.get(0), 6)).diskIsOld()).isTrue();
    assertThat(boot(2, new LogPosition(boots.get(1), 7)).diskIsOld()).isFalse();
  }

  @Test
  void pollersOfHealthShareAStatus() {
    awaitAllJoined();
    sent.clear();
    for (int call = 0; call < 100; call++) {
      assertThat(world.await(coordinator.recentStatus(SECONDS)).alive()).hasSize(NODES + 1);
      world.runFor(10 * MILLIS);
    }
    assertThat(count(Request.Inspect.class::isInstance)).isLessThan(4);

    sent.clear();
    nodes.stream().limit(50).map(node -> node.recentStatus(SECONDS)).toList().forEach(world::await);
    assertThat(
            sent.stream()
                .filter(Reply.Inspection.class::isInstance)
                .map(reply -> ((Reply.Inspection) reply).status())
                .distinct())
        .hasSizeBetween(1, 2);
  }

  private ShardOutcome.Booted boot(int number, LogPosition logEnd) {
    var boot = new ShardCommand.Boot(node(number), Long.MAX_VALUE, logEnd, ShardSet.EMPTY);
    return (ShardOutcome.Booted) world.await(nodes.get(number - 1).submit(boot, SECONDS)).outcome();
  }

  private void awaitAllJoined() {
    nodes.forEach(node -> world.await(node.joined()));
    world.await(coordinator.joined());
    assertThat(world.nanos()).isLessThan(15 * SECONDS);
  }

  private long count(Predicate<Object> kind) {
    return sent.stream().filter(kind).count();
  }

  private static boolean isWholeState(Object message) {
    return message instanceof Reply.Update update && update.delta().founding() != null;
  }

  private ControlClient start(Member member) {
    Boot boot = world.machine(member.id()).start();
    return ControlClient.start(
        boot.loop(),
        boot.network(),
        boot.disk(),
        member,
        List.of(CONTROLLER),
        ControlSettings.DEFAULT,
        new SimpleMeterRegistry());
  }
}
