package quillstone.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClientThreadsTest {
  @ParameterizedTest
  @CsvSource({"1, 1, 1", "2, 1, 2", "3, 1, 2", "8, 2, 4", "64, 8, 8"})
  void aSmallNodeWithoutDataReadsClientsOnTwoCores(int cores, int withData, int without) {
    assertThat(Node.clientThreads(cores, true)).isEqualTo(withData);
    assertThat(Node.clientThreads(cores, false)).isEqualTo(without);
  }
}
