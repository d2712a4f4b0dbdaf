package quillstone.model.schema;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.ZoneOffset;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DateFormatTest {
  @Test
  void midnightOfAnyYearIsPrintedAsThePatternPrintsIt() {
    DateFormat pattern = DateFormat.of("uuuu-MM-dd'T'HH:mm:ss.SSSX");
    long farthest = TimeUnit.MILLISECONDS.toDays(Long.MAX_VALUE);

    LongStream.concat(
            LongStream.range(-5_000, 5_000).map(i -> 997 * i), LongStream.of(-farthest, farthest))
        .map(TimeUnit.DAYS::toMillis)
        .mapToObj(Instant::ofEpochMilli)
        .forEach(
            day ->
                assertThat(DateFormat.DEFAULT.print(day, ZoneOffset.UTC))
                    .isEqualTo(pattern.print(day, ZoneOffset.UTC)));
  }
}
