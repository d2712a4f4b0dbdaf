package quillstone.scatter.census;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import quillstone.model.search.Statistics;
import quillstone.model.search.WordCounts;

class TableRoomTest {
  private static final int ROOM = 300_000;

  private final TableRoom room = new TableRoom(ROOM);
  private final Census[] table = new Census[64];

  @Test
  void aVocabularyThatOutgrowsItsRoomLosesItsRarestWordsAndGetsThemBack() {
    renewAll(ROOM / 2);
    assertThat(table).allMatch(census -> census.least() == Census.COMPLETE);

    renewAll(10 * ROOM);
    assertThat(table).allMatch(census -> !census.fields().isEmpty());
    assertThat(room.words()).isGreaterThan(ROOM / 3);

    renewAll(ROOM / 3);
    assertThat(table).allMatch(census -> census.least() == Census.COMPLETE);
  }

  /** A word takes one byte here, and half as many have twice the holders. */
  private void renewAll(long completeBytes) {
    for (int turn = 0; turn < 20 * table.length; turn++) {
      int slice = turn % table.length;
      long least = room.leastAfter(table[slice]);
      int size = (int) (completeBytes * Census.COMPLETE / least / table.length);
      var words = new WordCounts(1, size, new byte[size], new int[0]);
      var totals = List.of(new Statistics.Field(1, 1));
      table[slice] =
          room.exchange(table[slice], new Census(List.of("body"), totals, words, least, 0, 0));

      assertThat(room.words())
          .isLessThanOrEqualTo(ROOM / 3 * 4)
          .isEqualTo(
              Arrays.stream(table).mapToLong(each -> each == null ? 0 : each.words().size()).sum());
    }
  }
}
