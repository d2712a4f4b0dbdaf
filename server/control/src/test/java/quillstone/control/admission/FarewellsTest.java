package quillstone.control.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.control.Fleet.node;
import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import quillstone.control.admission.Readmission.Log;
import quillstone.control.log.Position;
import quillstone.model.cluster.NodeId;
import quillstone.testkit.world.Boot;
import quillstone.testkit.world.Fabric;
import quillstone.testkit.world.World;

/** A controller that stopped cleanly needs one other's word, and still forgets nothing. */
class FarewellsTest {
  private static final long CLUSTER = 7;
  private static final List<NodeId> THREE = List.of(node(1), node(2), node(3));
  private static final Log FIRST = new Log(CLUSTER, 1, new Position(1, 1), THREE);

  @Test
  void itRejoinsWhileAnotherIsAwayButNotAfterACrash() {
    var group = new Group(1);
    group.crash(3);
    for (int each : List.of(1, 2, 1)) {
      group.commit(1, 2);
      group.stopCleanly(each);
      group.start(each);
      group.settle();
      assertThat(group.lives.get(each).admitted()).isTrue();
    }

    group.crash(1);
    group.start(1);
    group.settle();

    assertThat(group.lives.get(1).floor()).isNull();
  }

  @Test
  void ifItsDiskHasGoneBackItActsAsIfItHadNot() {
    var group = new Group(1);
    group.commit(1, 3);
    Log promised = group.logs.get(1);
    group.crash(3);
    group.stopCleanly(1);

    group.logs.put(1, FIRST);
    group.start(1);
    group.settle();

    Readmission life = group.lives.get(1);
    assertThat(life.floor()).isEqualTo(new Floor(promised.term(), promised.end()));
    assertThat(life.admitted()).isFalse();
    assertThat(life.waits()).singleElement().asString().contains("bring back one that has it");
  }

  /** Among five, a life can take part with no word to the keeper. */
  @Test
  void aStepOfTheVotersEndsAFarewell() {
    var group = new Group(1);
    group.crash(3);
    group.stopCleanly(1);

    group.logs.put(2, new Log(CLUSTER, 1, new Position(1, 9), THREE, 9));
    group.start(1);
    group.settle();

    assertThat(group.lives.get(1).floor()).isNull();
  }

  @Test
  void aFarewellThatComesAfterTheNextLifeIsIgnored() {
    var group = new Group(1);
    Fabric.Rule late =
        group.world.fabric().hold(each -> each.message() instanceof ReadmissionMessage.Farewell);
    Fabric.Rule cut = group.world.fabric().isolate(node(3));
    group.stopCleanly(1);
    cut.lift();
    group.start(1);
    group.settle();
    late.lift();
    group.settle();

    assertThat(group.floorAfterACrashWithout(3)).isNull();
  }

  @Test
  void onlyOneOtherKeepsAFarewell() {
    var group = new Group(1);
    group.stopCleanly(1);

    assertThat(Stream.of(2, 3).map(group::floorAfterACrashWithout))
        .filteredOn(Objects::nonNull)
        .hasSize(1);
  }

  @Test
  void noLifeEverHasAFloorBelowWhatAnEarlierOnePromised() {
    long first = Long.getLong("seed", 0);
    LongStream.range(first, first + Long.getLong("seeds", 200)).forEach(FarewellsTest::run);
  }

  /** Only the first controller's disk goes back, since a majority of old disks is not covered. */
  private static void run(long seed) {
    var random = new Random(seed);
    var group = new Group(seed);
    group.world.fabric().setDuplication(0.1);
    var faults = new ArrayList<Fabric.Rule>();
    for (int step = 0; step < 150; step++) {
      int one = random.nextInt(3) == 0 ? 1 + random.nextInt(3) : 1;
      int other = 1 + (one + random.nextInt(2)) % 3;
      switch (random.nextInt(8)) {
        case 0, 1 -> group.commit(one, other);
        case 2 -> group.restart(one, random.nextBoolean() && one == 1 ? FIRST : null);
        case 3 -> {
          group.part(one);
          group.world.runFor(random.nextInt(120) * MILLIS);
          group.restart(one, random.nextInt(4) == 0 && one == 1 ? FIRST : null);
        }
        case 4 -> faults.add(group.world.fabric().isolate(node(other)));
        case 5 -> faults.add(group.world.fabric().hold(each -> each.to().equals(node(other))));
        default -> {
          faults.forEach(Fabric.Rule::lift);
          faults.clear();
        }
      }
      group.world.runFor(random.nextInt(600) * MILLIS);
      group.check("seed " + seed + ", step " + step);
    }
  }

  private static final class Group {
    final World world;
    final Map<Integer, Log> logs = new HashMap<>();
    final Map<Integer, Readmission> lives = new TreeMap<>();
    private final Map<Integer, Log> promised = new HashMap<>();
    private final Map<Integer, Log> promisedBefore = new HashMap<>();
    private long term = FIRST.term();

    Group(long seed) {
      world = new World(seed);
      IntStream.rangeClosed(1, 3).forEach(number -> logs.put(number, FIRST));
      promised.putAll(logs);
      IntStream.rangeClosed(1, 3).forEach(this::start);
      settle();
    }

    /** Two that may take part elect one, and store an entry. */
    void commit(int one, int other) {
      if (lives.get(one).floor() != null && lives.get(other).floor() != null) {
        var next = new Log(CLUSTER, ++term, new Position(term, term), THREE);
        List.of(one, other).forEach(each -> logs.put(each, next));
        List.of(one, other).forEach(each -> promised.put(each, next));
      }
    }

    void check(String where) {
      lives.forEach(
          (number, life) -> {
            Floor floor = life.floor();
            Log before = promisedBefore.get(number);
            assertThat(
                    floor == null
                        || (floor.term() >= before.term() && floor.end().reaches(before.end())))
                .as("%s: %s after %s", where, floor, before)
                .isTrue();
          });
    }

    void start(int number) {
      promisedBefore.put(number, promised.get(number));
      Boot boot = world.machine(node(number)).start();
      var life = new Readmission(boot.loop(), boot.network(), THREE, () -> false);
      lives.put(number, life);
      boot.loop()
          .execute(
              () -> {
                life.restart(null);
                life.opened(() -> logs.get(number));
              });
    }

    void restart(int number, Log older) {
      crash(number);
      logs.put(number, older == null ? logs.get(number) : older);
      start(number);
    }

    /** Of the first controller's next life, which exchanges nothing with that other. */
    Floor floorAfterACrashWithout(int other) {
      Fabric.Rule cut = world.fabric().isolate(node(other));
      restart(1, null);
      settle();
      crash(1);
      cut.lift();
      return lives.get(1).floor();
    }

    void part(int number) {
      Log log = logs.get(number);
      Readmission life = lives.get(number);
      world
          .machine(node(number))
          .boot()
          .loop()
          .execute(() -> life.part(new Floor(log.term(), log.end()), THREE, () -> {}));
    }

    void stopCleanly(int number) {
      part(number);
      settle();
      crash(number);
    }

    void crash(int number) {
      world.machine(node(number)).crash();
    }

    void settle() {
      world.runFor(3 * SECONDS);
    }
  }
}
