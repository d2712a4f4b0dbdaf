package quillstone.model.schema;

/** Patterns of field names, where * is any text. */
public final class Glob {
  private Glob() {}

  public static boolean matches(String pattern, String name) {
    int star = pattern.indexOf('*');
    if (star < 0) {
      return pattern.equals(name);
    }
    if (!name.regionMatches(0, pattern, 0, star)) {
      return false;
    }
    // The earliest place for each piece between two stars leaves the most room for the rest.
    int at = star;
    for (int next; (next = pattern.indexOf('*', star + 1)) >= 0; star = next) {
      int found = name.indexOf(pattern.substring(star + 1, next), at);
      if (found < 0) {
        return false;
      }
      at = found + next - star - 1;
    }
    String tail = pattern.substring(star + 1);
    return name.length() - at >= tail.length() && name.endsWith(tail);
  }
}
