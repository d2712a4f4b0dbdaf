package quillstone.index.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.store.MMapDirectory;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;

class RowTableTest {
  private static final List<Held> ROWS =
      IntStream.range(0, 40).<Held>mapToObj(Takedown::new).toList();

  @TempDir Path folder;

  /** Some ids are longer than a checked block. */
  private record Takedown(int number) implements Held {
    @Override
    public BytesRef id() {
      return new BytesRef(("d" + "x".repeat(number % 20 == 0 ? 500 : 0) + number).getBytes(UTF_8));
    }

    @Override
    public Row row() {
      return Row.deletion(new Version(true, 0, new Stamp(1, number, 7)));
    }

    @Override
    public byte[] packedBody() {
      return new byte[0];
    }
  }

  @Test
  void aByteThatChangesUnderAnOpenTableIsNeverBelieved() throws IOException {
    try (var directory = new MMapDirectory(folder)) {
      long start;
      try (IndexOutput out = directory.createOutput("rows", IOContext.DEFAULT)) {
        start = new RowTableWriter(ROWS, out).write();
      }
      byte[] sound = Files.readAllBytes(folder.resolve("rows"));
      try (IndexInput in = directory.openInput("rows", IOContext.DEFAULT);
          var disk = FileChannel.open(folder.resolve("rows"), WRITE)) {
        var table = new RowTable(in, ROWS.size(), start);
        List<Object> truth = everythingIn(table);
        for (Held held : ROWS) {
          assertThat(table.get(table.find(held.id())).row().version())
              .isEqualTo(held.row().version());
        }

        int noticed = 0;
        for (int at = 0; at < sound.length; at++) {
          disk.write(ByteBuffer.wrap(new byte[] {(byte) (sound[at] ^ 1 << at % Byte.SIZE)}), at);
          try {
            assertThat(everythingIn(table)).as("with byte %d changed", at).isEqualTo(truth);
          } catch (CorruptIndexException _) {
            noticed++;
          }
          disk.write(ByteBuffer.wrap(sound, at, 1), at);
        }

        assertThat(noticed).isGreaterThan(sound.length / 2);
        assertThat(everythingIn(table)).isEqualTo(truth);
      }
    }
  }

  private static List<Object> everythingIn(RowTable table) throws IOException {
    var all = new ArrayList<Object>();
    for (int row = 0; row < ROWS.size(); row++) {
      BytesRef id = ROWS.get(row).id();
      Held held = table.get(row);
      all.add(List.of(table.find(id), table.rowAtRank(row), held.id(), held.row().version()));
    }
    return all;
  }
}
