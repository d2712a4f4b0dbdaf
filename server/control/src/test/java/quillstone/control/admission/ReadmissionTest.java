package quillstone.control.admission;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.control.Fleet.node;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import quillstone.control.Fleet;
import quillstone.control.admission.Readmission.Log;
import quillstone.control.log.Memory;
import quillstone.control.log.Position;
import quillstone.model.cluster.NodeId;
import quillstone.testkit.world.Boot;
import quillstone.testkit.world.World;

class ReadmissionTest {
  private static final long CLUSTER = 7;
  private static final Log EMPTY = new Log(0, 0, Position.START);
  private static final Log OLD = new Log(CLUSTER, 2, new Position(2, 10));
  private static final Log CURRENT = new Log(CLUSTER, 4, new Position(3, 20));
  private static final Log RETIRED =
      new Log(CLUSTER, 4, CURRENT.end(), List.of(node(1), node(2), node(3), node(4)));

  private final World world = new World(1);
  private final Map<Integer, Log> logs = new HashMap<>();
  private final Set<Integer> led = new HashSet<>();
  private List<NodeId> controllers = List.of(node(1), node(2), node(3));

  @Test
  void aNewClusterWaitsForAllItsControllers() {
    Readmission first = start(1, EMPTY);
    start(2, EMPTY);
    settle();
    assertThat(first.floor()).isNull();

    start(3, EMPTY);
    settle();

    assertThat(first.admitted()).isTrue();
  }

  @Test
  void aDiskFromBeforeAChangeOfTheSetWaitsForTheNewVoters() {
    var founders = new Log(CLUSTER, 2, OLD.end(), controllers);
    var changed = new Log(CLUSTER, 4, CURRENT.end(), List.of(node(1), node(4), node(5)));
    start(2, founders);
    start(3, founders);
    start(1, founders);
    settle();
    logs.put(2, changed);

    Readmission restored = restart(1);
    assertThat(restored.floor()).as("with only former voters heard").isNull();
    assertThat(restored.waits()).singleElement().asString().contains("[n4, n5]");

    start(4, changed);
    start(5, new Log(CLUSTER, 4, new Position(4, 30), changed.voters()));
    settle();
    assertThat(restored.floor().end()).isEqualTo(new Position(4, 30));
  }

  @Test
  void oneThatIsShownALaterEraStandsDownUntilALossIsAcceptedAboveIt() {
    List<Readmission> all = Stream.of(1, 2, 3).map(number -> start(number, CURRENT)).toList();
    settle();
    var later = new Position(Position.nextEra(Position.nextEra(CURRENT.term())), 5);
    all.forEach(each -> each.witness(node(9), new Memory(CLUSTER + 1, later)));
    assertThat(all).allMatch(Readmission::admitted);

    all.forEach(each -> each.witness(node(9), new Memory(CLUSTER, later)));

    assertThat(all).noneMatch(Readmission::admitted);
    settle();
    assertThat(all).noneMatch(Readmission::admitted);
    all.getFirst().acceptLoss(0);
    assertThat(Position.eraOf(all.getFirst().floor().term())).isGreaterThan(later.era());
  }

  @Test
  void aSpareTakesEmptyDisksForNoSignOfANewCluster() {
    List.of(1, 2, 3).forEach(number -> start(number, EMPTY));
    Readmission spare = start(4, EMPTY);
    settle();

    assertThat(spare.floor()).isNull();
  }

  @Test
  void aSpareThatHeardTheFoundersEmptyDisksCanBeSeatedOnceTheyHaveACluster() {
    List.of(1, 2, 3).forEach(number -> start(number, EMPTY));
    Readmission spare = start(4, EMPTY);
    settle();

    List.of(1, 2, 3).forEach(number -> logs.put(number, CURRENT));
    settle();
    assertThat(spare.floor()).isNotNull();
    assertThat(spare.admitted()).isFalse();

    logs.put(4, CURRENT);
    settle();
    assertThat(spare.admitted()).isTrue();
  }

  @Test
  void aSoleControllerDoesNotOutgrowWhatItLostByElectingItself() {
    controllers = List.of(node(1));
    Readmission sole = start(1, new Log(CLUSTER, 5, new Position(5, 12)));
    sole.witness(node(9), new Memory(CLUSTER, CURRENT.end()));
    settle();

    assertThat(sole.admitted()).isFalse();
    assertThat(sole.waits()).singleElement().asString().contains("accept-loss");
  }

