package quillstone.cli.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.UUID;
import java.util.stream.LongStream;

/** Some ids, in 16 bytes each: the two halves of a digest, which are sorted apart. Thread-safe. */
final class IdSet {
  private final long[] highs;
  private final long[] lows;

  private IdSet(long[] highs, long[] lows) {
    this.highs = highs;
    this.lows = lows;
  }

  /** Any thread may add to it. */
  static final class Builder {
    private final LongStream.Builder highs = LongStream.builder();
    private final LongStream.Builder lows = LongStream.builder();

    synchronized void add(String id) {
      UUID digest = digestOf(id);
      highs.add(digest.getMostSignificantBits());
      lows.add(digest.getLeastSignificantBits());
    }

    synchronized IdSet build() {
      return new IdSet(highs.build().sorted().toArray(), lows.build().sorted().toArray());
    }
  }

  boolean has(String id) {
    if (highs.length == 0) {
      return false;
    }
    UUID digest = digestOf(id);
    return Arrays.binarySearch(highs, digest.getMostSignificantBits()) >= 0
        && Arrays.binarySearch(lows, digest.getLeastSignificantBits()) >= 0;
  }

  private static UUID digestOf(String id) {
    return UUID.nameUUIDFromBytes(id.getBytes(UTF_8));
  }
}
