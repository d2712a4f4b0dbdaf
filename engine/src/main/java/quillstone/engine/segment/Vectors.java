package quillstone.engine.segment;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/** The processor's vectors, of 64 bytes at most, since a section is padded for no more. */
public final class Vectors {
  private static final VectorShape SHAPE =
      ByteVector.SPECIES_PREFERRED.length() > Long.SIZE
          ? VectorShape.S_512_BIT
          : ByteVector.SPECIES_PREFERRED.vectorShape();

  public static final VectorSpecies<Byte> BYTES = SHAPE.withLanes(byte.class);
  public static final VectorSpecies<Short> SHORTS = SHAPE.withLanes(short.class);
  public static final VectorSpecies<Integer> INTS = SHAPE.withLanes(int.class);
  public static final VectorSpecies<Double> DOUBLES = SHAPE.withLanes(double.class);

  /**
   * Whether one instruction spreads 64 bytes by a mask. The JVM does not say, and its fallback is
   * far slower than plain code.
   */
  public static final boolean EXPANDS_BYTES = BYTES.length() == Long.SIZE && has("avx512_vbmi2");

  private Vectors() {}

  private static boolean has(String feature) {
    try (Stream<String> lines = Files.lines(Path.of("/proc/cpuinfo"))) {
      return lines
          .filter(line -> line.startsWith("flags"))
          .findFirst()
          .orElse("")
          .contains(feature);
    } catch (IOException | UncheckedIOException _) {
      return false;
    }
  }
}
