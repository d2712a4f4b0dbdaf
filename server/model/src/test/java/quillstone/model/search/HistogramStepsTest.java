package quillstone.model.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HistogramStepsTest {
  private static final long MINUTE = 60_000;

  /**
   * These change their clocks at midnight, a minute after it, by half an hour, and by a whole day.
   */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "America/New_York",
        "America/Havana",
        "America/St_Johns",
        "Australia/Lord_Howe",
        "Pacific/Apia",
        "+05:45"
      })
  void everyMomentLiesBetweenItsBucketAndTheNext(String zone) {
    var histograms = new ArrayList<Facet>();
    Stream.of(Facet.Unit.values()).forEach(unit -> histograms.add(new Facet.ByCalendar("f", unit)));
    IntStream.of(45, 60, 120, 1440, 400 * 1440)
        .forEach(minutes -> histograms.add(new Facet.ByInterval("f", minutes * MINUTE)));
    long from = Instant.parse("2010-09-01T00:00:30Z").toEpochMilli();
    long to = Instant.parse("2012-02-01T00:00:00Z").toEpochMilli();

    for (Facet histogram : histograms) {
      HistogramSteps steps = HistogramSteps.of(new Facet.InZone(histogram, zone, 0));
      long key = steps.bucketOf(from);
      long next = steps.next(key);
      var misplaced = new ArrayList<Instant>();
      for (long moment = from; moment < to; moment += 15 * MINUTE) {
        for (; next <= moment; next = steps.next(key)) {
          key = next;
        }
        if (steps.bucketOf(moment) != key) {
          misplaced.add(Instant.ofEpochMilli(moment));
        }
      }
      assertThat(misplaced).as("%s", histogram).isEmpty();
    }
  }
}
