package quillstone.engine;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import org.junit.jupiter.api.Test;
import quillstone.engine.io.CorruptSectionException;
import quillstone.engine.io.Section;
import quillstone.engine.io.SectionOutput;
import quillstone.testkit.KnownBug;

/** What a search reads of the searchable index, when a page has come back from the disk changed. */
class ChangedBlockTest {
  @Test
  @KnownBug("index-block-that-changes-after-its-first-check-spoils-searches")
  void aBlockThatChangesAfterItsFirstUseIsRefused() throws IOException {
    var stream = new ByteArrayOutputStream();
    var out = new SectionOutput(stream);
    out.writeInt(7);
    out.finish(0);
    byte[] bytes = stream.toByteArray();
    var section = new Section(MemorySegment.ofArray(bytes));
    section.check(0, Integer.BYTES);

    bytes[0] ^= 1;

    assertThatThrownBy(() -> section.check(0, Integer.BYTES))
        .isInstanceOf(CorruptSectionException.class);
  }
}
