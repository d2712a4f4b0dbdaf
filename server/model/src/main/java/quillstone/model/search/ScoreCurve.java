package quillstone.model.search;

import org.apache.lucene.util.StringHelper;
import quillstone.model.wire.Added;
import quillstone.model.wire.Tag;

/**
 * A function of a document's date or number, or of its id. It uses {@link StrictMath}, so that all
 * replicas give the same bits.
 */
public sealed interface ScoreCurve {
  String field();

  /** Its value at a number, or at a date's millisecond. */
  double at(double number);

  /** Its value for a document that lacks the field. */
  double ifMissing();

  /**
   * A function of the document's least number times a factor.
   *
   * @param missing stands for the number of a document that has none, or is NaN
   */
  @Tag(1)
  record Factor(
      String field,
      float factor,
      Modifier modifier,
      double missing,
      @Added(1) boolean zeroIfUnscored)
      implements ScoreCurve {
    public Factor(String field, float factor, Modifier modifier, double missing) {
      this(field, factor, modifier, missing, false);
    }

    /** The same, which gives 0 to a document that would fail the search for want of a score. */
    Factor forgiving() {
      return new Factor(field, factor, modifier, missing, true);
    }

    @Override
    public double at(double number) {
      return Math.min(modified(number * factor), Float.MAX_VALUE);
    }

    private double modified(double x) {
      return switch (modifier) {
        case NONE -> x;
        case LOG -> StrictMath.log10(x);
        case LOG1P -> StrictMath.log10(x + 1);
        case LOG2P -> StrictMath.log10(x + 2);
        case LN -> StrictMath.log(x);
        case LN1P -> StrictMath.log1p(x);
        case LN2P -> StrictMath.log1p(x + 1);
        case SQUARE -> x * x;
        case SQRT -> Math.sqrt(x);
        case RECIPROCAL -> 1 / x;
      };
    }

    @Override
    public double ifMissing() {
      return at(missing);
    }
  }

  /**
   * It is 1 within the offset of the origin, and falls to {@code decay} a scale further away. Of a
   * document's numbers, the nearest counts.
   */
  @Tag(2)
  record Decay(String field, Shape shape, double origin, double offset, double scale, double decay)
      implements ScoreCurve {
    @Override
    public double at(double number) {
      double scales = Math.max(0, Math.abs(number - origin) - offset) / scale;
      return switch (shape) {
        case GAUSS -> StrictMath.exp(StrictMath.log(decay) * scales * scales);
        case EXP -> StrictMath.exp(StrictMath.log(decay) * scales);
        case LINEAR -> Math.max(0, 1 - (1 - decay) * scales);
      };
    }

    @Override
    public double ifMissing() {
      return 1;
    }
  }

  /** A number from 0 up to 1 that follows from the seed and the id, so that replicas agree. */
  @Tag(3)
  record Shuffle(int seed) implements ScoreCurve {
    @Override
    public String field() {
      return SortKey.ID;
    }

    public double of(byte[] id) {
      return (StringHelper.murmurhash3_x86_32(id, 0, id.length, seed) >>> 8) / (double) (1 << 24);
    }

    /** Its bound. */
    @Override
    public double at(double number) {
      return 1;
    }

    @Override
    public double ifMissing() {
      return 1;
    }
  }

  enum Modifier {
    @Tag(0)
    NONE,
    @Tag(1)
    LOG,
    @Tag(2)
    LOG1P,
    @Tag(3)
    LOG2P,
    @Tag(4)
    LN,
    @Tag(5)
    LN1P,
    @Tag(6)
    LN2P,
    @Tag(7)
    SQUARE,
    @Tag(8)
    SQRT,
    @Tag(9)
    RECIPROCAL
  }

  enum Shape {
    @Tag(0)
    GAUSS,
    @Tag(1)
    EXP,
    @Tag(2)
    LINEAR
  }
}
