package quillstone.index.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.index.disk.IndexFolder;
import quillstone.index.disk.Row;
import quillstone.index.disk.RowsFiles;
import quillstone.model.document.Change;
import quillstone.model.document.Key;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;
import quillstone.model.runtime.DiskGate;
import quillstone.model.schema.Archive;
import quillstone.model.schema.Mapping;
import quillstone.postings.NodePostings;
import quillstone.postings.PostingsSettings;
import quillstone.postings.analysis.DocumentAnalyzer;

class LedgerTest {
  private static final Archive ARCHIVE = new Archive("archive", 1, Mapping.DEFAULT);
  private static final Key KEY = new Key(0, "filing-7");

  @Test
  void aChangeThatFailsHalfWayIsNeverShownAndIsFatal(@TempDir Path path)
      throws IOException, InterruptedException {
    try (var folder = new IndexFolder(path, DiskGate.OPEN, IndexFolder.deviceOf(path));
        var postings =
            new NodePostings(Mapping.DEFAULT, PostingsSettings.standard(), Runnable::run)) {
      var derived = new Derived(postings, Runnable::run, new RowsFiles(ARCHIVE, folder));
      var ledger = new Ledger(ARCHIVE, 1 << 20, derived);
      ledger.add(List.of(Opened.of(0, List.of(), Mapping.DEFAULT)));
      var put = new Change(KEY, version(false, 1), "{\"body\":\"sealed\"}".getBytes(UTF_8));
      ledger.apply(
          List.of(Prepared.of(put, Mapping.DEFAULT, new DocumentAnalyzer(Mapping.DEFAULT))));
      Snapshot before = ledger.peek();

      // More lengths than fields: it fails once it is recorded, and before the postings hear of it.
      var row = new Row(version(true, 2), false, new int[100], new byte[0]);
      var takedown = List.of(new Prepared(KEY, row, new byte[0], null));

      assertThat(catchThrowable(() -> ledger.apply(takedown))).isInstanceOf(Error.class);
      assertThat(catchThrowable(() -> ledger.apply(takedown)))
          .as("a retry would find the takedown there, and confirm it")
          .isInstanceOf(Error.class);
      assertThat(catchThrowable(ledger::freeze)).isInstanceOf(Error.class);
      assertThat(ledger.peek()).isSameAs(before);
    }
  }

  private static Version version(boolean takenDown, long clock) {
    return new Version(takenDown, 0, new Stamp(1, clock, 0));
  }
}
