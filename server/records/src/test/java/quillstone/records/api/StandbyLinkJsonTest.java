package quillstone.records.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** These only judge text, and call nothing. */
class StandbyLinkJsonTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "https://b.example:9400",
        "http://127.0.0.1:9600/",
        "http://[::1]:1",
        "http://localhost"
      })
  void aLinkHasTlsOrStaysOnTheMachine(String url) {
    assertThat(StandbyLinkJson.requireSafe(List.of(url))).containsExactly(url);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "http://b.example:9400",
        "http://127.0.0.1.example",
        "http://localhost@b.example",
        "https://clerk:secret@b.example",
        "https://b.example/path",
        "b.example:9400"
      })
  void anyOtherIsRefusedWithoutBeingRepeated(String url) {
    assertThatThrownBy(() -> StandbyLinkJson.requireSafe(List.of(url)))
        .hasMessageContaining("only for loopback")
        .hasMessageNotContaining(url);
  }
}
