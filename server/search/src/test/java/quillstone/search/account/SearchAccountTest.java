package quillstone.search.account;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class SearchAccountTest {
  private static final long MIB = 1 << 20;

  private final SearchHeap heap = new SearchHeap(512 * MIB);

  @Test
  void aSearchThatCouldNeverFitIsRejectedAndOneThatOthersShutOutIsStopped() {
    try (var first = account();
        var second = account();
        var third = account()) {
      first.charge(100 * MIB);

      assertThatThrownBy(() -> second.charge(10 * MIB)).isInstanceOf(SearchStoppedException.class);
      assertThatThrownBy(() -> third.charge(129 * MIB))
          .isInstanceOf(TooMuchWorkException.class)
          .hasMessageContaining("128 MiB");
    }
    assertThat(heap.shared.heldBytes() + heap.modest.heldBytes()).isZero();
  }

  @Test
  void aLargeSearchLeavesRoomForOrdinaryOnes() {
    try (var large = account();
        var ordinary = account()) {
      large.charge(100 * MIB);
      ordinary.charge(MIB);

      assertThat(heap.modest.heldBytes()).isEqualTo(MIB);
    }
    assertThat(heap.shared.heldBytes() + heap.modest.heldBytes()).isZero();
  }

  @Test
  void whatIsRefundedDoesNotAddUp() {
    try (var account = account()) {
      for (int i = 0; i < 10; i++) {
        account.charge(100 * MIB);
        account.refund(100 * MIB);
      }

      assertThat(heap.shared.heldBytes()).isEqualTo(100 * MIB);
    }
  }

  private SearchAccount account() {
    return new SearchAccount(heap, () -> false);
  }
}
