package quillstone.store.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.junit.jupiter.api.Test;
import quillstone.index.io.BlockPool;
import quillstone.index.io.ByteSource;
import quillstone.index.io.OwnedSections;
import quillstone.index.io.SectionFile;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;

/** Compressed sources pass for a row now and then, so nothing that one says can be trusted. */
class RowScannerTest {
  private static final byte[] BODY = "{}".getBytes(UTF_8);
  private static final byte[] NO_SUMMARY = new byte[0];

  @Test
  void aFalseRowsBodyTakesNoMemoryHoweverLongItIs() throws IOException {
    long start = 1L << 31;
    var huge = new BodyPlace(0, 0, Integer.MAX_VALUE - CheckedBytes.SUM_BYTES);

    assertThat(idsAmong(start, row(0, "false", huge, NO_SUMMARY), trueRow(start, "filing")))
        .containsExactly("filing");
  }

  @Test
  void aTrueRowIsFoundWithinAFalseOne() throws IOException {
    long start = 100;

    assertThat(idsAmong(start, row(0, "false", BodyPlace.NONE, trueRow(start, "filing"))))
        .containsExactly("filing");
  }

  @Test
  void anIdInAnyScriptIsFound() throws IOException {
    long start = 100;

    assertThat(idsAmong(start, trueRow(start, "§ 判決 😀"))).containsExactly("§ 判決 😀");
  }

  /** Scans a file of so many zeros, one body and the rows. */
  private static List<String> idsAmong(long zeros, byte[]... rows) throws IOException {
    var out = new ByteBuffersDataOutput();
    out.writeBytes(BODY);
    out.writeInt(CheckedBytes.sum(BODY, BODY.length, zeros));
    for (byte[] row : rows) {
      out.writeBytes(row);
    }
    var ids = new ArrayList<String>();
    try (var sections = new OwnedSections(new BlockPool(64 << 20))) {
      var file = new AfterZeros(zeros, MemorySegment.ofArray(out.toArrayCopy()));
      new RowScanner(sections.exclusive(SectionFile.unchecked(file, 0)))
          .forEach(zeros, row -> ids.add(row.key().toKey().id()));
    }
    return ids;
  }

  private static byte[] trueRow(long bodyOffset, String id) throws IOException {
    return row(0, id, new BodyPlace(bodyOffset, 0, BODY.length), NO_SUMMARY);
  }

  private static byte[] row(int number, String id, BodyPlace place, byte[] summary)
      throws IOException {
    var fields = new ByteBuffersDataOutput();
    fields.writeVInt(0);
    fields.writeString(id);
    VersionCodec.write(new Version(false, 0, new Stamp(1, 1, 1)), fields);
    place.write(fields);
    fields.writeBytes(summary);
    byte[] bytes = fields.toArrayCopy();
    var row = new ByteBuffersDataOutput();
    row.writeShort((short) bytes.length);
    row.writeBytes(bytes);
    row.writeInt(CheckedBytes.sum(bytes, bytes.length, number));
    return row.toArrayCopy();
  }

  private record AfterZeros(long zeros, MemorySegment rest) implements ByteSource {
    @Override
    public long size() {
      return zeros + rest.byteSize();
    }

    @Override
    public void read(long offset, int bytes, Route route, Consumer<MemorySegment> action) {
      var read = MemorySegment.ofArray(new byte[bytes]);
      long from = Math.max(offset, zeros);
      if (from < offset + bytes) {
        read.asSlice(from - offset).copyFrom(rest.asSlice(from - zeros, offset + bytes - from));
      }
      action.accept(read);
    }
  }
}
