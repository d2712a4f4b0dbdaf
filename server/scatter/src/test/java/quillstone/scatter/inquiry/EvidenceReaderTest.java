package quillstone.scatter.inquiry;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.testkit.world.Delay.MILLIS;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import quillstone.model.freshness.Evidence;
import quillstone.scatter.dispatch.QueryEvidence;
import quillstone.testkit.world.World;

class EvidenceReaderTest {
  private static final Evidence BY_PEER = new Evidence.ByPeer();
  private static final Evidence MARKS = new Evidence.ByMarks(1, List.of(), List.of());

  private final World world = new World(1);
  private final List<CompletableFuture<Evidence>> reads = new ArrayList<>();
  private final EvidenceReader reader =
      new EvidenceReader(
          world.machine("coordinator").start().loop(),
          () -> {
            reads.add(new CompletableFuture<>());
            return reads.getLast();
          });

  @Test
  void marksWhoseReadBeganBeforeTheQueryArrivedAreNotUsedThoughTheyComeLater() {
    var _ = reader.read();
    QueryEvidence evidence = reader.startingWith(BY_PEER, reader.read());

    end(1, BY_PEER);
    end(0, MARKS);

    assertThat(evidence.current()).isEqualTo(BY_PEER);
  }

  @Test
  void theMarksOfALaterBatchServeAnEarlierOne() {
    QueryEvidence evidence = reader.startingWith(BY_PEER, reader.read());
    end(0, BY_PEER);

    var _ = reader.read();
    end(1, MARKS);
    evidence.declined();

    assertThat(evidence.current()).isEqualTo(MARKS);
    assertThat(reads).hasSize(2);
  }

  @Test
  void declinesReadTheMarksAgainOneReadAtATime() {
    QueryEvidence evidence = reader.startingWith(BY_PEER, reader.read());
    end(0, BY_PEER);

    evidence.declined();
    evidence.declined();
    assertThat(reads).hasSize(2);
    end(1, BY_PEER);
    evidence.declined();
    end(2, MARKS);

    assertThat(evidence.current()).isEqualTo(MARKS);
  }

  private void end(int read, Evidence evidence) {
    reads.get(read).complete(evidence);
    world.runFor(MILLIS);
  }
}
