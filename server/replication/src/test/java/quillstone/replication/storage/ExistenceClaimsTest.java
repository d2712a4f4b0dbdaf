package quillstone.replication.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import quillstone.control.shards.Group;
import quillstone.control.shards.Seat;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.document.Head;
import quillstone.model.document.Key;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;
import quillstone.replication.message.Occupant;
import quillstone.replication.message.Reply.Clearance;
import quillstone.replication.message.Reply.Overtaken;
import quillstone.replication.message.Request.ExistenceClaim;
import quillstone.testkit.world.World;

/** The view stays young, so that the claim of every write is kept after the write has ended. */
class ExistenceClaimsTest {
  private static final List<Seat> SEATS =
      Stream.of("a", "b", "c")
          .map(id -> new Seat(new NodeId(id), 1, Seat.Status.SERVING, null))
          .toList();
  private static final Group GROUP =
      new Group(ShardSet.of(0), 1, SEATS, null, null, false, List.of());

  private final World world = new World(1);
  private final ExistenceClaims claims =
      new ExistenceClaims(world.machine("a").start().loop(), () -> true);
  private long view = 1;
  private long clock;

  @Test
  void writesThatHaveEndedMakeRoomBeforeOneThatIsUnderWay() {
    Change slow = claim("slow");

    for (int i = 0; i < 40_000; i++) {
      store(claim("x".repeat(500) + i % 5000));
    }

    assertThat(claims.heldBytes()).isBetween(1L, ExistenceClaims.MAX_BYTES);
    assertThat(store(slow)).isEmpty();
  }

  @Test
  void noNumberOfReadersLetsARivalPassAClaimUnawares() {
    Change slow = claim("slow");
    Head absent = Head.absent(slow.key());
    world.runFor(2 * ExistenceClaim.LEASE_NANOS);

    for (int i = 0; i < 1000; i++) {
      assertThat(claims.admitsReader(new Stamp(1, ++clock, clock), absent)).isTrue();
    }

    var rival =
        new ExistenceClaim(
            0, new Stamp(1, ++clock, clock), Occupant.of(true, null), 0, null, false);
    assertThat(claims.judge(rival, absent, GROUP, /* low= */ false)).isEqualTo(Clearance.STALLED);
  }

  @Test
  void everyClaimExpiresOnceItsWriteOrItsViewHasEnded() {
    store(claim("ended"));
    Change slow = claim("slow");

    long both = claims.heldBytes();

    world.runFor(2 * ExistenceClaims.KEEP_NANOS);
    assertThat(claims.heldBytes()).as("the open claim outlasts any time").isBetween(1L, both / 2);
    view++;
    store(claim("later"));
    world.runFor(2 * ExistenceClaims.KEEP_NANOS);

    assertThat(claims.heldBytes()).isZero();
    assertThat(store(slow)).as("nobody can tell what has overtaken it").hasSize(1);
  }

  private Change claim(String id) {
    var key = new Key(0, id);
    var stamp = new Stamp(view, ++clock, clock);
    var claim = new ExistenceClaim(0, stamp, Occupant.of(true, null), 0, null, false);
    var _ = claims.judge(claim, Head.absent(key), GROUP, /* low= */ false);
    return new Change(key, new Version(false, 0, stamp), new byte[] {'{', '}'});
  }

  private List<Overtaken> store(Change change) {
    return claims.accept(List.of(change)).get();
  }
}
