package quillstone.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.engine.TestIndex.ROOMY;
import static quillstone.engine.TestIndex.await;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.model.document.Change;
import quillstone.model.document.Version;

class ReopenedReceiptsTest {
  @Test
  void aTakedownIsListedAsOpenAtEachEvenExternalVersion(@TempDir Path folder) throws IOException {
    var changes = new Changes(1);
    Change first = changes.takedown("sealed");
    try (var index = new TestIndex(folder, changes.collection, ROOMY)) {
      for (int external = 0; external < 5; external++) {
        var version = new Version(true, external, first.version().stamp());
        int open = external % 2 == 0 ? 1 : 0;

        index.apply(List.of(new Change(first.key(), version, first.body())));
        assertThat(await(index.store().openTakedowns(0, "", 9))).hasSize(open);
        index.checkpoint();
        await(index.store().erase(index.all, 0));
        index.restart();
        assertThat(await(index.store().openTakedowns(0, "", 9))).hasSize(open);
      }
    }
  }
}
