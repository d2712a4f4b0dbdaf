package quillstone.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.replication.Trio.put;
import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import quillstone.model.cluster.NodeId;
import quillstone.model.document.Outcome;
import quillstone.replication.message.Protocols;
import quillstone.replication.message.Reply;
import quillstone.testkit.world.Fabric;

/** Reads by id over links that need 5 s for one document. */
class SlowReadTest {
  private static final long BODY_NANOS = 5 * SECONDS;

  private final Trio trio = new Trio();
  private final Map<NodeId, Long> linkFreeNanos = new HashMap<>();
  private final List<NodeId> senders = new ArrayList<>();
  private int bodiesToLose;

  SlowReadTest() {
    trio.mustWrite(put("large", "first"));
    trio.world.runFor(SECONDS);
    Fabric fabric = trio.world.fabric();
    fabric.drop(
        envelope -> {
          if (!Protocols.TO_COORDINATOR.contains(envelope.protocol())
              || !(((Protocols.Return) envelope.message()).reply() instanceof Reply.Bodies sent)) {
            return false;
          }
          boolean large = !sent.changes().isEmpty();
          if (large && bodiesToLose-- > 0) {
            return true;
          }
          if (large) {
            senders.add(envelope.from());
          }
          long now = trio.world.nanos();
          long free = Math.max(linkFreeNanos.getOrDefault(envelope.from(), now), now);
          linkFreeNanos.put(envelope.from(), free += large ? BODY_NANOS : 20 * MILLIS);
          trio.world.after(free - now, () -> fabric.carry(envelope));
          return true;
        });
  }

  @Test
  void theFirstCopyThatArrivesIsTheAnswerAndNoLinkCarriesTwo() {
    assertThat(read(7 * SECONDS)).isEqualTo("first");

    trio.world.runFor(20 * SECONDS);
    assertThat(senders).doesNotHaveDuplicates();
  }

  @Test
  void aHolderWhoseCopyWasLostIsAskedAgain() {
    bodiesToLose = 3;

    assertThat(read(9 * SECONDS)).isEqualTo("first");
  }

  @Test
  void aLateCopyDoesNotPassForAVersionThatWasWrittenMeanwhile() {
    var outcomes = trio.documents.get(List.of("large"), 60 * SECONDS);
    trio.world.runFor(SECONDS);
    trio.mustWrite(put("large", "second"));

    var found = (Outcome.Found) trio.world.await(outcomes).getFirst();

    assertThat(found.change().body()).asString().isEqualTo("second");
  }

  private String read(long timeoutNanos) {
    Outcome outcome =
        trio.world.await(trio.documents.get(List.of("large"), timeoutNanos)).getFirst();
    assertThat(outcome).isInstanceOf(Outcome.Found.class);
    return new String(((Outcome.Found) outcome).change().body(), UTF_8);
  }
}
