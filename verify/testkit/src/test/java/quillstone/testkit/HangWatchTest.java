package quillstone.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HangWatchTest {
  private static final Duration SHORT = Duration.ofMillis(100);

  @ParameterizedTest
  @ValueSource(strings = {"exec sleep 600", "while :; do :; done"})
  void aProcessThatRestsOrLoopsReachesTheLimit(String script) throws IOException {
    assertThat(endsWithin(SHORT, script)).isFalse();
  }

  @Test
  void soDoesWorkThatThisProcessNeverEnds() {
    assertThat(HangWatch.endsWithin(SHORT, ProcessHandle.current(), new CompletableFuture<>()))
        .isFalse();
  }

  @Test
  void aProcessMayEndAfterSeveralLooks() throws IOException {
    assertThat(endsWithin(Duration.ofMinutes(2), "sleep 0.6")).isTrue();
  }

  private static boolean endsWithin(Duration limit, String script) throws IOException {
    Process process = new ProcessBuilder("bash", "-c", script).start();
    try {
      return HangWatch.endsWithin(limit, process.toHandle(), process.onExit());
    } finally {
      process.destroyForcibly();
    }
  }
}
