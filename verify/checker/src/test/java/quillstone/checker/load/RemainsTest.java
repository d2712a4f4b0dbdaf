package quillstone.checker.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RemainsTest {
  private final Documents documents = new Documents("q");

  @TempDir Path folder;

  @Test
  void findsPlainTextAndCompressedBlocksAmongOtherBytes() throws IOException {
    try (var file = Files.newOutputStream(folder.resolve("1.segment"))) {
      file.write(sources(0, 10));
      file.write(Arrays.copyOf(Zstd.compress(sources(50, 70), 1), 30));
      file.write(Zstd.compress(sources(10, 30), 1));
      file.write(new byte[] {1, 2, 3, 4});
      file.write(Zstd.compress(sources(30, 50), 1));
    }

    assertThat(new Remains(100).search(folder, _ -> {}).stream().toArray())
        .containsExactly(IntStream.range(0, 50).toArray());
  }

  private byte[] sources(int from, int to) {
    return IntStream.range(from, to)
        .mapToObj(key -> documents.source(key, key).toString())
        .collect(joining())
        .getBytes(UTF_8);
  }
}
