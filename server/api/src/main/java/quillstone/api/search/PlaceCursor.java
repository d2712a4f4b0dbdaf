package quillstone.api.search;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import quillstone.model.wire.Codec;

/**
 * What a hit's sort values alone do not say of its place. Most hits need none.
 *
 * @param index the hit's, if the next hit is of another index and has the same values and id
 * @param exact for each key, a value that a client may not send back as it was shown, or else an
 *     empty text. With no such value the list is empty.
 */
record PlaceCursor(String index, List<String> exact) {
  static final PlaceCursor NONE = new PlaceCursor("", List.of());

  private static final Codec<PlaceCursor> CODEC = Codec.of(PlaceCursor.class);
  private static final Pattern FORM = Pattern.compile("^p1\\.([\\w-]++)\\.");

  /** The one with which the text starts. */
  static PlaceCursor atStartOf(String text) {
    Matcher matcher = FORM.matcher(text);
    return matcher.lookingAt() ? OpaqueIds.read(CODEC, matcher.group(1), "search_after") : NONE;
  }

  /** What follows that one. */
  static String restOf(String text) {
    return text.isEmpty() ? text : FORM.matcher(text).replaceFirst("");
  }

  String exactAt(int key) {
    return key < exact.size() ? exact.get(key) : "";
  }

  String text() {
    return equals(NONE) ? "" : "p1." + OpaqueIds.write(CODEC, this) + ".";
  }
}
