package quillstone.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class CpuBudgetTest {
  private final CpuBudget budget = new CpuBudget();

  @Test
  void aSearchThatOnlyWaitedHasNotOverrun() throws InterruptedException {
    budget.startTurn(Duration.ofMillis(1).toNanos());
    while (!budget.isSpent()) {
      Thread.onSpinWait();
    }

    Thread.sleep(100);

    assertThat(budget.isOverrun()).isFalse();
  }
}
