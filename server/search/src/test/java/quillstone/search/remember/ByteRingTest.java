package quillstone.search.remember;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HashMap;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ByteRingTest {
  @Test
  void aValueComesBackWholeOrNotAtAll() {
    var random = new SplittableRandom(1);
    var ring = new ByteRing(1 << 12);
    var latest = new HashMap<Long, byte[]>();
    int found = 0;
    for (int i = 0; i < 20_000; i++) {
      // Such bytes can pass for a key and a length.
      byte[] value = new byte[random.nextInt(200)];
      Arrays.fill(value, (byte) random.nextInt(-1, 1));
      long key = random.nextLong(-50, 50);
      ring.put(key, value);
      latest.put(key, value);
      assertThat(ring.get(key)).isEqualTo(value);

      if (random.nextInt(500) == 0) {
        ring.clear();
        latest.clear();
      }
      long other = random.nextLong(-50, 50);
      byte[] kept = ring.get(other);
      if (kept != null) {
        assertThat(kept).isEqualTo(latest.get(other));
        found++;
      }
    }
    assertThat(found).isBetween(3000, 8000);
  }
}
