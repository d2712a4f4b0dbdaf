package quillstone.bench.report;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.EnumMap;
import java.util.Map;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** The outcomes and latencies of some requests, misses included. Not thread-safe. */
@JsonIgnoreProperties(ignoreUnknown = true)
public final class Tally {
  private static final int DIGITS = 2;

  @JsonProperty private final Map<Outcome, Long> outcomes = new EnumMap<>(Outcome.class);
  private final Histogram micros = new Histogram(DIGITS);

  public Tally() {}

  @JsonCreator
  Tally(
      @JsonProperty("outcomes") Map<Outcome, Long> outcomes,
      @JsonProperty("histogram") String histogram)
      throws DataFormatException {
    this.outcomes.putAll(outcomes);
    ByteBuffer encoded = ByteBuffer.wrap(Base64.getDecoder().decode(histogram));
    micros.add(Histogram.decodeFromCompressedByteBuffer(encoded, 0));
  }

  public static Tally sum(Iterable<Tally> tallies) {
    var sum = new Tally();
    for (Tally tally : tallies) {
      tally.outcomes.forEach((outcome, count) -> sum.outcomes.merge(outcome, count, Long::sum));
      sum.micros.add(tally.micros);
    }
    return sum;
  }

  public Tally plus(Tally other) {
    return sum(Arrays.asList(this, other));
  }

  public void record(Outcome outcome, long latencyNanos) {
    outcomes.merge(outcome, 1L, Long::sum);
    micros.recordValue(Math.max(0, latencyNanos / 1000));
  }

  public long count() {
    return micros.getTotalCount();
  }

  public long count(Outcome outcome) {
    return outcomes.getOrDefault(outcome, 0L);
  }

  public long misses() {
    return count() - count(Outcome.GOOD);
  }

  @JsonProperty
  public double p50Millis() {
    return millisAt(50);
  }

  @JsonProperty
  public double p99Millis() {
    return millisAt(99);
  }

  @JsonProperty
  public double p999Millis() {
    return millisAt(99.9);
  }

  @JsonProperty
  public double maxMillis() {
    return millisAt(100);
  }

  /** Microseconds, in HdrHistogram's compressed form. */
  @JsonProperty
  String histogram() {
    var buffer = ByteBuffer.allocate(micros.getNeededByteBufferCapacity() + 64);
    int length = micros.encodeIntoCompressedByteBuffer(buffer);
    return Base64.getEncoder().encodeToString(Arrays.copyOf(buffer.array(), length));
  }

  private double millisAt(double percentile) {
    return micros.getValueAtPercentile(percentile) / 1000.0;
  }
}
