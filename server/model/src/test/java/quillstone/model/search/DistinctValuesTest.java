package quillstone.model.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DistinctValuesTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2999, 3000, 3001, 5000, 40_000, 1_000_000})
  void overlappingPartsCountAsTheirUnionDoes(int values) {
    var both = (DistinctValues) of(0, values * 2 / 3).plus(of(values / 2, values));

    assertThat(both).isEqualTo(of(0, values));
    assertThat(Math.abs(both.count() - values))
        .isLessThanOrEqualTo(values <= 3000 ? 0 : values / 40);
  }

  private static DistinctValues of(int from, int to) {
    var builder = new DistinctValues.Builder(3000);
    IntStream.range(from, to).forEach(builder::add);
    return builder.build();
  }
}
