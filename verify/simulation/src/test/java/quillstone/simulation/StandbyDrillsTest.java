package quillstone.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.simulation.Script.A;
import static quillstone.simulation.Script.B;
import static quillstone.simulation.Script.C;
import static quillstone.simulation.Script.K;
import static quillstone.simulation.Script.X;
import static quillstone.simulation.Script.Y;
import static quillstone.simulation.TwoSites.TERMS;
import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quillstone.model.cluster.NodeId;
import quillstone.model.document.Outcome;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.LineageIdentity;
import quillstone.replication.message.Request;
import quillstone.testkit.KnownBug;
import quillstone.testkit.world.Delay;
import quillstone.testkit.world.Drive;
import quillstone.testkit.world.Fabric;

/**
 * Takedowns go on while nodes of both sites fail and the link breaks, and then the first site is
 * lost, fenced or healed. The model is the set of ids whose answer promised the second site.
 */
class StandbyDrillsTest {
  private static final int STEPS = 40;
  private static final List<NodeId> NODES = List.of(A, B, C, K, X, Y);
  private static final Delay PAUSE = Delay.anyScale(MILLIS, 400 * MILLIS);
  private static final long OUTAGE_OVER_NANOS = 3 * SECONDS;
  private static final Delay OUTAGE = Delay.anyScale(20 * MILLIS, OUTAGE_OVER_NANOS);

