package quillstone.scatter.load;

import static quillstone.testkit.world.Delay.MILLIS;

import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import quillstone.testkit.world.Delay;

/**
 * Prints what the yardstick misses without controllers, for each range of proof times in {@code
 * -Dproofs}. With {@code -DoutageMillis} they are away for only that long in each second. It also
 * reads {@code -Drate}, {@code -Dfault}, {@code -Dseconds} and {@code -Dseeds}.
 */
class WithoutControllersStudy {
  @Test
  void printMisses() {
    int rate = Integer.getInteger("rate", 25_000);
    int seconds = Integer.getInteger("seconds", 2);
    PeakFault fault = PeakFault.valueOf(System.getProperty("fault", "NONE"));
    System.out.println("| proofs, ms " + Yardstick.HEADER);
    for (String range : System.getProperty("proofs", "8-25,15-45,30-70").split(",", -1)) {
      String[] ends = range.split("-", -1);
      var proof = Delay.between(Long.parseLong(ends[0]) * MILLIS, Long.parseLong(ends[1]) * MILLIS);
      Long outageMillis = Long.getLong("outageMillis");
      Consumer<ModelCluster> outage =
          outageMillis == null
              ? WithoutControllersTest.away(proof)
              : WithoutControllersTest.awayEachSecond(proof, outageMillis * MILLIS);
      LongStream.rangeClosed(1, Integer.getInteger("seeds", 4))
          .parallel()
          .mapToObj(seed -> Yardstick.run(rate, fault, outage, seconds, seed).row())
          .forEachOrdered(row -> System.out.println("| " + range + " " + row));
    }
  }
}
