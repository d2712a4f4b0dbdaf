package quillstone.system.sequences;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.function.BiFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.system.harness.Http;
import quillstone.system.harness.Http.Reply;
import quillstone.system.harness.RunningCluster;

/** Runs {@link SwapScenario}, and shows that its model cannot be satisfied cheaply. */
class SwapSequencesTest {
  @TempDir static Path folder;

  @SuppressWarnings("NullAway.Init")
  private static RunningCluster cluster;

  private final Http clients = cluster.http("n1");
  private final Http operator = cluster.http("n2");

  @BeforeAll
  static void start() {
    cluster = new RunningCluster(folder.resolve("cluster"), 3, 1, "--heap", "512m");
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  @Test
  void eachRequestIsRefusedOrLosesNothing() {
    sequences(this::send).check(Sequences.seeds(60));
  }

  @Test
  void soIsEachAmongTradesAndGuests() {
    sequences(this::send, true).check(Sequences.seeds(20));
  }

  @Test
  void aClusterThatRefusedEveryMoveWouldFail() {
    var refusing =
        sequences(
            (call, body) -> call.contains("/_aliases") ? new Reply(400, "{}") : send(call, body));

    assertThatThrownBy(() -> refusing.check(LongStream.range(-8, 0)))
        .hasMessageContaining("the manual's recipe is refused");
  }

  @Test
  void aClusterThatNeverCaughtUpWouldFail() {
    var careless =
        sequences((call, body) -> send(call.replaceAll("/_aliases$", "$0?catch_up=false"), body));

    assertThatThrownBy(() -> careless.check(LongStream.range(-8, 0)))
        .hasMessageContaining("has the name, lacks");
  }

  private Reply send(String call, String body) {
    Http node = call.matches(".*/_(doc|update|takedown)/.*") ? clients : operator;
    return Namespace.sendPatiently(node, call, body);
  }

  private static Sequences<SwapStep> sequences(BiFunction<String, String, Reply> front) {
    return sequences(front, false);
  }

  private static Sequences<SwapStep> sequences(
      BiFunction<String, String, Reply> front, boolean tangled) {
    return new Sequences<>(
        () -> new SwapScenario(new Namespace(Namespace.newPrefix(), front), tangled), 60);
  }
}
