package quillstone.replication.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quillstone.control.shards.Group;
import quillstone.control.shards.Seat;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Head;
import quillstone.model.document.Key;
import quillstone.model.document.Stamp;
import quillstone.model.runtime.Loop;
import quillstone.replication.message.Occupant;
import quillstone.replication.message.Reply.Clearance;
import quillstone.replication.message.Request.Claim;
import quillstone.replication.message.Request.ExistenceClaim;
import quillstone.replication.message.Request.Intent;
import quillstone.replication.message.Request.ReadVersions;
import quillstone.replication.storage.ExistenceClaims;
import quillstone.replication.storage.Promises;
import quillstone.testkit.world.World;

class ClearancesTest {
  private static final Key KEY = new Key(0, "filing");
  private static final List<Seat> SEATS =
      Stream.of("a", "b", "c")
          .map(id -> new Seat(new NodeId(id), 1, Seat.Status.SERVING, null))
          .toList();
  private static final Group GROUP =
      new Group(ShardSet.of(0), 1, SEATS, null, null, false, List.of());

  private final Loop loop = new World(1).machine("a").start().loop();
  private final Clocks clocks = new Clocks(1);
  private final Clearances clearances =
      new Clearances(
          new ExistenceClaims(loop, () -> true), new Promises(loop, /* idleContests= */ 0), clocks);

  /** The delete finds nothing, so it goes ahead with a low clock, and may rank above its equal. */
  @ParameterizedTest
  @CsvSource({"4, CLEAR", "5, LOW_CLOCK", "6, LOW_CLOCK"})
  void aCreationMustRankAboveADeleteThatWasJudgedDuringItsLookup(long clock, Clearance expected) {
    var ballot = new Stamp(1, 5, 1);
    clocks.raise(KEY, ballot.clock());

    assertThat(judge(Intent.REMOVE, new Stamp(1, clock, 2), List.of()))
        .isIn(Clearance.CLEAR, Clearance.LOW_CLOCK);

    var claim = new Claim(0, 0, ballot, null, /* urgent= */ false);
    assertThat(judge(Intent.PUT, ballot, List.of(claim))).isEqualTo(expected);
  }

  private Clearance judge(Intent intent, Stamp stamp, List<Claim> ballots) {
    Occupant leaves = Occupant.of(intent == Intent.PUT, null);
    var claim = new ExistenceClaim(0, stamp, leaves, 0, null, /* overtakes= */ false);
    var request =
        new ReadVersions(
            intent, List.of(KEY), stamp.clock(), ballots, /* ages= */ false, List.of(claim));
    List<Boolean> granted = ballots.stream().map(_ -> true).toList();
    return clearances
        .judge(request, List.of(Head.absent(KEY)), granted, GROUP, /* askedAt= */ 0)
        .getFirst();
  }
}
