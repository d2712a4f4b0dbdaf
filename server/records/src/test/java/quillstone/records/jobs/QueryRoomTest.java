package quillstone.records.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Set;
import org.junit.jupiter.api.Test;
import quillstone.model.runtime.Allowance;
import quillstone.model.runtime.HeapAccount;
import quillstone.model.runtime.HeapShare;

class QueryRoomTest {
  private static final byte[] LONG = "\"ab\",".repeat(65_000).getBytes(UTF_8);

  private final HeapAccount account = new HeapAccount(512 << 20);
  private final QueryRoom room = roomOf(false);

  @Test
  void longQueriesAreBoundedByTheirValuesAndShortOnesPassThem() {
    Runnable first = room.take(LONG);
    Runnable second = room.take(LONG);

    assertThatThrownBy(() -> room.take(LONG)).hasMessageContaining("so long a query");
    room.take("{}".getBytes(UTF_8)).run();

    first.run();
    room.take(LONG).run();
    second.run();
  }

  @Test
  void onlyTakedownsKeepTheirRoomInAFullHeap() {
    account.divideAmong(Set.of());
    account.noteAlive(500 << 20);
    QueryRoom takedowns = roomOf(true);

    assertThatThrownBy(() -> room.take(LONG)).hasMessageContaining("so long a query");
    var _ = takedowns.take(LONG);
    var _ = takedowns.take(LONG);
    assertThatThrownBy(() -> takedowns.take(LONG)).hasMessageContaining("so long a query");
  }

  private QueryRoom roomOf(boolean takedowns) {
    return new QueryRoom(takedowns, new Allowance(HeapShare.JOB_QUERIES, 10 << 20, account));
  }
}
