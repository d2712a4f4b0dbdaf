package quillstone.cli.records;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import quillstone.api.document.Receipt;
import quillstone.cli.records.IdList.Entry;

class EntryQueueTest {
  @Test
  void aLongListComesBackWholeAndInOrderInSmallBatches() throws IOException {
    var receipt = new Receipt(Instant.parse("2027-01-05T10:00:00Z"), "Order 7", "clerk", null);
    var added = new ArrayList<Entry>();
    var taken = new ArrayList<Entry>();
    try (var queue = new EntryQueue(1_000)) {
      for (int i = 0; i < 500; i++) {
        added.add(
            i % 2 == 0
                ? new Entry("é \uD83D\uDE00" + i, null, "has a comma", null, "line " + i)
                : new Entry("filing-" + i, "\"sealed\"\n", null, receipt, "line " + i));
        queue.add(added.getLast());
      }

      for (List<Entry> batch = queue.take(); !batch.isEmpty(); batch = queue.take()) {
        assertThat(batch).hasSizeLessThan(20);
        taken.addAll(batch);
      }
    }

    assertThat(taken).isEqualTo(added);
  }
}
