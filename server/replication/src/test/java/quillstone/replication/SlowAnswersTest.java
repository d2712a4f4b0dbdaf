package quillstone.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.replication.Trio.TIMEOUT_NANOS;
import static quillstone.replication.Trio.put;
import static quillstone.testkit.world.Delay.MICROS;
import static quillstone.testkit.world.Delay.MILLIS;

import java.util.List;
import org.junit.jupiter.api.Test;
import quillstone.model.cluster.NodeId;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.document.Outcome;
import quillstone.model.document.Outcome.Reason;
import quillstone.model.document.Write;
import quillstone.model.runtime.Protocol.Traffic;
import quillstone.testkit.world.Delay;

/** All three replicas are in reach, and time runs out all the same. */
class SlowAnswersTest {
  private final Trio trio = new Trio();

  @Test
  void aWriteWithAlmostNoTimeIsNotToldThatAMajorityIsMissing() {
    var outcomes = trio.world.await(trio.documents.write(List.of(put("d", "x")), 100 * MICROS));

    assertThat(((Outcome.Refused) outcomes.getFirst()).reason()).isEqualTo(Reason.OVERLOADED);
  }

  @Test
  void norIsOneWhoseReplicasAllAnswerAfterItsTimeout() {
    trio.mustWrite(put("d", "x"));
    trio.world.fabric().setLatency(Delay.fixed(150 * MILLIS));

    var outcomes = trio.world.await(trio.documents.write(List.of(put("d", "y")), 250 * MILLIS));

    assertThat(((Outcome.Refused) outcomes.getFirst()).reason()).isEqualTo(Reason.OVERLOADED);
  }

  @Test
  void norIsAnyOfARowOfThemUntilTwoReplicasFallSilent() {
    trio.mustWrite(put("d", "x"));
    trio.world.fabric().setLatency(Delay.fixed(200 * MILLIS));
    for (int i = 0; i < 20; i++) {
      assertThat(refusalOfARead()).isEqualTo(Reason.OVERLOADED);
    }

    trio.machine(Trio.B).crash();
    trio.machine(Trio.C).crash();
    trio.world.runFor(1000 * MILLIS);

    assertThat(refusalOfARead()).isEqualTo(Reason.NO_MAJORITY);
  }

  private Reason refusalOfARead() {
    var outcomes = trio.world.await(trio.documents.get(List.of("d"), 250 * MILLIS));
    return ((Outcome.Refused) outcomes.getFirst()).reason();
  }

  @Test
  void norIsAReadWhoseDocumentIsSlowToCome() {
    trio.mustWrite(put("d", "x"));
    starveOfBodies();

    var outcomes = trio.world.await(trio.documents.get(List.of("d"), TIMEOUT_NANOS));

    assertThat(((Outcome.Refused) outcomes.getFirst()).reason()).isEqualTo(Reason.OVERLOADED);
  }

  @Test
  void aReadWithoutSourcesWaitsForNone() {
    trio.mustWrite(put("d", "x"));
    starveOfBodies();

    assertThat(withoutSource("d").action()).isEqualTo(Action.PUT);
    assertThat(withoutSource("never").action()).isEqualTo(Action.DELETE);
  }

  @Test
  void norDoesItWhileAReplicaLacksTheDocument() {
    trio.machine(Trio.C).crash();
    trio.mustWrite(put("d", "x"));
    starveOfBodies();

    assertThat(withoutSource("d").action()).isEqualTo(Action.PUT);
  }

  @Test
  void butItShowsNoVersionThatItCouldNotStoreOnAMajority() {
    trio.loseAcknowledgementNotices();
    trio.machine(Trio.C).crash();
    trio.mustWrite(put("d", "x"));
    starveOfBodies();

    var outcomes = trio.world.await(trio.documents.getWithoutSources(List.of("d"), TIMEOUT_NANOS));

    assertThat(((Outcome.Refused) outcomes.getFirst()).reason()).isEqualTo(Reason.OVERLOADED);
  }

  @Test
  void aReadWithoutSourcesStillHasReceipts() {
    byte[] receipt = "{\"reason\":\"sealed\"}".getBytes(UTF_8);
    trio.mustWrite(new Write(Action.TAKEDOWN, "d", 0, receipt));

    assertThat(withoutSource("d").body()).isEqualTo(receipt);
  }

  private void starveOfBodies() {
    trio.world.fabric().starve(new NodeId("x"), Traffic.BULK);
  }

  private Change withoutSource(String id) {
    var outcomes = trio.world.await(trio.documents.getWithoutSources(List.of(id), TIMEOUT_NANOS));
    return ((Outcome.Found) outcomes.getFirst()).change();
  }
}
