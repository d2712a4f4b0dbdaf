package quillstone.records.erasure;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.testkit.world.Delay.SECONDS;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.records.Stage;
import quillstone.testkit.world.Boot;

class EraserTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void healthBlamesDamagedFilesAndNeitherTheDiskNorTheSetting(boolean passesFail) {
    var stage = new Stage(1);
    Boot node = stage.node("n1");
    CompletableFuture<Void> trim =
        passesFail ? CompletableFuture.failedFuture(new IOException()) : new CompletableFuture<>();
    var eraser =
        Eraser.start(
            node.loop(),
            node.network(),
            new Copies(node.store(), () -> Stage.SHARDS, () -> trim),
            watcher -> watcher.accept(Stage.SHARDS),
            Duration.ofSeconds(4),
            new SimpleMeterRegistry());
    assertThat(eraser.problems(/* keepsDamagedFiles= */ true)).isEmpty();

    stage.world.runFor(10 * SECONDS);

    assertThat(eraser.problems(/* keepsDamagedFiles= */ true))
        .singleElement()
        .asString()
        .contains("damaged files");
  }
}