  @Test
  void anOldDiskVotesAsIfItRememberedAndCountsOnceItHasCaughtUp() {
    start(1, CURRENT);
    start(2, OLD);
    Readmission restored = start(3, OLD);
    settle();

    assertThat(restored.admitted()).isFalse();
    assertThat(restored.floor().allowsVote(5, OLD.end())).isFalse();
    assertThat(restored.floor().allowsVote(4, CURRENT.end())).as("a second vote").isFalse();
    assertThat(restored.floor().allowsVote(5, CURRENT.end())).isTrue();
    assertThat(restored.floor().allowsLeader(3)).isFalse();
    logs.put(3, CURRENT);
    settle();
    assertThat(restored.admitted()).isTrue();
  }

  @Test
  void anEmptyDiskWaitsForEveryOtherControllerUntilOverridden() {
    start(1, OLD);
    Readmission wiped = start(2, EMPTY);
    settle();
    assertThat(wiped.floor()).isNull();
    assertThat(wiped.waits()).singleElement().asString().contains("empty disk", "[n3]");

    wiped.acceptLoss(0);

    assertThat(Position.eraOf(wiped.floor().term())).isEqualTo(1);
    assertThat(wiped.floor().end()).isEqualTo(OLD.end());
  }

  @Test
  void aDiskThatLooksWholeWaitsForTheAbsentControllerHoweverLongItTakes() {
    start(1, CURRENT);
    start(2, CURRENT);
    start(3, OLD);
    settle();
    world.machine(node(1)).crash();
    world.machine(node(2)).crash();

    Readmission rolledBack = start(2, OLD);
    world.runFor(MINUTES.toNanos(30));

    assertThat(rolledBack.floor()).isNull();
    assertThat(rolledBack.waits()).singleElement().asString().contains("[n1]", "accept-loss");
    start(1, CURRENT);
    settle();
    assertThat(rolledBack.floor()).isEqualTo(new Floor(4, CURRENT.end()));
  }

  @Test
  void anAnswerStillBindsWhenItsGiverHasGoneUntilOverridden() {
    start(1, CURRENT);
    start(2, OLD);
    Readmission rolledBack = start(3, OLD);
    settle();

    world.machine(node(1)).crash();
    settle();

    assertThat(rolledBack.admitted()).isFalse();
    assertThat(rolledBack.floor().allowsVote(9, OLD.end())).isFalse();
    assertThat(rolledBack.waits()).singleElement().asString().contains("[n1]", "accept-loss");
    rolledBack.acceptLoss(0);
    assertThat(rolledBack.floor()).isEqualTo(new Floor(Position.nextEra(4), OLD.end()));
    assertThat(rolledBack.admitted()).isTrue();
  }

  @Test
  void theyNameARetiredControllerWhoseLogTheyWaitFor() {
    List<Readmission> kept = acceptALossBesideARetiredController(OLD);

    assertThat(kept.getFirst().waits()).singleElement().asString().contains("[n4]", "accept-loss");
  }

  @Test
  void anAcceptedLossPassesToOtherVotersOnlyWhenItIsAcceptedAgain() {
    List<Readmission> kept = acceptALossBesideARetiredController(OLD);

    world.machine(node(4)).crash();
    settle();

    assertThat(kept).noneMatch(Readmission::admitted);
    assertThat(kept.getFirst().waits()).singleElement().asString().contains("accept-loss");
    kept.forEach(each -> each.acceptLoss(0));
    assertThat(kept).allMatch(each -> each.voters().equals(controllers));
    assertThat(kept.get(1).admitted()).isTrue();
  }

  @Test
  void norDoesItPassToAnEmptyLog() {
    List<Readmission> kept = acceptALossBesideARetiredController(EMPTY);

    world.machine(node(4)).crash();
    settle();

    assertThat(kept).noneMatch(each -> each.floor().allowsVote(Long.MAX_VALUE, Position.START));
    assertThat(kept.getFirst().waits()).singleElement().asString().contains("restore");
  }

  @Test
  void itOutlastsTheOpeningOfTheLogWithOtherVoters() {
    Readmission own = acceptALossBesideARetiredController(OLD).getFirst();
    Floor before = own.floor();

    own.reopen(new Floor(0, Position.START));
    settle();
    own.opened(() -> EMPTY);

    assertThat(own.floor()).isEqualTo(before);
    assertThat(own.hasAcceptedLoss()).isTrue();
  }

