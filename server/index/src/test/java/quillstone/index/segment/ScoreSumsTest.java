package quillstone.index.segment;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.index.io.Section;

/** Each way of adding gives what adding one posting at a time does, or a little more. */
class ScoreSumsTest {
  private static final int FROM = 65_536 + 640;
  private static final int DOCS = 4096;
  private static final int[] CURVE =
      IntStream.range(0, 256).map(i -> i * ScoreSums.CURVE_PARTS / 256).toArray();

  @ParameterizedTest(name = "one document in {0}")
  @ValueSource(ints = {1, 3, 20, 200})
  void everyLayoutAddsItsImpactsAndStopsAtTheMaximum(int spacing) {
    var random = new SplittableRandom(spacing);
    var holders = new DocWindow(FROM, FROM + DOCS);
    int[] docs =
        IntStream.range(FROM, FROM + DOCS).filter(_ -> random.nextInt(spacing) == 0).toArray();
    int[] impacts = random.ints(docs.length, 70, 180).toArray();
    MemorySegment memory = MemorySegment.ofArray(new byte[9 * DOCS]);
    for (int i = 0; i < docs.length; i++) {
      holders.add(docs[i]);
      memory.set(Section.CHAR, 2L * i, (char) docs[i]);
      memory.set(ValueLayout.JAVA_BYTE, 2L * DOCS + i, (byte) impacts[i]);
      memory.set(Section.INT, 4L * (DOCS + i), ListPostings.entryOf(docs[i], impacts[i]));
    }
    MemorySegment.copy(holders.bits(), 0, memory, Section.LONG, 8L * DOCS, holders.words());

    check(docs, impacts, 0, sums -> sums.addList(memory, 65_536, 0, 2L * DOCS, docs.length));
    check(docs, impacts, 0, sums -> sums.addEntries(memory, 4L * DOCS, docs.length));
    check(docs, impacts, 7, sums -> sums.addBitmap(0, memory, 8L * DOCS, 2L * DOCS, docs.length));
    Arrays.fill(impacts, 130);
    check(docs, impacts, 0, sums -> sums.addUnits(holders, 130));
  }

  private static void check(int[] docs, int[] units, int excess, Consumer<ScoreSums> adding) {
    var window = new DocWindow(FROM, FROM + DOCS);
    window.addRange(FROM, FROM + DOCS);
    var sums = ScoreSums.over(window);
    sums.weigh(256, CURVE);
    for (int times = 1; times <= 4; times++) {
      adding.accept(sums);
      for (int i = 0; i < docs.length; i++) {
        assertThat(sums.get(docs[i]))
            .isBetween(Math.min(ScoreSums.MAX, times * units[i]), times * (units[i] + excess));
      }
    }
    assertThat(sums.retainFrom(1, window)).isEqualTo(docs.length);
    assertThat(sums.retainFrom(1000, window)).isEqualTo(docs.length);
  }
}
