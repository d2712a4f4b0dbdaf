package quillstone.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.replication.Trio.A;
import static quillstone.replication.Trio.ALL;
import static quillstone.replication.Trio.B;
import static quillstone.replication.Trio.C;
import static quillstone.replication.Trio.put;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.control.shards.ShardCommand;
import quillstone.model.document.Outcome;

/** With c away, a and b restart. A GET that cannot rely on their logs marks c. */
class RecalledDecisionsTest {
  private static final int UNTIL_TRIMMED_SECONDS = 130;

  private final Trio trio = new Trio(Trio.SMALL);

  @BeforeEach
  void leave() {
    trio.mustWrite(put("old", "text"));
    trio.world.runFor(10 * SECONDS);
    trio.machine(C).crash();
  }

  @Test
  void theyOutlastTrimsAndFurtherRestarts() {
    for (int i = 0; i < 3; i++) {
      trio.world.runFor(UNTIL_TRIMMED_SECONDS * SECONDS);
      restartBoth(() -> {});
    }

    assertThat(aGetMarks()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, UNTIL_TRIMMED_SECONDS})
  void aLaterVersionIsNotAmongThem(int seconds) {
    trio.controllers.setDown(true);
    assertThat(trio.write(put("old", "new"))).isInstanceOf(Outcome.Unknown.class);
    trio.world.runFor((5 + seconds) * SECONDS);
    trio.controllers.setDown(false);
    restartBoth(() -> {});
    restartBoth(() -> {});

    assertThat(aGetMarks()).isTrue();
  }

  @Test
  void oneLogIsNotEnough() {
    restartBoth(() -> trio.drive(B).wipe());

    assertThat(aGetMarks()).isTrue();
  }

  @Test
  void anAcceptedLossEndsThem() {
    restartBoth(trio.controllers.lossFromHere());
    restartBoth(() -> {});

    assertThat(aGetMarks()).isTrue();
  }

  @Test
  void soDoesAnOverride() {
    List.of(A, B).forEach(node -> trio.machine(node).crash());
    var cut = trio.world.fabric().isolate(A);
    trio.start(A, B);
    trio.world.runFor(SECONDS);
    restartBoth(
        () -> {
          trio.controllers.apply(new ShardCommand.Trust(ALL, A, 0, true));
          cut.lift();
        });

    assertThat(aGetMarks()).isTrue();
  }

  private void restartBoth(Runnable meanwhile) {
    List.of(A, B).forEach(node -> trio.machine(node).crash());
    meanwhile.run();
    trio.start(A, B);
    trio.awaitServing(A, B);
  }

  private boolean aGetMarks() {
    assertThat(isMarked()).as("before the GET").isFalse();
    trio.get("old");
    return isMarked();
  }

  private boolean isMarked() {
    return trio.groups().stream().anyMatch(group -> group.seatOf(C).mark() != null);
  }
}
