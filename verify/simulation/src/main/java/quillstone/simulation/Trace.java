package quillstone.simulation;

import java.util.regex.Pattern;

/** Shortens the text of records, so that a message fits a line. */
public final class Trace {
  private static final Pattern STAMP =
      Pattern.compile("Stamp\\[view=(\\d+), clock=(\\d+), unique=-?\\d*?(\\d{1,3})]");
  private static final Pattern VERSION =
      Pattern.compile(
          "Version\\[takenDown=(\\w+), epoch=(\\d+), external=(\\d+), stamp=([^,]+), origin=([^,]+)[^]]*]");
  private static final Pattern POSITION =
      Pattern.compile("LogPosition\\[boot=(\\d+), offset=(\\d+)]");
  private static final Pattern KEY = Pattern.compile("Key\\[shard=\\d+, id=(\\w+)]");
  private static final Pattern LONG_NUMBER = Pattern.compile("-?\\d{12,}(\\d{4})");
  private static final Pattern NOISE =
      Pattern.compile(
          "(, )?\\w+=(null|\\[]|\\[[BIJ]@\\p{XDigit}+)|\\b(key|version|request|reply)=");

  private Trace() {}

  public static String shorten(String line) {
    String text = STAMP.matcher(line).replaceAll("v$1.c$2.$3");
    text =
        VERSION
            .matcher(text)
            .replaceAll(
                version ->
                    (version.group(1).equals("true") ? "takedown." : "")
                        + (version.group(2).equals("0") ? "" : "o$2.")
                        + (version.group(3).equals("0") ? "" : "e$3.")
                        + "$4"
                        + (version.group(5).equals("null") ? "" : "+$5"));
    text = POSITION.matcher(text).replaceAll("$1:$2");
    text = KEY.matcher(text).replaceAll("$1");
    text = LONG_NUMBER.matcher(text).replaceAll("#$1");
    return NOISE.matcher(text).replaceAll("");
  }
}
