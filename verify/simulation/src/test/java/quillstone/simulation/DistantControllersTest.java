package quillstone.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.simulation.Script.B;
import static quillstone.simulation.Script.C;
import static quillstone.simulation.Script.EVERYTHING;
import static quillstone.simulation.Script.K;
import static quillstone.simulation.Script.Y;
import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.model.document.Key;
import quillstone.model.search.Answer;
import quillstone.records.listing.Page;
import quillstone.records.listing.Selection;
import quillstone.testkit.KnownBug;
import quillstone.testkit.world.Fabric.Envelope;

/** The last replica of a shard can be proved only by the marks, however long those take. */
class DistantControllersTest {
  private final Script script = new Script();

  @ParameterizedTest
  @ValueSource(longs = {90, 400})
  void theLastReplicaAnswersASearch(long tripMillis) {
    leaveOneReplica(tripMillis);

    requireCompleteWithin(tripMillis < 100 ? SECONDS : 3 * SECONDS);
  }

  @Test
  @KnownBug("slow-controllers-and-two-replicas-down-refuse-every-search-whatever-its-timeout")
  void andWithinTheDefaultDeadline() {
    leaveOneReplica(90);

    requireCompleteWithin(250 * MILLIS);
  }

  private void requireCompleteWithin(long timeoutNanos) {
    for (int i = 0; i < 5; i++) {
      var found =
          (Answer.Found)
              script.world.await(script.client(Y).search(EVERYTHING, false, timeoutNanos));
      assertThat(found.coverage().partial()).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {90, 400})
  void andListsItsTakedowns(long tripMillis) {
    leaveOneReplica(tripMillis);

    var listings = script.cluster.node(Y).front().listings();
    Page page = script.world.await(listings.page(Selection.TAKEDOWNS, new Key(0, ""), 1));

    assertThat(page.changes()).hasSize(1);
  }

  private void leaveOneReplica(long tripMillis) {
    script.acknowledge(script.takedown());
    var _ = script.search();
    Predicate<Envelope> distant = each -> each.from().equals(K) && each.to().equals(Y);
    script.fabric.drop(distant);
    script.fabric.watch(
        each -> {
          if (distant.test(each)) {
            script.world.after(tripMillis * MILLIS, () -> script.fabric.carry(each));
          }
        });
    script.crash(B);
    script.crash(C);
    script.world.runFor(3 * SECONDS);
  }
}
