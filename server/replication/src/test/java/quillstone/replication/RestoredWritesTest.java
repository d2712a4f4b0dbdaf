package quillstone.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.replication.Trio.A;
import static quillstone.replication.Trio.B;
import static quillstone.replication.Trio.C;
import static quillstone.replication.Trio.TIMEOUT_NANOS;
import static quillstone.replication.Trio.delete;
import static quillstone.replication.Trio.put;
import static quillstone.testkit.world.Delay.MILLIS;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quillstone.model.cluster.NodeId;
import quillstone.model.document.Action;
import quillstone.model.document.Outcome;
import quillstone.model.runtime.Protocol.Traffic;

/** A backup's writes yield to those of clients. An external version of 0 means none. */
class RestoredWritesTest {
  private static final NodeId CLIENTS = new NodeId("y");

  private final Trio trio = new Trio();

  @ParameterizedTest
  @CsvSource({"0,0,client", "0,7,client", "7,0,client", "7,7,client", "8,7,client", "6,7,backup"})
  void onlyAHigherExternalVersionReplacesAnother(long client, long backup, String winner) {
    trio.mustWrite(put("d", "client", client));

    Outcome outcome = trio.write(put("d", "backup", backup).asRestored());

    assertThat(outcome instanceof Outcome.Written).isEqualTo(winner.equals("backup"));
    assertThat(trio.get("d").body()).asString(UTF_8).isEqualTo(winner);
  }

  @Test
  void neitherAPutNorADeleteIsUndone() {
    trio.write(
        List.of(
            delete("d"), put("d", "old").asRestored(), put("e", "new"), delete("e").asRestored()));

    assertThat(trio.get("d").action()).isEqualTo(Action.DELETE);
    assertThat(trio.get("e").body()).asString(UTF_8).isEqualTo("new");
  }

  @ParameterizedTest
  @CsvSource({"0,0", "7,0", "7,7"})
  void aWriteThatWasStampedEarlierAndIsStoredLaterStillWins(long client, long backup) {
    var stores =
        trio.world
            .fabric()
            .hold(m -> m.from().equals(CLIENTS) && m.protocol().traffic() == Traffic.CHANGES);
    var write = trio.coordinator("y").write(List.of(put("d", "client", client)), TIMEOUT_NANOS);
    trio.await("the write has its stamp", () -> stores.count() > 0);
    trio.mustWrite(put("d", "backup", backup).asRestored());

    stores.lift();

    assertThat(trio.world.await(write)).hasOnlyElementsOfType(Outcome.Written.class);
    assertThat(trio.get("d").body()).asString(UTF_8).isEqualTo("client");
  }

  @Test
  void theVersionThatItYieldsToIsSettledFirst() {
    var fabric = trio.world.fabric();
    fabric.drop(
        m ->
            m.from().equals(CLIENTS)
                && !m.to().equals(A)
                && m.protocol().traffic() == Traffic.CHANGES);
    fabric.cut(A, B);
    fabric.cut(A, C);
    var _ = trio.coordinator("y").write(List.of(put("d", "client")), TIMEOUT_NANOS);
    trio.world.runFor(500 * MILLIS);
    trio.machine(C).pause();
    assertThat(trio.heldBy(B, "d").body()).isEmpty();

    assertThat(trio.write(put("d", "backup").asRestored()))
        .isInstanceOfSatisfying(
            Outcome.Refused.class,
            refused -> assertThat(refused.reason()).isEqualTo(Outcome.Reason.VERSION_CONFLICT));

    assertThat(trio.heldBy(B, "d").body()).asString(UTF_8).isEqualTo("client");
  }
}
