package quillstone.security;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import quillstone.model.cluster.NodeId;
import quillstone.testkit.KnownBug;
import quillstone.testkit.world.Boot;
import quillstone.testkit.world.World;

/** Twelve nodes, of which the first three are the controllers. */
class RevocationGossipTest {
  private static final long KEY = 42;
  private static final long OTHER = 99;
  private static final List<NodeId> MEMBERS =
      IntStream.rangeClosed(1, 12).mapToObj(RevocationGossipTest::node).toList();

  private final World world = new World(1);
  private final Map<Integer, RevocationGossip> nodes = new HashMap<>();

  @BeforeEach
  void startAll() {
    world.fabric().setThroughCodecs(true);
    IntStream.rangeClosed(1, 12).forEach(number -> start(number, MEMBERS));
    world.runFor(5 * SECONDS);
  }

  @Test
  void oneNodesListReachesAllOverALossyNetwork() {
    world.fabric().setLoss(0.2);

    nodes.get(9).revoke(List.of(KEY));
    nodes.get(2).revoke(List.of(OTHER));
    world.runFor(5 * SECONDS);

    assertThat(nodes.values())
        .allMatch(node -> node.isRevoked(KEY) && node.isRevoked(OTHER) && !node.isRevoked(7));
  }

  @Test
  void aNodeThatWasAwayLearnsBeforeItTakesAnyKey() {
    crash(5);
    revokeAt(9);

    assertThat(nanosToLearn(start(5, List.of()))).isLessThan(SECONDS);
  }

  @Test
  void soDoesOneThatWasPaused() {
    world.machine(node(5)).pause();
    revokeAt(9);
    world.machine(node(5)).resume();

    assertThat(nanosToLearn(nodes.get(5))).isLessThan(SECONDS);
  }

  @Test
  void twoControllersThatWereAwayDoNotVouchForEachOther() {
    crash(2, 3);
    revokeAt(9);
    crash(1);

    start(3, List.of());

    assertThat(nanosToLearn(start(2, List.of()))).isLessThan(4 * SECONDS);
  }

  @Test
  void withoutControllersKeysGoOnWorkingAndPeersSpreadRevocations() {
    crash(1, 2, 3, 5);
    revokeAt(9);

    assertThat(nodes.values()).allMatch(node -> node.isInformed() && node.isRevoked(KEY));
    assertThat(nanosToLearn(start(5, List.of()))).isLessThan(4 * SECONDS);
  }

  @Test
  void aNodeThatIsCutOffFromAllGoesOnEvenAfterAPause() {
    var _ = world.fabric().isolate(node(5));
    world.runFor(60 * SECONDS);
    assertThat(nodes.get(5).isInformed()).isTrue();

    world.machine(node(5)).pauseFor(10 * SECONDS);
    world.runFor(14 * SECONDS);

    assertThat(nodes.get(5).isInformed()).isTrue();
  }

  @Test
  void afterAFullStopAMajorityOfTheControllersKnowsFromItsDisks() {
    crash(3, 5);
    revokeAt(9);
    crash(1, 2, 4, 6, 7, 8, 9, 10, 11, 12);

    start(3, List.of());
    start(5, List.of());
    world.runFor(60 * SECONDS);
    assertThat(nodes.values()).noneMatch(RevocationGossip::isInformed);

    start(2, List.of());
    assertThat(nanosToLearn(nodes.get(5))).isLessThan(SECONDS);
  }

  @Test
  @KnownBug("a-revoked-key-works-again-after-a-full-stop")
  void aKeyThatWasRevokedWhileTheyWereAwayStaysSo() {
    crash(1, 2, 3);
    revokeAt(9);
    crash(4, 5, 6, 7, 8, 9, 10, 11, 12);

    List.of(1, 2, 3).forEach(number -> start(number, List.of()));
    world.runFor(60 * SECONDS);

    assertThat(nodes.values()).noneMatch(node -> node.isInformed() && !node.isRevoked(KEY));
  }

  @Test
  void aNodeThatHasNotJoinedAsksEveryOneThatMayBeAController() {
    revokeAt(9);
    crash(1, 2, 3, 4, 5, 6, 7, 8, 10, 11, 12);

    RevocationGossip stranger = start(13, List.of(node(1), node(2), node(9), node(3)));

    assertThat(nanosToLearn(stranger)).isLessThan(5 * SECONDS);
  }

  @Test
  void aDamagedFileIsLearnedAfresh() {
    revokeAt(9);
    crash(5);
    world
        .machine(node(5))
        .drive()
        .flipBit(world.machine(node(5)).drive().files().getFirst().name(), 70);

    assertThat(nanosToLearn(start(5, List.of()))).isLessThan(SECONDS);
  }

  /** Checks that the node is at no moment informed without knowing of the revocation. */
  private long nanosToLearn(RevocationGossip node) {
    long nanos = 0;
    for (; !node.isInformed() && nanos < 60 * SECONDS; nanos += MILLIS / 10) {
      world.runFor(MILLIS / 10);
    }
    assertThat(node.isRevoked(KEY)).isTrue();
    return nanos;
  }

  private void revokeAt(int number) {
    nodes.get(number).revoke(List.of(KEY));
    world.runFor(10 * SECONDS);
  }

  private void crash(int... numbers) {
    for (int number : numbers) {
      world.machine(node(number)).crash();
      nodes.remove(number);
    }
  }

  private RevocationGossip start(int number, List<NodeId> known) {
    Boot boot = world.machine(node(number)).start();
    var gossip =
        RevocationGossip.start(
            boot.loop(),
            boot.network(),
            boot.disk(),
            () -> MEMBERS.subList(0, 3),
            () -> known,
            List.of());
    nodes.put(number, gossip);
    return gossip;
  }

  private static NodeId node(int number) {
    return new NodeId("n" + number);
  }
}
