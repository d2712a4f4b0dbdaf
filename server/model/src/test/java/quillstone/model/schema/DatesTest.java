package quillstone.model.schema;

import static java.time.ZoneOffset.UTC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.LocalDate;
import org.junit.jupiter.api.Test;

class DatesTest {
  @Test
  void aPlainDayIsReadAsByTheFullPattern() {
    for (var day = LocalDate.of(0, 1, 1); day.getYear() <= 9999; day = day.plusDays(97)) {
      String text = day.toString();
      assertThat(Dates.parse(text, UTC, false)).isEqualTo(Dates.parseIso(text, UTC, false));
      assertThat(Dates.parse(text, UTC, true)).isEqualTo(Dates.parseIso(text, UTC, true));
    }
    assertThat(Dates.parse("2024003001")).isEqualTo(2024003001L);
    assertThatThrownBy(() -> Dates.parse("2023-02-29")).hasMessageContaining("not a leap year");
  }
}