  static LongStream seeds() {
    long first = Long.getLong("seed", 0);
    return LongStream.range(first, first + Long.getLong("seeds", 60));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aStandbyThatSaysItIsWholeHasEveryTakedownThatWasPromised(long seed) {
    var dice = new Dice(new SplittableRandom(seed));
    var drill = new Drill(dice);
    drill.begin();
    for (int step = 0; step < STEPS; step++) {
      drill.step();
    }
    switch (dice.below(4)) {
      case 0 -> drill.heal();
      case 1 -> drill.fence();
      default -> drill.loseTheFirstSite();
    }
    assertThat(drill.sites.isSuspended()).as("no fault makes it pass for a clone").isFalse();
  }

  @Test
  void aClusterThatStartsBehindItsStandbysBatonSendsItNothing() {
    var sites = new TwoSites(new Dice(new SplittableRandom(1)));
    sites.await(sites.setStandby(true));
    sites.runUntil(() -> sites.held().whole(), 20 * SECONDS);
    sites.runFor(5 * SECONDS);
    List.of(X, Y).forEach(sites.first::crash);
    sites.runFor(SECONDS);
    sites.passBatonAsAnother();

    List.of(X, Y).forEach(sites.first.cluster::start);
    sites.runUntil(() -> sites.isUp(sites.first, X), 20 * SECONDS);

    assertThat(sites.await(sites.takeDown(X, "real", "drill"))).isInstanceOf(Outcome.Unknown.class);
    sites.runFor(20 * SECONDS);
    assertThat(sites.isSuspended()).isTrue();
    assertThat(sites.offsite()).isEmpty();
  }

  /** Its nodes start on what a stopped original's disks had, so it is a restart in all but name. */
  @Test
  @KnownBug("a-clone-of-whole-disks-takes-down-in-the-real-standby")
  void norDoesACloneOfAnOriginalThatHasNotRunSince() {
    var sites = new TwoSites(new Dice(new SplittableRandom(1)));
    sites.await(sites.setStandby(true));
    sites.runUntil(() -> sites.held().whole(), 20 * SECONDS);
    NODES.forEach(sites.first::crash);

    NODES.forEach(sites.first.cluster::start);
    sites.first.healAndRecover();
    var _ = sites.await(sites.takeDown(X, "real", "drill"));
    sites.runFor(20 * SECONDS);

    assertThat(sites.offsite()).isEmpty();
  }

  @Test
  void aTakedownThatIsStoredBehindTheFenceIsNotAcknowledged() {
    var sites = new TwoSites(new Dice(new SplittableRandom(1)));
    sites.await(sites.setStandby(true));
    sites.runUntil(() -> sites.held().whole(), 20 * SECONDS);
    Fabric.Rule late = sites.second.fabric.drop(Script.any(Request.Store.class));
    CompletableFuture<Outcome> takedown = sites.takeDown(X, "real", "filing");
    sites.runFor(200 * MILLIS);

    assertThat(sites.fence()).isTrue();
    assertThat(sites.offsite()).isEmpty();
    late.lift();

    assertThat(sites.await(takedown)).isInstanceOf(Outcome.Unknown.class);
  }

  @Test
  void anEmptyIndexIsJoinedBesideTakedownsWhileTheLinkIsDown() {
    var sites = new TwoSites(new Dice(new SplittableRandom(1)));
    sites.await(sites.setStandby(false));
    sites.runUntil(() -> sites.held().whole(), 20 * SECONDS);
    sites.await(sites.create(sites.first, "copy", 2));
    sites.losesRequests = true;
    for (int millis = 0; millis < 200; millis++) {
      String id = "order" + millis;
      sites.first.world.after(millis * MILLIS, () -> sites.takeDown(Y, "real", id).isDone());
    }
    sites.runFor(20 * MILLIS);

    assertThat(sites.await(sites.join("real", "copy"))).isTrue();
  }

  @Test
  void aJoinThatWaitsForTheStandbySettlesItsLineageAndEndsOnceTheLinkIsBack() {
    var sites = new TwoSites(new Dice(new SplittableRandom(1)));
    sites.await(sites.setStandby(true));
    sites.runUntil(() -> sites.held().whole(), 20 * SECONDS);
    var marks = sites.held().lineage();
    sites.await(sites.create(sites.first, "other", 1));
    sites.await(sites.takeDown(X, "other", "filing"));
    sites.runFor(10 * SECONDS);
    sites.losesRequests = true;

    assertThat(sites.await(sites.join("real", "other"))).isFalse();
    assertThat(sites.await(sites.join("real", "other"))).as("sent again").isFalse();
    assertThat(sites.takedownsIn(sites.first, sites.memberOf("real"))).containsExactly("filing");
    int other = sites.entry(sites.first, "other").id();
    sites.await(sites.service(sites.first, X).delete(List.of(other), false, TERMS));
    assertThat(sites.catalog(sites.first).ownerOf(other)).isNull();
    assertThat(sites.held().lineage()).isEqualTo(marks);

    sites.losesRequests = false;
    assertThat(sites.runUntil(() -> !sites.held().lineage().equals(marks), 30 * SECONDS)).isTrue();
    assertThat(sites.offsite()).containsExactly("filing");
  }

  private static final class Drill {
    private final Dice dice;
    private final TwoSites sites;
    private final Set<String> sent = new TreeSet<>();
    private final Set<String> promised = new TreeSet<>();

    /** Acknowledged by "other", and so promised once that has been joined to "real". */
    private final Set<String> ofOther = new TreeSet<>();

    /** Of each site's node A. The promises allow for one replica that loses data. */
    private final Map<Script, Drive.Snapshot> oldDisks = new HashMap<>();

    private final List<String> story = new ArrayList<>();
    private LineageIdentity marksOfOther = LineageIdentity.NONE;
    private boolean lost;

    Drill(Dice dice) {
      this.dice = dice;
      sites = new TwoSites(dice);
    }

    void begin() {
      sites.await(sites.create(sites.first, "other", 1));
      marksOfOther = sites.identityOf("other");
      takeDownSome("real");
      takeDownSome("other");
      // Long enough, and their receipts say erased.
      sites.runFor(dice.oneOf(MILLIS, 3 * SECONDS));
      takeDownSome("real");
      sites.await(sites.setStandby(!dice.oneIn(5)));
      if (!dice.oneIn(4)) {
        sites.runUntil(() -> sites.held().whole(), 20 * SECONDS);
      }
    }

    void step() {
      Script site = dice.oneOf(sites.first, sites.second);
      switch (dice.below(20)) {
        case 0, 1 -> breakLink();
        case 2 -> restart(site, dice.among(NODES), () -> {});
        case 3 -> pause(site, dice.among(NODES));
        case 4 -> cut(site, dice.among(NODES));
        case 5 -> turnDiskBack(site);
        case 6 -> sites.latency = Delay.anyScale(MILLIS, dice.oneOf(40 * MILLIS, 3 * SECONDS));
        case 7, 8 -> changeCatalog();
        case 9 -> takeDownSome("other");
        default -> takeDownSome("real");
      }
      sites.runFor(dice.nanos(PAUSE));
    }

    private void takeDownSome(String index) {
      for (int count = 1 + dice.below(4); count > 0; count--) {
        // A client sends again what has failed.
        String id = index + (dice.oneIn(4) ? dice.below(1 + sent.size()) : sent.size());
        NodeId coordinator = dice.oneOf(X, Y);
        if (sites.isUp(sites.first, coordinator)) {
          sent.add(id);
          var _ = sites.takeDown(coordinator, index, id).thenAccept(it -> note(index, id, it));
        }
      }
    }

    private void note(String index, String id, Outcome outcome) {
      if (!lost
          && outcome instanceof Outcome.Written done
          && !Boolean.FALSE.equals(done.offsite())) {
        story.add("acknowledged " + id);
        (index.equals("real") || done.offsite() != null ? promised : ofOther).add(id);
      }
    }

    private void breakLink() {
      story.add("link");
      sites.losesRequests = dice.oneIn(2);
      sites.losesReplies = !sites.losesRequests;
      sites.second.world.after(2 * dice.nanos(OUTAGE), this::mendLink);
    }

    private void mendLink() {
      sites.losesRequests = false;
      sites.losesReplies = false;
    }

    private void restart(Script site, NodeId node, Runnable whileDown) {
      story.add("restart " + nameOf(site, node));
      site.crash(node);
      whileDown.run();
      site.world.after(dice.nanos(OUTAGE), () -> start(site, node));
    }

    private void start(Script site, NodeId node) {
      if (!lost || site == sites.second) {
        site.cluster.start(node);
      }
    }

    private void pause(Script site, NodeId node) {
      story.add("pause " + nameOf(site, node));
      if (site.world.machine(node).isUp()) {
        site.world.machine(node).pauseFor(dice.nanos(OUTAGE));
      }
    }

    private void cut(Script site, NodeId node) {
      story.add("cut " + nameOf(site, node));
      site.world.after(dice.nanos(OUTAGE), site.cluster.isolate(node));
    }

    private void turnDiskBack(Script site) {
      Drive drive = site.drive(A);
      Drive.Snapshot old = oldDisks.get(site);
      restart(
          site,
          A,
          () -> {
            if (old == null) {
              oldDisks.put(site, drive.snapshot());
            } else if (dice.oneIn(3)) {
              drive.wipe();
            } else {
              drive.restore(old);
            }
          });
    }

    private void changeCatalog() {
      if (!sites.isUp(sites.first, X)) {
        return;
      }
      var service = sites.service(sites.first, X);
      CollectionEntry real = service.catalog().named("real");
      int change = real == null ? 0 : 1 + dice.below(3);
      story.add(List.of("create", "delete", "join", "mode").get(change));
      var _ =
          switch (change) {
            case 0 -> sites.create(sites.first, "real", 1);
            case 1 -> service.delete(List.of(real.id()), false, TERMS);
            case 2 -> {
              Set<String> brought = Set.copyOf(ofOther);
              List<Integer> both = List.of(real.id(), sites.entry(sites.first, "other").id());
              yield service.join(both, TERMS).thenAccept(done -> promiseIf(done, brought));
            }
            default -> sites.setStandby(dice.oneIn(2));
          };
    }

    private void promiseIf(boolean joined, Set<String> ids) {
      if (joined && !lost) {
        promised.addAll(ids);
      }
    }

    void loseTheFirstSite() {
      lost = true;
      NODES.forEach(sites.first::crash);
      recover(sites.second);
      check(sites.offsite());
    }

    /** The first site goes on, and nothing that it acknowledges may miss the list. */
    void fence() {
      recover(sites.second);
      mendLink();
      sites.latency = Delay.between(MILLIS, 5 * MILLIS);
      // One coordinator hears of the fence late.
      var deaf = sites.second.fabric.hold(Script.sentBy(K).and(Script.to(dice.oneOf(Y, A))));
      sites.second.world.after(dice.nanos(PAUSE), deaf::lift);
      for (int millis = 0; millis < 500; millis += 10) {
        sites.first.world.after(millis * MILLIS, () -> takeDownSome("real"));
      }
      sites.runFor(20 * MILLIS);
      assertThat(sites.fence()).isTrue();
      Set<String> list = sites.offsite();
      sites.runFor(3 * SECONDS);
      check(list);
    }

    /** Whatever its answer was, a takedown that the first site has gets there by itself. */
    void heal() {
      sites.runFor(2 * OUTAGE_OVER_NANOS);
      recover(sites.first);
      recover(sites.second);
      sites.runFor(OUTAGE_OVER_NANOS);
      // While a replica is away nothing is erased, so only the sweep sends again.
      if (dice.oneIn(2) && sites.catalog(sites.first).unsettled().isEmpty()) {
        sites.first.crash(C);
      }
      sites.losesRequests = true;
      takeDownSome("real");
      sites.runFor(12 * SECONDS);
      mendLink();
      sites.latency = Delay.between(MILLIS, 40 * MILLIS);
      sites.runFor(20 * SECONDS);
      assertThat(sites.held().whole()).as("%s", story).isTrue();
      Set<String> list = sites.offsite();
      check(list);
      assertThat(list)
          .as("%s", story)
          .containsAll(sites.takedownsIn(sites.first, sites.memberOf("real")));
    }

    private void recover(Script site) {
      sites.runFor(OUTAGE_OVER_NANOS);
      NODES.forEach(site.cluster::start);
      site.healAndRecover();
    }

    private void check(Set<String> list) {
      assertThat(sent).containsAll(list);
      if (sites.held().whole()) {
        assertThat(list).as("%s", story).containsAll(promised);
      }
      if (sites.held().lineage().overlaps(marksOfOther)) {
        assertThat(list).as("it has the mark of other: %s", story).containsAll(ofOther);
      }
    }

    private String nameOf(Script site, NodeId node) {
      return (site == sites.first ? "first " : "second ") + node;
    }
  }
}
