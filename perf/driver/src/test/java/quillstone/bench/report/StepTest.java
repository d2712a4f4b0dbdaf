package quillstone.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quillstone.bench.workload.QueryClass;

class StepTest {
  @ParameterizedTest
  @CsvSource({"0, 0, true", "10, 100, true", "11, 0, false", "0, 101, false"})
  void oneQueryInAThousandAndOneWriteInAHundredMayMiss(int queries, int writes, boolean met) {
    var classes = Map.of(QueryClass.OR, ofTenThousand(queries));
    var step =
        new Step(
            "",
            1000,
            10,
            classes,
            ofTenThousand(writes),
            new Tally(),
            0,
            new Tally(),
            Overdue.NONE,
            0,
            0,
            List.of(),
            List.of());

    assertThat(step.met()).isEqualTo(met);
  }

  private static Tally ofTenThousand(int misses) {
    var tally = new Tally();
    for (int i = 0; i < 10_000; i++) {
      tally.record(i < misses ? Outcome.REFUSED : Outcome.GOOD, 1000);
    }
    return tally;
  }
}
