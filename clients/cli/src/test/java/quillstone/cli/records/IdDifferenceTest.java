package quillstone.cli.records;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IdDifferenceTest {
  @Test
  void itFindsExactlyTheUnlistedIdsAndLeavesNoFile(@TempDir Path folder) throws IOException {
    var found = new TreeMap<String, Integer>();
    try (var scratch = new ScratchFolder(folder);
        var ids = new IdDifference(scratch)) {
      // More than it sorts in memory.
      String padding = "x".repeat(400);
      for (int i = 0; i < 30_000; i++) {
        ids.addSought(i + padding, i);
        ids.addListed((30_000 - i) + padding);
      }
      for (String id : List.of("a", "a\0", "aé", "ab", "a")) {
        ids.addSought(id, -1);
      }
      ids.addListed("a");
      ids.addListed("aé");
      ids.addListed("abc");

      ids.forEachUnlisted((id, note) -> found.put(id.replace(padding, ""), note));
    }

    assertThat(found).isEqualTo(Map.of("0", 0, "a\0", -1, "ab", -1));
    assertThat(folder).isEmptyDirectory();
  }
}
