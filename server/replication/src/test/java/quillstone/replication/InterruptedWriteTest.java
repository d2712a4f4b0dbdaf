package quillstone.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.replication.Trio.A;
import static quillstone.replication.Trio.ALL;
import static quillstone.replication.Trio.B;
import static quillstone.replication.Trio.C;
import static quillstone.replication.Trio.put;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import quillstone.model.cluster.NodeId;
import quillstone.model.document.Outcome;
import quillstone.replication.message.Protocols;
import quillstone.replication.message.Reply;
import quillstone.replication.message.Request;
import quillstone.testkit.KnownBug;
import quillstone.testkit.world.Delay;
import quillstone.testkit.world.Fabric;

/** While c is down, a view ends before a versioned write hears that a and b have stored it. */
class InterruptedWriteTest {
  private final Trio trio = new Trio();
  private final Fabric.Rule unheard =
      trio.world
          .fabric()
          .drop(
              sent ->
                  sent.to().equals(new NodeId("x"))
                      && sent.message() instanceof Protocols.Return(_, Reply.Stored _));
  private CompletableFuture<List<Outcome>> answer;

  @BeforeEach
  void send() {
    trio.machine(C).crash();
    answer = trio.documents.write(List.of(put("d", "first", 4)), 20 * SECONDS);
    trio.await("both have stored it", () -> unheard.count() == 2);
  }

  @Test
  void itIsAcknowledgedThoughItIsReplacedAndManyViewsInterruptIt() {
    var later = trio.coordinator("y").write(List.of(put("d", "second", 9)), Trio.TIMEOUT_NANOS);
    assertThat(trio.world.await(later)).singleElement().isInstanceOf(Outcome.Written.class);
    Fabric.Rule unrenewed = trio.world.fabric().drop(InterruptedWriteTest::isRenewal);
    for (int i = 0; i < 10; i++) {
      trio.controllers.renew(ALL);
      trio.world.runFor(SECONDS / 10);
    }
    unrenewed.lift();

    assertAcknowledgedInANewView();
    assertThat(trio.get("d").body()).asString().isEqualTo("second");
  }

  @Test
  void itIsAcknowledgedThoughTheReplicasNowTurnNewPutsAway() {
    List.of(A, B).forEach(node -> trio.drive(node).fillUp(1 << 20));
    trio.world.runFor(5 * SECONDS);
    assertThat(trio.write(put("other", "x", 1))).isInstanceOf(Outcome.Refused.class);

    assertAcknowledgedInANewView();
  }

  @Test
  @KnownBug("a-versioned-write-gets-500-when-views-interrupt-it")
  void itIsAcknowledgedThoughNoViewLastsTwoRoundTrips() {
    trio.world.fabric().setLatency(Delay.fixed(SECONDS / 50));
    trio.controllers.renew(ALL);
    unheard.lift();

    for (int views = 0; views < 500 && !answer.isDone(); views++) {
      trio.world.runFor(SECONDS / 20);
      trio.controllers.renew(ALL);
    }

    assertThat(trio.world.await(answer)).singleElement().isInstanceOf(Outcome.Written.class);
  }

  private static boolean isRenewal(Fabric.Envelope sent) {
    return sent.message() instanceof Protocols.Call(_, _, Request.ReadVersions read)
        && read.claims().stream().anyMatch(claim -> claim.renewal() != null);
  }

  private void assertAcknowledgedInANewView() {
    trio.controllers.renew(ALL);
    unheard.lift();
    assertThat(trio.world.await(answer)).singleElement().isInstanceOf(Outcome.Written.class);
  }
}
