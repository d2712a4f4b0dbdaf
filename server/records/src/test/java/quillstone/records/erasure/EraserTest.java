package quillstone.records.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.testkit.world.Delay.SECONDS;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.model.cluster.ShardSet;
import quillstone.records.Stage;
import quillstone.testkit.world.Boot;

class EraserTest {
  private final Stage stage = new Stage(1);
  private final SimpleMeterRegistry meters = new SimpleMeterRegistry();

  @Test
  void aPassIsInFullHasteWithHalfOfItsTimeLeftAndNoLongerOnceItEnds() {
    var trim = new CompletableFuture<Void>();
    var trims = new ArrayDeque<>(List.of(CompletableFuture.<Void>completedFuture(null), trim));
    Eraser eraser = start(trims::remove, Duration.ofSeconds(80));

    stage.world.runFor(49 * SECONDS);
    assertThat(eraser.haste()).as("in its spare time").isZero();
    stage.world.runFor(6 * SECONDS);
    assertThat(eraser.haste()).isStrictlyBetween(0.0, 1.0);
    stage.world.runFor(6 * SECONDS);
    assertThat(eraser.haste()).isOne();
    assertThat(eraser.problems(/* keepsDamagedFiles= */ false)).isEmpty();

    trim.complete(null);
    stage.world.runFor(2 * SECONDS);
    assertThat(eraser.haste()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void healthBlamesDamagedFilesAndNeitherTheDiskNorTheSetting(boolean passesFail) {
    CompletableFuture<Void> trim =
        passesFail ? CompletableFuture.failedFuture(new IOException()) : new CompletableFuture<>();
    Eraser eraser = start(() -> trim, Duration.ofSeconds(4));
    assertThat(eraser.problems(/* keepsDamagedFiles= */ true)).isEmpty();

    stage.world.runFor(10 * SECONDS);

    assertThat(eraser.problems(/* keepsDamagedFiles= */ true))
        .singleElement()
        .asString()
        .contains("damaged files");
  }

  @Test
  void racksThatStartTogetherBeginTheirPassesInTurn() {
    var begun = new ArrayList<String>();
    for (String name : Stage.DATA_NODES) {
      Supplier<CompletableFuture<Void>> trim =
          () -> {
            begun.add(name + " at " + Math.round(stage.world.nanos() / (10.0 * SECONDS)) * 10);
            return completedFuture(null);
          };
      start(name, trim, watcher -> watcher.accept(ShardSet.EMPTY), Duration.ofSeconds(800))
          .takeTurnsAmong(stage.state()::members);
    }

    stage.world.runFor(650 * SECONDS);

    assertThat(begun)
        .containsExactly(
            "n1 at 100", "n2 at 200", "n3 at 300", "n4 at 400", "n1 at 500", "n2 at 600");
  }

  /** A pass that is not whole leaves the time of the last whole one alone. */
  @ParameterizedTest(name = "after {0} s")
  @CsvSource({"100, 0", "300, 7"})
  void aNewShardBringsAWholePassOnlyIfOneIsNearlyDue(long afterSeconds, long lastPassSeconds) {
    var trim = new CompletableFuture<Void>();
    var trims = new ArrayDeque<>(List.of(CompletableFuture.<Void>completedFuture(null), trim));
    var watchers = new ArrayList<Consumer<ShardSet>>();
    var _ = start("n1", trims::remove, watchers::add, Duration.ofSeconds(800));
    stage.world.runFor(SECONDS / 2);
    watchers.getFirst().accept(ShardSet.of(0));
    stage.world.runFor(afterSeconds * SECONDS);

    watchers.getFirst().accept(Stage.SHARDS);
    stage.world.runFor(15 * SECONDS / 2);
    assertThat(seconds("running")).isEqualTo(7);
    trim.complete(null);
    stage.world.runFor(SECONDS);

    assertThat(seconds("running")).isZero();
    assertThat(seconds("last.pass")).isEqualTo(lastPassSeconds);
  }

  @Test
  void healthWarnsOfAPassThatTookMostOfItsTimeUntilOneIsQuicker() {
    var trim = new CompletableFuture<Void>();
    Eraser eraser = start(() -> trim, Duration.ofHours(1));
    stage.world.runFor(1300 * SECONDS);
    trim.complete(null);
    stage.world.runFor(SECONDS);

    assertThat(eraser.problems(/* keepsDamagedFiles= */ false))
        .singleElement()
        .asString()
        .contains("took 1300 s of the 1800");

    stage.world.runFor(510 * SECONDS);
    assertThat(eraser.problems(/* keepsDamagedFiles= */ false)).isEmpty();
  }

  private long seconds(String gauge) {
    return Math.round(
        meters.get("quillstone.erasure." + gauge).timeGauge().value(TimeUnit.SECONDS));
  }

  private Eraser start(Supplier<CompletableFuture<Void>> trimLog, Duration within) {
    return start("n1", trimLog, watcher -> watcher.accept(Stage.SHARDS), within);
  }

  private Eraser start(
      String name,
      Supplier<CompletableFuture<Void>> trimLog,
      Consumer<Consumer<ShardSet>> watchServing,
      Duration within) {
    Boot node = stage.node(name);
    var copies = new Copies(node.store(), () -> Stage.SHARDS, trimLog);
    return Eraser.start(node.loop(), node.network(), copies, watchServing, within, meters);
  }
}
