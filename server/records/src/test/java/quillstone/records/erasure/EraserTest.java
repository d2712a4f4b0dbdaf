package quillstone.records.erasure;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.testkit.world.Delay.SECONDS;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.records.Stage;
import quillstone.testkit.world.Boot;

class EraserTest {
  private final Stage stage = new Stage(1);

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

  private Eraser start(Supplier<CompletableFuture<Void>> trimLog, Duration within) {
    Boot node = stage.node("n1");
    return Eraser.start(
        node.loop(),
        node.network(),
        new Copies(node.store(), () -> Stage.SHARDS, trimLog),
        watcher -> watcher.accept(Stage.SHARDS),
        within,
        new SimpleMeterRegistry());
  }
}
