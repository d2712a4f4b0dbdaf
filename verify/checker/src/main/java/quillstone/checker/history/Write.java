package quillstone.checker.history;

/**
 * A put, delete or takedown.
 *
 * @param number unique in the run, from 1
 * @param external the external version, or 0 for a plain write
 */
public record Write(long number, Kind kind, int key, long external) {
  public static final int COLOURS = 3;
  public static final int MAX_WEIGHT = 4;

  /** What a write does. */
  public enum Kind {
    PUT,
    DELETE,
    TAKEDOWN
  }

  /** The colour of a put's document. An update usually changes it, and so what finds it. */
  public static int colour(long number) {
    return (int) (number % COLOURS);
  }

  /** How often a put's document repeats its words. All are equally long, so this ranks them. */
  public static int weight(long number) {
    return 1 + (int) (number / COLOURS % MAX_WEIGHT);
  }

  /** The year in which a put's document was published. */
  public static int year(long number) {
    return 2000 + (int) (number % 17);
  }
}
