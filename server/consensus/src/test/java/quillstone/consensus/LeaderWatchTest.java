package quillstone.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quillstone.control.log.Position;
import quillstone.model.cluster.NodeId;
import quillstone.testkit.world.World;

class LeaderWatchTest {
  private static final int SEEDS = 300;

  /** The first leads. */
  private static final class Controllers {
    final World world;
    final List<NodeId> voters;
    final Map<NodeId, LeaderWatch> watches = new HashMap<>();
    final Map<NodeId, Position> ends = new HashMap<>();
    final List<NodeId> stood = new ArrayList<>();

    Controllers(long seed, int count, long oneWayNanos, long electionNanos) {
      world = new World(seed);
      world.fabric().setLatency(random -> oneWayNanos + random.nextLong(MILLIS));
      voters = IntStream.range(0, count).mapToObj(i -> new NodeId("c" + i)).toList();
      for (NodeId id : voters) {
        ends.put(id, new Position(1, world.random().nextInt(2)));
        var boot = world.machine(id).start();
        var follower =
            new LeaderWatch.Follower() {
              @Override
              public LeaderWatch.View view() {
                return id.equals(leader())
                    ? null
                    : new LeaderWatch.View(leader(), 1, ends.get(id), voters);
              }

              @Override
              public long electionNanos() {
                return electionNanos;
              }

              @Override
              public void standAgainst(LeaderWatch.View view) {
                stood.add(id);
              }
            };
        watches.put(id, new LeaderWatch(boot.loop(), boot.network(), follower));
      }
      world.runFor(4 * SECONDS);
    }

    NodeId leader() {
      return voters.getFirst();
    }

    NodeId anyFollower() {
      return voters.get(world.random().nextInt(1, voters.size()));
    }

    void doubtFor(long nanos) {
      for (long spent = 0; spent < nanos; spent += 10 * MILLIS) {
        watches.get(anyFollower()).doubt();
        world.runFor(10 * MILLIS);
      }
    }
  }

  @Test
  void theFollowerWithTheLongestLogSoonStandsAgainstAStoppedLeader() {
    for (int seed = 0; seed < SEEDS; seed++) {
      var all = new Controllers(seed, 3, MILLIS, 4 * MILLIS);
      all.world.machine(all.leader()).pause();

      all.doubtFor(100 * MILLIS);

      NodeId first = all.voters.get(1);
      NodeId second = all.voters.get(2);
      boolean firstReaches = all.ends.get(first).reaches(all.ends.get(second));
      assertThat(all.stood).as("seed " + seed).containsExactly(firstReaches ? first : second);
    }
  }

  @Test
  void ofFiveOneStandsThoughAFollowerIsAwayToo() {
    for (int seed = 0; seed < SEEDS; seed++) {
      var all = new Controllers(seed, 5, MILLIS, 4 * MILLIS);
      all.world.machine(all.leader()).pause();
      all.world.machine(all.anyFollower()).pause();

      all.doubtFor(140 * MILLIS);

      assertThat(all.stood).as("seed " + seed).hasSize(1);
    }
  }

  @Test
  void nobodyStandsWhileNobodyWaits() {
    var all = new Controllers(1, 3, MILLIS, 4 * MILLIS);
    all.world.machine(all.leader()).pause();

    all.world.runFor(5 * SECONDS);

    assertThat(all.stood).isEmpty();
  }

  @Test
  void aLiveLeaderIsLeftAloneHoweverFarItIsAndWhoeverIsCutOffOrStalls() {
    for (int seed = 0; seed < SEEDS; seed++) {
      var all = new Controllers(seed, 3 + 2 * (seed % 2), seed * MILLIS / 3, 4 * MILLIS);
      all.world.fabric().cut(all.leader(), all.anyFollower());
      for (int stall = 0; stall < 5; stall++) {
        all.world.machine(all.anyFollower()).pauseFor(all.world.random().nextLong(100 * MILLIS));
        all.doubtFor(200 * MILLIS);
      }

      assertThat(all.stood).as("seed " + seed).isEmpty();
    }
  }

  @Test
  void slowDisksLeaveItToRaftsTimers() {
    var all = new Controllers(1, 3, MILLIS, 400 * MILLIS);
    all.world.machine(all.leader()).pause();

    all.doubtFor(SECONDS);

    assertThat(all.stood).isEmpty();
  }
}
