package quillstone.analysis;

/**
 * Marks the definition of an analyzer that keeps empty terms, gives a word with an okina its {@link
 * OkinaForms}, and joins a word across an indented line. One without the mark is still read as
 * release 622e13dd read it. Unlike that of a {@link Revision}, the mark can be taken off again.
 */
public final class ThirdReading {
  /** No option of an analyzer has a dot in its name, so no mapping can spell this. */
  private static final String MARK = "{\"index.version.analysis\":3,";

  private ThirdReading() {}

  public static boolean isMarked(String definition) {
    return definition.startsWith(MARK);
  }

  public static String marked(String definition) {
    return MARK + unmarked(definition).substring(1);
  }

  public static String unmarked(String definition) {
    return isMarked(definition) ? "{" + definition.substring(MARK.length()) : definition;
  }
}
