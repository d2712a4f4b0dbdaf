package quillstone.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CoreSharesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          4 | 4 | index-search-1 | {4}
          4 | 4 | index-search-4 | {9}
          4 | 2 | index-search-2 | {5, 9}
          4 | 4 | index-search-5 | {4, 5, 8, 9}
          4 | 4 | replica-1      | {4, 5, 8, 9}
          2 | 2 | index-search-1 | {4, 5, 8, 9}
          8 | 8 | index-search-1 | {4, 5, 8, 9}
          """)
  void onlyANodeWithCoresOfItsOwnDividesThem(int cores, int threads, String name, String share) {
    BitSet allowed = BitSet.valueOf(new long[] {0b11_0011_0000});

    assertThat(new CoreShares(cores, threads).of(name + "\n", allowed)).hasToString(share);
  }
}
