package quillstone.simulation.oracle;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FilingTest {
  /** The check of erasure looks for a source's bytes, also on disks that flip bits. */
  @Test
  void noFlippedBitTurnsOneSourceIntoAnother() {
    Set<String> all =
        IntStream.range(0, 2000).mapToObj(i -> text(Filing.source(i, 1))).collect(toSet());
    for (int serial = 0; serial < 2000; serial++) {
      byte[] source = Filing.source(serial, 1);
      for (int bit = 0; bit < source.length * Byte.SIZE; bit++) {
        byte[] damaged = source.clone();
        damaged[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
        assertThat(all.contains(text(damaged))).as("bit %d of serial %d", bit, serial).isFalse();
      }
    }
  }

  private static String text(byte[] source) {
    return new String(source, ISO_8859_1);
  }
}
