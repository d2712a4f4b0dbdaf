package quillstone.index.format;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.index.io.Section;

/** A file that is cut short raises the same signal as a page that the disk fails to read. */
class UndeliveredPageTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(strings = {"widened", "byteIndex", "charIndex", "vector"})
  void optimizedCodeThrowsAndTheProcessLives(String load) throws Exception {
    Path log = folder.resolve("log");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@" + Path.of(System.getProperty("quillstone.home"), "bin", "node.options"),
                "-Xmx128m",
                "-Xbatch",
                "-XX:-TieredCompilation",
                "-XX:-CreateCoredumpOnCrash",
                "-XX:CompileCommand=dontinline," + Program.class.getName() + "::*",
                "-cp",
                System.getProperty("java.class.path"),
                Program.class.getName(),
                load)
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    try {
      assertThat(process.waitFor(5, TimeUnit.MINUTES)).isTrue();
    } finally {
      process.destroyForcibly();
    }

    assertThat(log).content().contains("each of " + Program.FAULTS + " faults threw");
  }

  @Test
  void oneClassLoadsAllVectorsFromSegments() throws IOException {
    var loaders = new TreeSet<String>();
    try (var files = Files.walk(Path.of("target/classes"))) {
      for (Path file : files.filter(each -> each.toString().endsWith(".class")).toList()) {
        for (var entry : ClassFile.of().parse(file).constantPool()) {
          if (entry instanceof MemberRefEntry member
              && member.name().equalsString("fromMemorySegment")) {
            loaders.add(file.getFileName().toString());
          }
        }
      }
    }
    assertThat(loaders).containsExactly("MappedLoads.class");
  }

  /** Has a load compiled, and then takes its page away. */
  static final class Program {
    static final int FAULTS = 20;

    private static final int BYTES = 1 << 18;
    private static final long[] BY_BYTE = new long[1 << Byte.SIZE];
    private static final long[] BY_CHAR = new long[1 << Character.SIZE];
    private static final int[] DECODED = new int[64];

    private Program() {}

    public static void main(String[] arguments) throws IOException {
      Path file = Files.write(Path.of("mapped"), new byte[BYTES]);
      try (var channel = FileChannel.open(file, READ, WRITE)) {
        Section section =
            Section.unchecked(channel.map(FileChannel.MapMode.READ_ONLY, 0, BYTES, Arena.ofAuto()));
        for (int i = 0; i < 100_000; i++) {
          var _ = load(arguments[0], section, i);
        }
        channel.truncate(BYTES / 2);
        // Only the end of the vector is missing.
        long offset = BYTES / 2L - (arguments[0].equals("vector") ? 2 : 0);
        int thrown = 0;
        for (int i = 0; i < FAULTS; i++) {
          try {
            var _ = load(arguments[0], section, offset);
          } catch (InternalError _) {
            thrown++;
          }
        }
        System.out.println("each of " + thrown + " faults threw");
      }
    }

    private static long load(String kind, Section section, long offset) {
      return switch (kind) {
        case "widened" -> widened(section, offset);
        case "byteIndex" -> byteIndex(section, offset);
        case "charIndex" -> charIndex(section, offset);
        default -> vector(section, offset);
      };
    }

    private static long widened(Section section, long offset) {
      return section.getInt(offset);
    }

    private static long byteIndex(Section section, long offset) {
      return BY_BYTE[section.getByte(offset)];
    }

    private static long charIndex(Section section, long offset) {
      return BY_CHAR[section.getChar(offset)];
    }

    private static long vector(Section section, long offset) {
      EliasFano.addLows(section, offset * Byte.SIZE, 5, 1, 0, DECODED, 0);
      return DECODED[0];
    }
  }
}
