package quillstone.store.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.store.ByteArrayDataInput;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;

class VersionCodecTest {
  static Stream<Version> everyCombination() {
    var largest = new Stamp(Long.MAX_VALUE, Long.MAX_VALUE, Long.MIN_VALUE);
    return IntStream.range(0, 256)
        .mapToObj(
            bits ->
                new Version(
                    (bits & 1) != 0,
                    (bits & 2) != 0 ? 1L << 52 : 0,
                    Long.MAX_VALUE,
                    (bits & 4) != 0 ? largest : largest.beforeAllViews(),
                    (bits & 8) != 0 ? largest : null,
                    (bits & 16) != 0 ? Integer.MAX_VALUE : 0,
                    (bits & 32) != 0 ? "é".repeat(256) : null,
                    (bits & 64) != 0 ? new Stamp(Long.MAX_VALUE, Long.MAX_VALUE, 0) : null,
                    (bits & (128 | 32 | 1)) == 128));
  }

  @ParameterizedTest
  @MethodSource("everyCombination")
  void everyComponentIsReadBack(Version version) {
    byte[] bytes = VersionCodec.encode(version);
    var in = new ByteArrayDataInput(bytes);

    assertThat(VersionCodec.read(in)).hasToString(version.toString());
    assertThat(VersionCodec.encode(VersionCodec.read(new ByteArrayDataInput(bytes))))
        .isEqualTo(bytes);
    assertThat(in.eof()).isTrue();
    assertThat(VersionCodec.mayBeginWith(bytes[0])).isTrue();
  }

  @Test
  void aVersionWithNothingAddedHasTheBytesOfFormatFour() {
    assertThat(VersionCodec.encode(new Version(true, 5, new Stamp(2, 3, 4))))
        .isEqualTo(HexFormat.of().parseHex("010a04060400000000000000"));
  }

  @Test
  void theAddedComponentsKeepTheirBytes() {
    var version = new Version(false, 1, 5, new Stamp(2, 3, 4), new Stamp(6, 7, 8), 9);

    assertThat(VersionCodec.encode(version))
        .isEqualTo(HexFormat.of().parseHex("0e0a04060400000000000000020c0e080000000000000009"));
  }

  @Test
  void soDoABirthAndTheSignOfNoRouting() {
    var version =
        new Version(false, 0, 5, new Stamp(2, 3, 4), null, 0, null, new Stamp(1, 2, 0), true);
    byte[] bytes = HexFormat.of().parseHex("600a040604000000000000000204");

    assertThat(VersionCodec.encode(version)).isEqualTo(bytes);
    assertThat(VersionCodec.read(new ByteArrayDataInput(bytes)).unrouted()).isTrue();
  }
}
