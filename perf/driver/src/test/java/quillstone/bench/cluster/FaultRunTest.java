package quillstone.bench.cluster;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import quillstone.client.Response;

class FaultRunTest {
  @Test
  void oneNodeInAHundredMayBeDownOrSilent() throws IOException {
    var calls = answered(198);
    calls.addFirst(new CompletableFuture<>());
    calls.addFirst(CompletableFuture.failedFuture(new IOException("down")));

    assertThat(FaultRun.awaitNearlyAll(calls)).containsExactly(0, 1);
  }

  @Test
  void inASmallClusterEveryNodeMustTakeItsFault() {
    var calls = answered(98);
    calls.add(completedFuture(new Response(404, new byte[0])));

    assertThatIOException().isThrownBy(() -> FaultRun.awaitNearlyAll(calls));
  }

  private static List<CompletableFuture<Response>> answered(int count) {
    return new ArrayList<>(
        Collections.nCopies(count, completedFuture(new Response(200, new byte[0]))));
  }
}
