package quillstone.index.segment;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ImpactScaleTest {
  @ParameterizedTest(name = "b {0}, average length {1}")
  @CsvSource({"0.75, 250", "0.75, 1", "0, 17.3", "1, 3", "0.4, 90000"})
  void anImpactNeverMisleadsAboutTheFrequency(float b, float averageLength) {
    var scale = new ImpactScale(b, averageLength);
    for (int norm = 1; norm < 256; norm++) {
      for (int frequency = 1; frequency < 1 << 24; frequency += 1 + frequency / 100) {
        int impact = scale.impact(frequency, norm);
        int most = scale.maxFrequency(impact, norm);
        assertThat(most).isGreaterThanOrEqualTo(frequency);
        assertThat(scale.isMinFrequency(most, impact, norm) ? most : frequency)
            .isEqualTo(frequency);
      }
    }
  }

  @ParameterizedTest(name = "b {0}, average length {1}")
  @CsvSource({"0.75, 250", "0.4, 2000"})
  void anImpactTellsTheUsualFrequencies(float b, float averageLength) {
    var scale = new ImpactScale(b, averageLength);
    for (int norm = 16; ImpactScale.length(norm) < 100 * averageLength; norm++) {
      for (int frequency = 1; frequency < 16; frequency++) {
        int impact = scale.impact(frequency, norm);
        assertThat(scale.maxFrequency(impact, norm)).isEqualTo(frequency);
        assertThat(scale.isMinFrequency(frequency, impact, norm)).isTrue();
      }
    }
  }
}
