package quillstone.api.search;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import quillstone.model.wire.Added;
import quillstone.model.wire.Codec;

/**
 * What a hit's sort values alone do not say of its place.
 *
 * @param index the hit's, if another index may have a hit with the same values and id
 * @param exact for each key, a value that a client may not send back as it was shown, or else an
 *     empty text. With no such value the list is empty.
 * @param id the hit's, if another hit may have the same values
 */
record PlaceCursor(String index, List<String> exact, @Added(1) String id) {
  static final PlaceCursor NONE = new PlaceCursor("", List.of(), "");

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

  /** Whether it tells its hit from others with the same values. */
  boolean breaksTies() {
    return !index.isEmpty() || !id.isEmpty();
  }

  String exactAt(int key) {
    return key < exact.size() ? exact.get(key) : "";
  }

  String text() {
    return equals(NONE) ? "" : "p1." + OpaqueIds.write(CODEC, this) + ".";
  }
}
