package quillstone.cli.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.github.luben.zstd.ZstdOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.commons.compress.archivers.tar.TarArchiveEntry;
import org.apache.commons.compress.archivers.tar.TarArchiveOutputStream;
import org.apache.commons.compress.compressors.CompressorStreamFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class JsonRecordsTest {
  private static final String A = "{\"id\":\"é\",\"n\":[1.50,1e400,[]],\"half\":\"\\uD800\"}";
  private static final String CHECKED_ZSTD = "zstd with a checksum";
  private static final String B = "{\"id\":2}";

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "A\nB",
        "\uFEFFA\r\n\r\nB\r\n",
        "AB",
        "A B\n",
        "A\n[\nB\n]",
        "[A,B]",
        "\uFEFF[\r\n A,\r\n B\r\n]\r\n",
        "[A]\n[]\n[B]"
      })
  void linesAndArraysGiveTheSameRecords(String layout) throws IOException {
    assertThat(read(layout.replace("A", A).replace("B", B).getBytes(UTF_8))).containsExactly(A, B);
  }

  @Test
  void whereverLinesEndANestedObjectIsNoRecord() throws IOException {
    String[] tokens =
        "{ 'id':1 , 'cites': [ { 'id':3} , {'id':4} ] }".replace('\'', '"').split(" ");
    for (int breaks = 0; breaks < 1 << tokens.length; breaks++) {
      var text = new StringBuilder(B + "\n");
      for (int i = 0; i < tokens.length; i++) {
        text.append(tokens[i]).append((breaks >> i & 1) == 0 ? "" : "\n");
      }
      assertThat(read((text + B).getBytes(UTF_8)))
          .as(text.toString())
          .containsExactly(B, String.join("", tokens), B);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"var all = [", "{'id': 1, 'cites': [", "{\"é\": ["})
  void norIsOneInsideWhatCannotBeRead(String opening) {
    assertThatIOException()
        .isThrownBy(() -> read((B + "\n\n" + opening + "\n" + B + "\n]").getBytes(ISO_8859_1)))
        .withMessageContaining("line 3");
  }

  @Test
  void aRecordThatIsCutOffCostsOnlyItsLine() throws IOException {
    String cut = "{\"cites\":[";
    List<String> lines = List.of(cut, B, cut, "nonsense", cut, B, B, cut, B);
    assertThat(read(String.join("\n", lines).getBytes(UTF_8))).isEqualTo(lines);
  }

  @Test
  void anObjectMaySpanLines() throws IOException {
    assertThat(read("{\n  \"id\": 2\n}\n".repeat(2).getBytes(UTF_8))).containsExactly(B, B);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          [{"id":1},{"id":2} | cut off
          [{"id":1},{"id":"a | cut off
          [{"id":1}{"id":2}] | line 1: this is not JSON
          [{"id":"é"}] | not UTF-8
          """)
  void anArrayStopsAtWhatIsWrongWithIt(String text, String cause) {
    assertThatIOException()
        .isThrownBy(() -> read(text.getBytes(ISO_8859_1)))
        .withMessageContaining(cause);
  }

  @Test
  void aZstdFileMayHaveTheLongestWindow() throws IOException {
    byte[] text = A.getBytes(UTF_8);
    int lastRawBlock = text.length << 3 | 1;
    var file = new ByteArrayOutputStream();
    file.write(new byte[] {0x28, (byte) 0xb5, 0x2f, (byte) 0xfd, 0, (byte) ((31 - 10) << 3)});
    file.write(new byte[] {(byte) lastRawBlock, (byte) (lastRawBlock >> 8), 0});
    file.write(text);

    assertThat(read(file.toByteArray())).containsExactly(A);
  }

  @ParameterizedTest
  @ValueSource(strings = {"gz", "bzip2", "zstd"})
  void aCompressedFileIsReadWholeOrRefused(String compression) throws IOException {
    var file = new ByteArrayOutputStream();
    file.write(compressed(compression, (A + "\n").getBytes(UTF_8)));
    file.write(compressed(compression, B.getBytes(UTF_8)));

    assertThat(read(file.toByteArray())).containsExactly(A, B);
    assertThatIOException()
        .isThrownBy(() -> read(Arrays.copyOf(file.toByteArray(), file.size() - 3)))
        .withMessageContaining("cannot read past");
  }

  @ParameterizedTest
  @ValueSource(strings = {"gz", "bzip2", CHECKED_ZSTD})
  void noFlippedBitGivesAGarbledRecord(String compression) throws IOException {
    List<String> sound = IntStream.range(0, 300).mapToObj("{\"id\":%d}"::formatted).toList();
    // It is longer than any buffer, so that the first record comes before the checksum.
    String text = String.join("\n", sound) + "\n".repeat(200_000);
    byte[] packed = compressed(compression, text.getBytes(UTF_8));
    for (int at = 10; at < packed.length; at += 3) {
      byte[] damaged = packed.clone();
      damaged[at] ^= 4;
      var read = new ArrayList<String>();
      try (var records = JsonRecords.open(Files.write(folder.resolve("file"), damaged))) {
        for (String record; (record = records.next()) != null; ) {
          read.add(record);
        }
        assertThat(read).isEqualTo(sound);
      } catch (IOException _) {
        assertThat(read).as("byte " + at).isEmpty();
      }
    }
  }

  /** So no reader could refuse the one and take the other, just as with plain text. */
  @Test
  void aDamagedZstdFileWithNoChecksumCanBeTheSoundFileOfOtherRecords() throws IOException {
    String padding = "\n".repeat(1_000);
    byte[] damaged = compressed("zstd", ("{\"id\":2}" + padding).getBytes(UTF_8));
    damaged[new String(damaged, ISO_8859_1).indexOf("2}")] ^= 1;

    assertThat(damaged).isEqualTo(compressed("zstd", ("{\"id\":3}" + padding).getBytes(UTF_8)));
    assertThat(read(damaged)).containsExactly("{\"id\":3}");
  }

  @ParameterizedTest
  @CsvSource({
    "fd377a585a000004e6d6b446, xz",
    "504b03041400000008000000, zip",
    "377abcaf271c0004aabbccdd, 7z",
    "04224d186440a70100008000, lz4"
  })
  void anyOtherCompressionIsNamed(String head, String name) {
    assertThatIOException()
        .isThrownBy(() -> read(HexFormat.of().parseHex(head)))
        .withMessageContaining("(" + name);
  }

  @Test
  void soIsAnArchiveInsideGzip() throws IOException {
    var tar = new ByteArrayOutputStream();
    try (var entries = new TarArchiveOutputStream(tar)) {
      entries.putArchiveEntry(new TarArchiveEntry("filings.ndjson"));
      entries.closeArchiveEntry();
    }

    assertThatIOException()
        .isThrownBy(() -> read(compressed("gz", tar.toByteArray())))
        .withMessageContaining("(tar)");
  }

  @Test
  void textThatStartsLikeASignatureIsText() throws IOException {
    assertThat(read("BZh91\n".getBytes(UTF_8))).containsExactly("BZh91");
  }

  private static byte[] compressed(String compression, byte[] content) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (OutputStream out =
        compression.equals(CHECKED_ZSTD)
            ? new ZstdOutputStream(bytes).setChecksum(true)
            : new CompressorStreamFactory().createCompressorOutputStream(compression, bytes)) {
      out.write(content);
    }
    return bytes.toByteArray();
  }

  private List<String> read(byte[] content) throws IOException {
    try (var records = JsonRecords.open(Files.write(folder.resolve("file"), content))) {
      var all = new ArrayList<String>();
      for (String record = records.next(); record != null; record = records.next()) {
        all.add(record);
      }
      return all;
    }
  }
}
