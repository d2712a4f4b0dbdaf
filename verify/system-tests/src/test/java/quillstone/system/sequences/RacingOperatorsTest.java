package quillstone.system.sequences;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.system.harness.Http;
import quillstone.system.harness.Http.Reply;
import quillstone.system.harness.JsonCalls;
import quillstone.system.harness.RunningCluster;
import quillstone.system.sequences.SwapStep.Aliases;
import quillstone.system.sequences.SwapStep.Change;
import quillstone.system.sequences.SwapStep.Create;
import quillstone.system.sequences.SwapStep.Reindex;

/** Runs {@link OperatorRace}. A seed draws the requests, and threads decide their order. */
class RacingOperatorsTest {
  @TempDir static Path folder;

  @SuppressWarnings("NullAway.Init")
  private static RunningCluster cluster;

  @BeforeAll
  static void start() {
    cluster = new RunningCluster(folder.resolve("cluster"), 3, 1, "--heap", "512m");
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  @Test
  void noRaceOrDeadCoordinatorLosesAWrite() {
    try (var coordinators = new DyingCoordinators(cluster, Sequences.random(0))) {
      Sequences.requireNoFailure(Sequences.seeds(12), seed -> failureOf(seed, coordinators::send));
    }
  }

  @Test
  void theLaterOfTwoSwapsFromOneIndexLeavesTheNameWritable() {
    requireWritableAfter(Aliases.swap("a", "c"));
  }

  @Test
  void soDoesOneThatDeletesTheIndex() {
    requireWritableAfter(
        new Aliases(List.of(Change.REMOVE_INDEX.of("a"), Change.ADD.of("c")), false));
  }

  @Test
  void aRetiredIndexIsDeletedAsTheNameIsMadeReadOnly() {
    var calls = new JsonCalls(cluster.http("n1"));
    calls.ok("PUT /retired", "{'aliases':{'frozen':{}}}");
    calls.ok("PUT /kept", "");
    calls.ok("POST /_reindex", "{'source':{'index':'retired'},'dest':{'index':'kept'}}");
    calls.ok(
        "POST /_aliases",
        "{'actions':[{'remove':{'index':'retired','alias':'frozen'}},{'add':{'index':'kept','alias':'frozen'}}]}");

    calls.ok(
        "POST /_aliases",
        "{'actions':[{'add':{'index':'kept','alias':'frozen','is_write_index':false}},{'remove_index':{'index':'retired'}}]}");

    assertThat(calls.http().get("/retired").status()).isEqualTo(404);
  }

  private static void requireWritableAfter(Aliases late) {
    Http node = cluster.http("n1");
    try (var namespace =
        new Namespace(
            Namespace.newPrefix(), (call, body) -> Namespace.sendPatiently(node, call, body))) {
      var steps = new ArrayList<SwapStep>(List.of(new Create("a", true)));
      for (String copy : List.of("b", "c")) {
        steps.add(new Create(copy, false));
        steps.add(new Reindex(List.of("a"), copy, Reindex.Kind.WHOLE));
      }
      steps.add(Aliases.swap("a", "b"));
      steps.forEach(step -> namespace.ok(step.call(), step.body()));

      var _ = namespace.send(late.call(), late.body());

      assertThat(namespace.send("PUT /@live/_doc/1", "{'n':1}").status()).isEqualTo(201);
    }
  }

  @Test
  void aClusterThatNeverCaughtUpWouldFail() {
    Http node = cluster.http("n1");
    BiFunction<String, String, Reply> careless =
        (call, body) ->
            Namespace.sendPatiently(
                node, call.replace("/_aliases?", "/_aliases?catch_up=false&"), body);

    assertThatThrownBy(
            () ->
                Sequences.requireNoFailure(
                    LongStream.range(-4, 0), seed -> failureOf(seed, careless)))
        .hasMessageContaining("a write is lost");
  }

  private static Optional<String> failureOf(long seed, BiFunction<String, String, Reply> front) {
    var transcript = new ConcurrentLinkedQueue<String>();
    BiFunction<String, String, Reply> recorded =
        (call, body) -> {
          Instant sent = Instant.now();
          Reply reply = front.apply(call, body);
          transcript.add(
              "%s to %s %s %s -> %d %.500s"
                  .formatted(sent, Instant.now(), call, body, reply.status(), reply.text()));
          return reply;
        };
    try (var namespace = new Namespace(Namespace.newPrefix(), recorded)) {
      new OperatorRace(namespace, seed % 2 == 0).run(Sequences.random(seed));
      return Optional.empty();
    } catch (AssertionError | RuntimeException broken) {
      System.out.println("Seed " + seed + ":\n" + String.join("\n", transcript));
      return Optional.of("Seed " + seed + ": " + broken);
    }
  }
}
