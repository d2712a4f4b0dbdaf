package quillstone.simulation;

import static quillstone.simulation.oracle.Promise.PROGRESS_AFTER_HEALING;
import static quillstone.testkit.world.Delay.MICROS;
import static quillstone.testkit.world.Delay.MILLIS;

import java.time.Duration;
import java.util.function.Consumer;
import quillstone.simulation.client.Client;
import quillstone.simulation.client.Workload;
import quillstone.simulation.cluster.Scale;
import quillstone.simulation.cluster.Shape;
import quillstone.simulation.cluster.SimCluster;
import quillstone.simulation.fault.Nemesis;
import quillstone.simulation.fault.OldCommands;
import quillstone.simulation.fault.Overrides;
import quillstone.simulation.fault.Weather;
import quillstone.simulation.records.CatalogDriver;
import quillstone.simulation.records.ErasureWatch;
import quillstone.simulation.records.LineageDriver;
import quillstone.simulation.records.RestoreDriver;
import quillstone.testkit.world.Delay;
import quillstone.testkit.world.World;

/** One seed's run: a cluster forms, works under faults, is healed, and must recover. */
public final class Simulation {

  private static final long SERVICE_PATIENCE_NANOS = 1_800 * MILLIS;
  private static final long RETRY_NANOS = 200 * MILLIS;
  private static final long LONGEST_BEAT_NANOS = 20 * MILLIS;

  private final Scale scale;
  private final long beatNanos;
  private final boolean upgrading;
  private final World world;
  private final Dice dice;

  public Simulation(long seed, Scale scale) {
    world = new World(seed);
    dice = new Dice(world.random());
    beatNanos = scale == Scale.BEAT ? LONGEST_BEAT_NANOS >> dice.below(4) : 0;
    upgrading = scale == Scale.UPGRADE;
    this.scale =
        switch (scale) {
          case BEAT -> drawScale();
          case UPGRADE ->
              dice.oneOf(Scale.SMALL, Scale.CONDITIONS, Scale.CONDITIONS, Scale.ERASURE);
          default -> scale;
        };
  }

  private Scale drawScale() {
    return dice.oneIn(100)
        ? Scale.WIDE
        : dice.oneOf(Scale.SMALL, Scale.SMALL, Scale.CONDITIONS, Scale.ERASURE);
  }

  public World world() {
    return world;
  }

  public Simulation tracedTo(Consumer<String> lines) {
    world.traceTo(lines);
    return this;
  }

  /** Throws if a promise is broken, or if a core throws. */
  public void run() {
    Weather weather = scale == Scale.OVERRIDE ? Weather.DISASTER : drawWeather();
    Shape small = Shape.random(dice, weather == Weather.ONE_BAD_NODE);
    Shape latest = (scale == Scale.WIDE ? small.widened(dice) : small).withBeat(beatNanos);
    Shape shape = upgrading ? latest.upgrading() : latest;
    world.trace(shape::toString);
    world.fabric().setThroughCodecs(dice.oneIn(10));
    var cluster = new SimCluster(world, shape, scale == Scale.RESTORE);
    var erasure =
        scale == Scale.ERASURE || scale == Scale.COLLECTIONS
            ? new ErasureWatch(cluster, Duration.ofMillis(dice.oneOf(60, 150, 400)))
            : null;
    cluster.setStoreLatency(Delay.anyScale(10 * MICROS, dice.oneOf(100, 3_000) * MICROS));
    cluster.setAudited(!dice.oneIn(3));
    var convalescence = new HealingCheck(cluster);
    var nemesis = new Nemesis(cluster, dice, weather);
    var oldCommands = new OldCommands(cluster);
    var workload = new Workload(cluster, dice, scale, nemesis::spares);
    if (scale == Scale.WIDE || scale == Scale.ERASURE) {
      convalescence.awaitRest();
      workload.putEveryId();
    }
    if (weather == Weather.ONE_BAD_NODE
        || scale == Scale.OVERRIDE
        || scale == Scale.COLLECTIONS
        || !dice.oneIn(20)) {
      convalescence.awaitRest();
    }

    if (upgrading && dice.oneIn(2)) {
      cluster.upgradeAtRestart();
    }

    nemesis.begin();
    var restore = scale == Scale.RESTORE ? new RestoreDriver(cluster, dice, workload) : null;
    var lineages =
        scale == Scale.COLLECTIONS ? new LineageDriver(cluster, dice, workload.ids()) : null;
    var catalog = scale == Scale.OVERRIDE ? new CatalogDriver(cluster, dice) : null;
    long meanGapNanos = dice.oneOf(3, 10, 30) * MILLIS;
    if (catalog != null) {
      var overrides =
          new Overrides(cluster, dice, nemesis, catalog, () -> work(workload, 12, meanGapNanos));
      if (dice.oneIn(2)) {
        nemesis.heal(); // Half of the seeds have no faults but these, so that writes get through.
      }
      overrides.run();
    } else {
      work(workload, dice.oneOf(15, 30, 60), meanGapNanos);
    }
    if (lineages != null) {
      lineages.goOnAndStop();
    }
    nemesis.heal();

    if (weather != Weather.DISASTER || scale == Scale.OVERRIDE) {
      if (restore != null) {
        restore.awaitEnd();
      }
      if (lineages != null) {
        lineages.awaitSettled();
      }
      convalescence.awaitRest();
      if (erasure != null) {
        erasure.awaitErasure();
      }
      if (lineages != null) {
        lineages.checkEveryName();
      }
      if (catalog != null) {
        catalog.check();
      }
      // A replica measures its disk once a report period, and refuses puts until then.
      long measuringNanos = nemesis.filledADisk() ? shape.replication().reportNanos() : 0;
      demandService(cluster, workload, SERVICE_PATIENCE_NANOS + measuringNanos);
      oldCommands.replay();
    } else if (!convalescence.awaitRestIfPossible()) {
      Client.all(cluster).forEach(client -> world.await(workload.useEverything(client)));
    }
  }

  private void work(Workload workload, int requests, long meanGapNanos) {
    for (int left = requests; left > 0; left--) {
      workload.sendOne();
      world.runFor(dice.oneIn(4) ? 0 : (long) (meanGapNanos * dice.random().nextExponential()));
    }
  }

  private Weather drawWeather() {
    return switch (dice.below(10)) {
      case 0 -> Weather.ONE_BAD_NODE;
      case 1 -> Weather.DISASTER;
      default -> Weather.STORM;
    };
  }

  private void demandService(SimCluster cluster, Workload workload, long patienceNanos) {
    Client client = dice.among(Client.all(cluster));
    for (long waited = 0; !world.await(workload.useEverything(client)); waited += RETRY_NANOS) {
      if (waited >= patienceNanos) {
        throw PROGRESS_AFTER_HEALING.broken(client.node().id() + " does not serve every request");
      }
      world.runFor(RETRY_NANOS);
    }
  }
}
