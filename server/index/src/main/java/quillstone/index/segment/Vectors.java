package quillstone.index.segment;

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
  public static final VectorSpecies<Long> LONGS = SHAPE.withLanes(long.class);
  public static final VectorSpecies<Double> DOUBLES = SHAPE.withLanes(double.class);

  /**
   * Whether one instruction spreads 64 bytes by a mask. Without it the JVM takes many times as
   * long.
   */
  public static final boolean EXPAND_BYTES = BYTES.length() == Long.SIZE && hasFlag("avx512_vbmi2");

  private Vectors() {}

  /** The JVM does not tell, but Linux does. */
  private static boolean hasFlag(String flag) {
    try (Stream<String> lines = Files.lines(Path.of("/proc/cpuinfo"))) {
      return lines
          .filter(line -> line.startsWith("flags"))
          .limit(1)
          .anyMatch(line -> line.contains(flag));
    } catch (IOException | UncheckedIOException _) {
      return false;
    }
  }
}
