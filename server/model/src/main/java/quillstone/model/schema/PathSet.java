package quillstone.model.schema;

import java.util.Collection;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Tells which objects some dotted paths lie in. A set of those objects' own paths would grow with
 * the square of a name's length. Immutable.
 */
public final class PathSet {
  private final NavigableSet<String> dotted = new TreeSet<>();

  public PathSet(Collection<String> paths) {
    paths.stream().filter(path -> path.indexOf('.') >= 0).forEach(dotted::add);
  }

  /** One of the paths that lie in the object, at any depth. */
  public @Nullable String anyIn(String object) {
    if (dotted.isEmpty()) {
      return null;
    }
    String prefix = object + ".";
    String next = dotted.ceiling(prefix);
    return next != null && next.startsWith(prefix) ? next : null;
  }

  /** Whether the path lies in the object, at any depth. */
  static boolean isIn(String path, String object) {
    return path.length() > object.length()
        && path.charAt(object.length()) == '.'
        && path.startsWith(object);
  }
}