  @Test
  void aLogThatDoesNotNameItsHolderIsGivenUpWithTheLoss() {
    List<Readmission> kept = List.of(start(1, EMPTY), start(2, OLD), start(3, EMPTY));
    start(4, new Log(CLUSTER, 4, CURRENT.end(), controllers));
    settle();
    assertThat(kept.get(1).waits()).singleElement().asString().contains("accept-loss");

    kept.forEach(each -> each.acceptLoss(0));

    assertThat(kept).allMatch(each -> each.floor().end().equals(OLD.end()));
  }

  @Test
  void oneThatRestartsAsksARetiredControllerThatOnlyTheOthersKnowOf() {
    List.of(1, 2, 3).forEach(number -> start(number, OLD));
    start(4, RETIRED);
    settle();

    assertThat(restart(1).voters()).isEqualTo(RETIRED.voters());
  }

  private List<Readmission> acceptALossBesideARetiredController(Log ofSecond) {
    List<Readmission> all =
        List.of(start(1, EMPTY), start(2, ofSecond), start(3, EMPTY), start(4, RETIRED));
    all.forEach(each -> each.witness(node(9), new Memory(CLUSTER, new Position(4, 30))));
    settle();
    List<Readmission> kept = all.subList(0, 3);
    kept.forEach(each -> each.acceptLoss(0));
    assertThat(kept).allMatch(Readmission::hasAcceptedLoss);
    return kept;
  }

  @Test
  void theOthersNeedNotBeUpAtTheSameTime() {
    Readmission restarted = start(1, CURRENT);
    start(2, CURRENT);
    settle();
    world.machine(node(2)).crash();
    settle();

    start(3, OLD);
    settle();

    assertThat(restarted.admitted()).isTrue();
  }

  @Test
  void anEmptyReplacementEndsTheWaitWithNoOverride() {
    Readmission ahead = start(1, CURRENT);
    Readmission behind = start(2, OLD);
    settle();

    start(3, EMPTY);
    settle();

    assertThat(ahead.admitted()).isTrue();
    assertThat(behind.floor()).isEqualTo(new Floor(4, CURRENT.end()));
  }

  @Test
  void oneOverrideServesAControllerThatRestartsUntilTheAbsentOneIsBack() {
    Readmission overridden = start(1, CURRENT);
    start(2, CURRENT);
    settle();
    overridden.acceptLoss(0);

    assertThat(restart(2).admitted()).isTrue();

    start(3, CURRENT);
    settle();
    world.machine(node(3)).crash();
    assertThat(restart(2).floor()).isNull();
  }

  @Test
  void oneOfFiveNeedsThreeThatAreAdmitted() {
    controllers = IntStream.rangeClosed(1, 5).mapToObj(Fleet::node).toList();
    IntStream.rangeClosed(1, 5).forEach(number -> start(number, CURRENT));
    settle();
    List.of(1, 2).forEach(number -> world.machine(node(number)).crash());

    Readmission withOneAway = start(2, CURRENT);
    settle();
    assertThat(withOneAway.admitted()).isTrue();

    List.of(2, 3).forEach(number -> world.machine(node(number)).crash());
    Readmission withTwoAway = start(3, CURRENT);
    settle();
    assertThat(withTwoAway.floor()).isNull();
  }

  @Test
  void aNodesMemoryExposesThreeOldDisks() {
    List<Readmission> all = List.of(start(1, OLD), start(2, OLD), start(3, OLD));
    world.runFor(SECONDS.toNanos(1) / 4);
    all.forEach(admission -> admission.witness(node(9), new Memory(CLUSTER, CURRENT.end())));
    settle();

    assertThat(all).noneMatch(admission -> admission.floor().allowsVote(9, OLD.end()));
    assertThat(all.getFirst().waits()).singleElement().asString().contains("entry 20 of term 3");
  }

  @Test
  void theWordOfAnotherClustersControllerOrNodeCountsForNothing() {
    start(3, new Log(8, 99, new Position(99, 999)));
    start(2, OLD);
    Readmission own = start(1, OLD);
    own.witness(node(9), new Memory(8, new Position(99, 999)));
    settle();
    assertThat(own.floor()).isNull();

    logs.put(3, OLD);
    settle();

    assertThat(own.floor()).isEqualTo(new Floor(2, OLD.end()));
  }

