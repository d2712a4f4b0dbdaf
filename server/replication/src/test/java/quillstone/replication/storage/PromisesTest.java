package quillstone.replication.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quillstone.model.document.Change;
import quillstone.model.document.Head;
import quillstone.model.document.Key;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;
import quillstone.replication.message.Reply.Standing;
import quillstone.replication.message.Request.Claim;
import quillstone.testkit.world.World;

class PromisesTest {
  private static final long VIEW = 3;
  private static final Key KEY = new Key(0, "filing");

  private final World world = new World(1);
  private final Promises promises =
      new Promises(world.machine("a").start().loop(), /* idleContests= */ 0);

  @Test
  void aPromiseThatWasDroppedStillKeepsOutLowerBallots() {
    assertThat(grant(KEY, 5)).isTrue();

    dropIdlePromises();

    assertThat(promises.standingOf(change(4).head(), promises.moment(), null))
        .isEqualTo(Standing.CHALLENGED);
    assertThat(grant(KEY, 4)).isFalse();
    assertThat(promises.accept(List.of(change(4)), VIEW).get()).containsExactly(ballot(4));
    assertThat(grant(KEY, 6)).isTrue();
  }

  @Test
  void aDroppedBallotThatWasStoredChallengesOnlyAReadThatBeganBeforeIt() {
    long before = promises.moment();
    assertThat(promises.accept(List.of(change(5)), VIEW).get()).isEmpty();

    dropIdlePromises();

    assertThat(promises.standingOf(change(4).head(), before, null)).isEqualTo(Standing.CHALLENGED);
    assertThat(promises.standingOf(change(5).head(), promises.moment(), null))
        .isEqualTo(Standing.CONFIRMED);
  }

  @Test
  void claimsWaitWhileAllTheRoomIsLeased() {
    long granted = IntStream.range(0, 20_000).filter(i -> grant(new Key(0, "id" + i), 1)).count();
    assertThat(granted).isEqualTo(16_384);

    world.runFor(Claim.LEASE_NANOS);

    assertThat(grant(KEY, 2)).isTrue();
  }

  private void dropIdlePromises() {
    world.runFor(20 * Claim.LEASE_NANOS);
    assertThat(grant(new Key(1, "other"), 1)).isTrue();
  }

  private boolean grant(Key key, long clock) {
    return promises
        .grant(List.of(key), List.of(new Claim(0, 0, ballot(clock), null, false)), VIEW, _ -> true)
        .tell(List.of(Head.absent(key)))
        .getFirst();
  }

  private static Change change(long clock) {
    return new Change(
        KEY, new Version(false, 0, 0, ballot(clock), new Stamp(0, 0, clock), 0), new byte[0]);
  }

  private static Stamp ballot(long clock) {
    return new Stamp(VIEW, clock, clock);
  }
}
