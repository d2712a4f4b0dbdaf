package quillstone.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.replication.Trio.A;
import static quillstone.replication.Trio.B;
import static quillstone.replication.Trio.C;
import static quillstone.replication.Trio.put;
import static quillstone.testkit.world.Delay.MILLIS;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import quillstone.model.cluster.NodeId;
import quillstone.model.document.Outcome;
import quillstone.model.freshness.LogPosition;
import quillstone.model.runtime.Beat;
import quillstone.replication.message.Protocols;
import quillstone.replication.message.Reply;
import quillstone.replication.message.Request;
import quillstone.testkit.world.FixedBeat;

/** Which writes wait for company, in simulated time. */
class BatchTimerTest {
  private static final int WRITES = 800;
  private static final Beat BEAT = new FixedBeat(8 * MILLIS);

  private final Trio trio = new Trio();
  private final List<Trio.Front> coordinators =
      List.of(trio.coordinator("y", BEAT), trio.coordinator("z", BEAT));
  private final Set<LogPosition> frames = new HashSet<>();
  private final List<Long> latencies = new ArrayList<>();
  private int stores;

  BatchTimerTest() {
    trio.world
        .fabric()
        .watch(
            sent -> {
              if (sent.message() instanceof Protocols.Call(_, _, Request.Store _)
                  && sent.to().equals(A)) {
                stores++;
              } else if (sent.message() instanceof Protocols.Return(_, Reply.Stored stored)
                  && sent.from().equals(A)) {
                frames.add(stored.position());
              }
            });
  }

  @Test
  void writesThatOverlapBesideSearchesShareMessagesAndFsyncs() {
    searchEachMillisecond();

    for (int i = 0; i < WRITES; i++) {
      long start = trio.world.nanos();
      var _ =
          coordinators
              .get(i % 2)
              .write(List.of(put("d" + i, "text")), Trio.TIMEOUT_NANOS)
              .thenAccept(
                  outcomes -> {
                    assertThat(outcomes).hasOnlyElementsOfType(Outcome.Written.class);
                    latencies.add(trio.world.nanos() - start);
                  });
      trio.world.runFor(MILLIS / 2);
    }
    trio.await("all are acknowledged", () -> latencies.size() == WRITES);

    assertThat(stores).as("each coordinator has 8 writes a beat").isLessThan(WRITES / 7);
    assertThat(frames.size()).as("the log has 8 or more").isLessThan(WRITES / 7);
    assertThat(latencies).allMatch(nanos -> nanos < 25 * MILLIS);
  }

  @Test
  void aClientThatWritesAloneIsNoSlowerBesideSearches() {
    long unsearched = nanosForWritesInTurn();
    searchEachMillisecond();

    assertThat(nanosForWritesInTurn()).isLessThan(unsearched + unsearched / 10);
  }

  private long nanosForWritesInTurn() {
    long start = trio.world.nanos();
    for (int i = 0; i < WRITES; i++) {
      trio.mustWrite(put("d" + i, "text"));
    }
    return trio.world.nanos() - start;
  }

  private void searchEachMillisecond() {
    for (NodeId node : List.of(A, B, C)) {
      var _ = trio.prove(node);
    }
    trio.world.after(MILLIS, this::searchEachMillisecond);
  }
}
