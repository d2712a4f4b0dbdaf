package quillstone.cli.text;

/** Keeps stored text from driving the terminal that shows it. */
public final class Terminal {
  private Terminal() {}

  /** The text on one line, with a space for each control character. */
  public static String safe(String text) {
    return text.replaceAll("\\p{Cc}", " ");
  }
}