  @Test
  void thereIsNoOverrideWhenEveryLogIsLost() {
    List<Readmission> all = List.of(start(1, EMPTY), start(2, EMPTY), start(3, EMPTY));
    all.forEach(admission -> admission.witness(node(9), new Memory(CLUSTER, CURRENT.end())));
    settle();
    all.forEach(each -> each.acceptLoss(0));

    assertThat(all).noneMatch(Readmission::admitted);
    assertThat(all.getFirst().waits()).singleElement().asString().contains("restore");
  }

  @Test
  void aLogThatOneProcessOpensAgainNeedsNobodysWordUnlessItHasGoneBack() {
    Readmission own = start(1, CURRENT);
    start(2, CURRENT);
    start(3, CURRENT);
    settle();
    world.machine(node(3)).crash();

    reopen(own, CURRENT);
    assertThat(own.admitted()).isTrue();
    assertThat(own.floor().allowsVote(6, CURRENT.end())).as("a second vote").isFalse();

    reopen(own, OLD);
    assertThat(own.floor()).isNull();
  }

  @Test
  void aControllerThatIsCutOffFromTheOthersNeitherAdvisesNorAcceptsALoss() {
    List.of(1, 2, 3).forEach(number -> start(number, CURRENT));
    settle();
    logs.put(3, OLD);
    var cut = world.fabric().isolate(node(3));
    Readmission alone = restart(3);
    alone.witness(node(9), new Memory(CLUSTER, CURRENT.end()));

    assertRefusesLoss(alone, "reaches no majority");

    cut.lift();
    settle();
    assertThat(alone.floor()).isEqualTo(new Floor(4, CURRENT.end()));
  }

  @Test
  void norDoesOneThatIsCutOffFromAControllerThatAnotherHears() {
    start(1, CURRENT);
    Readmission between = start(2, CURRENT);
    start(3, CURRENT);
    settle();
    var _ =
        world
            .fabric()
            .drop(envelope -> envelope.from().equals(node(1)) && envelope.to().equals(node(3)));
    Readmission restarted = restart(3);

    between.witness(node(1), new Memory(CLUSTER, CURRENT.end()));
    world.runFor(SECONDS.toNanos(1));
    assertRefusesLoss(restarted, "[n1] can be heard");

    world.machine(node(1)).crash();
    settle();
    assertThat(restarted.waits()).singleElement().asString().contains("accept-loss");
  }

  @Test
  void norOneThatNodesAreAheadOfWhileTheOthersHaveALeader() {
    List.of(1, 2).forEach(number -> start(number, CURRENT));
    Readmission behind = start(3, OLD);
    settle();
    world.machine(node(1)).crash();
    led.add(2);
    settle();

    behind.witness(node(9), new Memory(CLUSTER, new Position(4, 21)));

    assertRefusesLoss(behind, "is catching up");
  }

  @Test
  void norOneThatOnlyHasToCatchUp() {
    List.of(1, 2).forEach(number -> start(number, CURRENT));
    Readmission behind = start(3, OLD);
    settle();
    world.machine(node(1)).crash();
    settle();

    assertRefusesLoss(behind, "is catching up");
  }

  private static void assertRefusesLoss(Readmission admission, String why) {
    Floor before = admission.floor();
    assertThat(admission.waits())
        .singleElement()
        .asString()
        .contains(why)
        .doesNotContain("accept-loss");

    admission.acceptLoss(0);

    assertThat(admission.hasAcceptedLoss()).isFalse();
    assertThat(admission.floor()).isEqualTo(before);
  }

  private void reopen(Readmission admission, Log found) {
    world
        .machine(node(1))
        .boot()
        .loop()
        .execute(
            () -> {
              admission.restart(new Floor(6, CURRENT.end()));
              admission.opened(() -> found);
            });
    settle();
  }

  private Readmission start(int number, Log log) {
    logs.put(number, log);
    Boot boot = world.machine(node(number)).start();
    var admission =
        new Readmission(boot.loop(), boot.network(), controllers, () -> led.contains(number));
    boot.loop()
        .execute(
            () -> {
              admission.restart(null);
              admission.opened(() -> logs.get(number));
            });
    return admission;
  }

  private Readmission restart(int number) {
    world.machine(node(number)).crash();
    Readmission admission = start(number, logs.get(number));
    settle();
    return admission;
  }

  private void settle() {
    world.runFor(SECONDS.toNanos(10));
  }
}
