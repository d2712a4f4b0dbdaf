package quillstone.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.LocalDate;
import java.time.ZoneId;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quillstone.api.mapping.MappingJson;
import quillstone.api.query.DateMath;
import quillstone.model.schema.DateFormat;
import quillstone.model.schema.Mapping;

/** A day in a range is that whole day and no more, even where the clocks change at midnight. */
class ClockChangesTest {
  private static final Mapping.Field FILED =
      MappingJson.parse(
              "{\"mappings\":{\"properties\":{\"filed\":{\"type\":\"date\"}}}}".getBytes(UTF_8))
          .field("filed");

  @ParameterizedTest
  @CsvSource({
    "America/Sao_Paulo, 2017-10-15",
    "America/Sao_Paulo, 2018-02-17",
    "Asia/Dhaka, 2009-06-19",
    "America/Havana, 2019-11-03"
  })
  void aDayRunsFromItsStartToThatOfTheNext(ZoneId zone, LocalDate day) {
    var dates = DateMath.of(DateFormat.DEFAULT, zone.getId(), 0);
    var patterned = DateMath.of(DateFormat.of("yyyy-MM-dd"), zone.getId(), 0);
    long first = day.atStartOfDay(zone).toInstant().toEpochMilli();
    long last = day.plusDays(1).atStartOfDay(zone).toInstant().toEpochMilli() - 1;

    assertThat(dates.parse(FILED, day + "T12:00||/d", false)).isEqualTo(first);
    assertThat(dates.parse(FILED, day + "T12:00||/d", true)).isEqualTo(last);
    assertThat(dates.parse(FILED, day.toString(), true)).isEqualTo(last);
    assertThat(patterned.parse(FILED, day.toString(), true)).isEqualTo(last);
  }
}
