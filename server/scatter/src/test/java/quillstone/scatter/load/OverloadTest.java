package quillstone.scatter.load;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Simulated time only. The goodputs are about what {@link Trial#goodput} finds. */
class OverloadTest {
  private static final long SEED = 1;

  @ParameterizedTest
  @CsvSource({
    "12, 20, false, 1180, 3",
    "12, 20, false, 1180, 10",
    "48, 50, true, 1530, 3",
    "48, 50, true, 1530, 10"
  })
  void goodputIsServedWhateverIsOffered(
      int nodes, long shardMicros, boolean relays, double goodput, double times) {
    Shape shape = Shape.of(nodes, shardMicros).withRelays(relays);
    Surge surge = Surge.of(shape, Trial.LOAD * goodput, times * goodput, 15, SEED);

    assertThat(surge.served()).isGreaterThan(0.95 * goodput);
    assertThat(surge.partial()).as("of the admitted").isLessThan(0.005);
    assertThat(surge.late()).isZero();
    assertThat(surge.refusedAfterwards()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"3, 1, false, 5900", "12, 20, false, 1180", "48, 50, true, 1530"})
  void stallsOfEveryDataNodeRefuseNothing(
      int nodes, long shardMicros, boolean relays, double goodput) {
    Shape shape = Shape.of(nodes, shardMicros).withRelays(relays);

    assertThat(Surge.ofStalls(shape, Trial.LOAD * goodput, 150, 3, SEED).refused()).isZero();
  }
}
