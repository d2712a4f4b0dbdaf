package quillstone.transport.net;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SendBudgetTest {
  private static final long TOTAL_BYTES = 64 << 20;
  private static final long MESSAGE_BYTES = 256 << 10;

  private final SendBudget budget = new SendBudget(Lane.BULK, TOTAL_BYTES);

  @Test
  void aThousandSilentPeersHoldNoMoreThanTheTotal() {
    for (int peer = 0; peer < 1_000; peer++) {
      fillQueueOfSilentPeer();
    }
    assertThat(budget.queuedBytes()).isBetween(TOTAL_BYTES, TOTAL_BYTES + MESSAGE_BYTES);
  }

  @Test
  void aDozenSilentPeersLeaveRoomForOneThatReads() {
    for (int peer = 0; peer < 12; peer++) {
      fillQueueOfSilentPeer();
    }
    assertThat(budget.admits(3 * MESSAGE_BYTES)).isTrue();
  }

  private void fillQueueOfSilentPeer() {
    for (long queued = 0; budget.admits(queued); queued += MESSAGE_BYTES) {
      budget.add(MESSAGE_BYTES);
    }
  }
}
