package quillstone.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.replication.Trio.C;
import static quillstone.replication.Trio.put;
import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quillstone.model.document.Outcome;

/** Writes that need a mark, while the controllers take long to commit one. */
class SlowControllersTest {
  @ParameterizedTest(name = "a commit in {0} ms, and a timeout of {1} s")
  @CsvSource({"700, 2", "1500, 2", "8000, 20"})
  void theySucceedIfOneCommitFitsTheirTime(long commitMillis, long timeoutSeconds) {
    var trio = new Trio();
    trio.machine(C).crash();
    trio.controllers.setDelay(commitMillis * MILLIS);

    var writes = new ArrayList<CompletableFuture<List<Outcome>>>();
    for (int i = 0; i < 200; i++) {
      writes.add(trio.documents.write(List.of(put("d" + i, "x")), timeoutSeconds * SECONDS));
      trio.world.runFor(20 * MILLIS);
    }

    assertThat(writes.stream().map(write -> trio.world.await(write).getFirst()))
        .hasOnlyElementsOfType(Outcome.Written.class);
  }
}
