package quillstone.model.schema;

import static java.time.ZoneOffset.UTC;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.time.LocalDate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DatesTest {
  @ParameterizedTest
  @CsvSource({
    "19200105, 1920-01-05T00:00:00Z",
    "19200105093000, 1920-01-05T09:30:00Z",
    "1920-01-05 09:30:00, 1920-01-05T09:30:00Z",
    "1920, 1920-01-01T00:00:00Z",
    "86400000, 1970-01-02T00:00:00Z",
    "1700000000000, 2023-11-14T22:13:20Z",
    "-1.5, 1969-12-31T23:59:59.998500Z"
  })
  void theDefaultFieldReadsCompactDatesAndEpochMilliseconds(String text, Instant moment) {
    DateFormat published = requireNonNull(Mapping.DEFAULT.field("published")).dates();

    assertThat(published.parse(text, UTC, false)).isEqualTo(moment);
  }

  @Test
  void aFieldWithNoFormatReadsWhatItAlwaysHas() {
    assertThat(
            Mapping.Field.of("a", Mapping.Type.DATE)
                .dates()
                .parse("19200105", UTC, true)
                .toEpochMilli())
        .isEqualTo(19_200_105);
  }

  @Test
  void aPlainDayIsReadAsByTheFullPattern() {
    for (var day = LocalDate.of(0, 1, 1); day.getYear() <= 9999; day = day.plusDays(97)) {
      String text = day.toString();
      assertThat(Dates.parse(text, UTC, false)).isEqualTo(Dates.parseIso(text, UTC, false));
      assertThat(Dates.parse(text, UTC, true)).isEqualTo(Dates.parseIso(text, UTC, true));
    }
    assertThat(Dates.parse("2024003001", UTC, false).toEpochMilli()).isEqualTo(2024003001L);
    assertThatThrownBy(() -> Dates.parse("2023-02-29", UTC, false))
        .hasMessageContaining("not a leap year");
  }
}
