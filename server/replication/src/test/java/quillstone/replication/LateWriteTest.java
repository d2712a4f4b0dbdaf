package quillstone.replication;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.replication.Trio.A;
import static quillstone.replication.Trio.delete;
import static quillstone.replication.Trio.put;
import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import quillstone.model.cluster.NodeId;
import quillstone.model.document.Action;
import quillstone.model.document.Documents;
import quillstone.model.document.Outcome;
import quillstone.model.document.Write;
import quillstone.model.document.WriteTerms;

/** A write whose client has given up must not undo what that client wrote next. */
class LateWriteTest {
  private final Trio trio = new Trio();
  private final Documents slow = trio.coordinator("slow");
  private final FakeRequester client = new FakeRequester();

  @Test
  void aPutWhoseClientLeftUnnoticedWhileItsCoordinatorWasCutOffIsNotStored() {
    var cut = trio.world.fabric().isolate(new NodeId("slow"));
    var late = send(List.of(put("d", "old")));
    trio.world.runFor(SECONDS);
    client.answer = () -> completedFuture(false);
    trio.mustWrite(put("d", "old"));
    trio.mustWrite(delete("d"));

    cut.lift();

    assertThat(trio.world.await(late)).hasOnlyElementsOfType(Outcome.Refused.class);
    assertThat(trio.get("d").action()).isEqualTo(Action.DELETE);
  }

  @Test
  void aPutWhoseClientLeftJustAfterItWasSeenLosesToThatClientsNextWrite() {
    var seen = new CompletableFuture<Boolean>();
    client.answer = () -> seen;
    var late = send(List.of(put("d", "old")));
    trio.world.runFor(SECONDS);
    trio.mustWrite(delete("d"));

    client.answer = () -> completedFuture(false);
    seen.complete(true);

    assertThat(trio.world.await(late))
        .as("it was sent")
        .hasOnlyElementsOfType(Outcome.Unknown.class);
    assertThat(trio.get("d").action()).isEqualTo(Action.DELETE);
  }

  @Test
  void aClientThatIsSlowToShowItselfHoldsUpNoOtherWrite() {
    var seen = new CompletableFuture<Boolean>();
    client.answer = () -> seen;
    var late = send(Trio.puts("d", 500));
    var other = slow.write(Trio.puts("e", 500), 60 * SECONDS);

    assertThat(trio.world.await(other)).hasOnlyElementsOfType(Outcome.Written.class);
    seen.complete(false);

    assertThat(trio.world.await(late)).hasOnlyElementsOfType(Outcome.Refused.class);
    assertThat(trio.documentsOn(A)).isEqualTo(500);
    assertThat(trio.measured("quillstone.coordinator.held.bytes")).isZero();
  }

  @Test
  void aClientIsToldOfTheLongestStallEvenOnceItsWritesGetOnAgain() {
    trio.world.await(send(Trio.puts("d", 5_000)));
    assertThat(client.stalledNanos).isLessThan(SECONDS);

    var cut = trio.world.fabric().isolate(new NodeId("slow"));
    var late = send(Trio.puts("e", 5_000));
    trio.world.runFor(33 * SECONDS);
    cut.lift();
    trio.world.await(late);

    assertThat(client.stalledNanos).isGreaterThan(32 * SECONDS);
  }

  @Test
  void aLoadWhosePatienceRanOutInAPauseIsNotRevivedByRepliesFromBeforeIt() {
    for (int round = 0; round < 20; round++) {
      var load =
          slow.write(Trio.puts(round + "-", 9_000), WriteTerms.within(2 * SECONDS).patiently());
      trio.world.runFor(MILLIS + round * MILLIS / 3);
      trio.machine(new NodeId("slow")).pauseFor(6 * SECONDS);

      assertThat(trio.world.await(load).getLast()).isInstanceOf(Outcome.Refused.class);
    }
  }

  private CompletableFuture<List<Outcome>> send(List<Write> writes) {
    return slow.write(writes, WriteTerms.within(60 * SECONDS).onBehalfOf(client));
  }
}
