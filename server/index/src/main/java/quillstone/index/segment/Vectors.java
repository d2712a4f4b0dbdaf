package quillstone.index.segment;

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

  private Vectors() {}
}
