package quillstone.http;

import java.util.EnumSet;
import java.util.Locale;
import java.util.Set;

/**
 * Who sent a request.
 *
 * @param name what a takedown's receipt records
 */
public record Caller(String name, Set<Access> granted) {
  /** Anyone at all, on a node that asks for no key. */
  public static final Caller ANONYMOUS = new Caller("anonymous", EnumSet.allOf(Access.class));

  public Caller {
    granted = Set.copyOf(granted);
  }

  /** Throws a 403 unless the caller has this access. */
  public void require(Access access) {
    if (!granted.contains(access)) {
      String wanted = access.name().toLowerCase(Locale.ROOT);
      throw new ApiException(
          403, "security_exception", "[" + name + "] does not have [" + wanted + "] access");
    }
  }
}
