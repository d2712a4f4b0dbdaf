package quillstone.cli.records;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class IdSetTest {
  @Test
  void hasJustWhatWasAddedHoweverOften() throws IOException {
    var ids = new IdSet.Builder();
    IntStream.range(0, 20_000).forEach(i -> ids.add("filing-" + 2 * (i % 7_000)));

    IdSet set = ids.build();

    assertThat(IntStream.range(0, 20_000).filter(i -> set.has("filing-" + i)).toArray())
        .isEqualTo(IntStream.range(0, 7_000).map(i -> 2 * i).toArray());
    assertThat(new IdSet.Builder().build().has("filing-0")).isFalse();
  }

  @Test
  void holdsMoreThanFitsInTheHeap() throws IOException, InterruptedException {
    Process java =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx12m",
                "-cp",
                System.getProperty("java.class.path"),
                Million.class.getName())
            .redirectErrorStream(true)
            .start();

    assertThat(java.getInputStream()).hasContent("true");
    assertThat(java.waitFor()).isZero();
  }

  static final class Million {
    private Million() {}

    static void main() throws IOException {
      var ids = new IdSet.Builder();
      IntStream.range(0, 1_000_000).forEach(i -> ids.add("filing-" + i));
      System.out.print(ids.build().has("filing-7"));
    }
  }
}
