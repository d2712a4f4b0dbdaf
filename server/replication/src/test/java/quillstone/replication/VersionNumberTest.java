package quillstone.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.replication.Trio.put;

import org.junit.jupiter.api.Test;
import quillstone.testkit.KnownBug;

/** A key that sees only some documents is shown their {@code _version}. */
class VersionNumberTest {
  @Test
  @KnownBug("a-limited-key-counts-hidden-documents-by-their-words")
  void itDoesNotTellOfOtherDocumentsWrites() {
    assertThat(numberAfter(100)).isEqualTo(numberAfter(0));
  }

  private static long numberAfter(int hiddenPuts) {
    var trio = new Trio();
    for (int i = 0; i < hiddenPuts; i++) {
      trio.mustWrite(put("hidden" + i, "text"));
    }
    trio.mustWrite(put("visible", "text"));
    return trio.get("visible").version().number();
  }
}
