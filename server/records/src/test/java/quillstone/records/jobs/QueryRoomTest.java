package quillstone.records.jobs;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Set;
import org.junit.jupiter.api.Test;
import quillstone.model.runtime.Allowance;
import quillstone.model.runtime.HeapAccount;
import quillstone.model.runtime.HeapShare;

class QueryRoomTest {
  private final HeapAccount account = new HeapAccount(512 << 20);
  private final QueryRoom room = roomOf(false);

  @Test
  void longQueriesAreBoundedAndShortOnesPassThem() {
    Runnable first = room.take(1 << 20, 6 << 20);
    Runnable second = room.take(1 << 20, 6 << 20);

    assertThatThrownBy(() -> room.take(1 << 20, 6 << 20)).hasMessageContaining("so long a query");
    room.take(2, 8).run();

    first.run();
    room.take(1 << 20, 6 << 20).run();
    second.run();
  }

  @Test
  void onlyTakedownsKeepTheirRoomInAFullHeap() {
    account.divideAmong(Set.of());
    account.noteAlive(500 << 20);
    QueryRoom takedowns = roomOf(true);

    assertThatThrownBy(() -> room.take(1 << 20, 6 << 20)).hasMessageContaining("so long a query");
    var _ = takedowns.take(1 << 20, 6 << 20);
    var _ = takedowns.take(1 << 20, 6 << 20);
    assertThatThrownBy(() -> takedowns.take(1 << 20, 6 << 20))
        .hasMessageContaining("so long a query");
  }

  private QueryRoom roomOf(boolean takedowns) {
    return new QueryRoom(takedowns, new Allowance(HeapShare.JOB_QUERIES, 10 << 20, account));
  }
}
