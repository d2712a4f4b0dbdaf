package quillstone.system.sequences;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.system.harness.Http;
import quillstone.system.harness.Http.Reply;
import quillstone.system.harness.RunningCluster;
import quillstone.system.sequences.SwapStep.Aliases;
import quillstone.system.sequences.SwapStep.Change;
import quillstone.system.sequences.SwapStep.Create;
import quillstone.system.sequences.SwapStep.Delete;
import quillstone.system.sequences.SwapStep.Reindex;
import quillstone.system.sequences.SwapStep.Write;
import quillstone.system.sequences.SwapStep.Write.Verb;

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
  void anEmptyIndexThatSharesTheNameAndIsMergedIntoARelativeNeverGetsItAlone() {
    var namespace = new Namespace(Namespace.newPrefix(), this::send);
    try (var scenario = new SwapScenario(namespace, false)) {
      Stream.of(
              new Create("a", true),
              new Create("c", false),
              new Create("d", false),
              Aliases.swap("a", "c"),
              new Aliases(List.of(Change.ADD_READING.of("c"), Change.ADD_WRITING.of("a")), true),
              new Write(Verb.PUT, 1, 1),
              whole("a", "d"),
              Aliases.swap("a", "d"),
              new Aliases(List.of(Change.ADD.of("a")), false),
              whole("d", "a"),
              whole("c", "a"),
              Aliases.swap("a", "c"))
          .forEach(step -> assertThat(scenario.run(step)).as("%s", step).startsWith("20"));

      Stream.of(
              Aliases.swap("d", "c"),
              new Aliases(List.of(Change.REMOVE.of("d")), false),
              new Aliases(List.of(Change.ADD_WRITING.of("c")), false),
              new Delete("d"))
          .forEach(step -> assertThat(scenario.run(step)).as("%s", step).startsWith("400"));
      assertThat(Layout.of(namespace).named()).containsExactly("c", "d");
      assertThat(namespace.ok("GET /@live/_search", "").at("/hits/hits").findValuesAsText("_id"))
          .containsExactly("1");

      // The model would notice if it did.
      var forced = new Aliases(List.of(Change.REMOVE.of("d")), true);
      namespace.ok(forced.call(), forced.body());
      assertThatThrownBy(
              () -> scenario.run(new Aliases(List.of(Change.ADD_READING.of("c")), false)))
          .hasMessageContaining("c has the name, lacks");
    }
  }

  private static Reindex whole(String source, String target) {
    return new Reindex(List.of(source), target, Reindex.Kind.WHOLE);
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
