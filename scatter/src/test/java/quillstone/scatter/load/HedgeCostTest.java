package quillstone.scatter.load;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import quillstone.scatter.Tuning;

/** On small shards a message costs more than a search, so hedges must share their messages. */
class HedgeCostTest {
  private static final Shape SMALL_SHARDS = new Shape(15, 10, 15, 4, 300, 2, Tuning.DEFAULT);

  @Test
  void slowShardsAddLessThanHalfToTheMessages() {
    Trial clean = Trial.run(SMALL_SHARDS, Scenario.NONE, 8_000, 2, 1);
    Trial slow = Trial.run(SMALL_SHARDS, Scenario.SLOW_SHARDS, 8_000, 2, 1);

    assertThat(slow.good()).isGreaterThanOrEqualTo(Scenario.SLOW_SHARDS.mustBeGood);
    assertThat(slow.messagesPerQuery()).isLessThan(1.5 * clean.messagesPerQuery());
  }
}
