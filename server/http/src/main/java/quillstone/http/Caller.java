package quillstone.http;

import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/**
 * Who sent a request.
 *
 * @param name what a takedown's receipt records
 * @param indices the names and patterns of the only indices and aliases that it may use, or none
 *     for all
 */
public record Caller(String name, Set<Access> granted, List<String> indices) {
  /** Anyone at all, on a node that asks for no key. */
  public static final Caller ANONYMOUS = new Caller("anonymous", EnumSet.allOf(Access.class));

  public Caller {
    granted = Set.copyOf(granted);
    indices = List.copyOf(indices);
  }

  public Caller(String name, Set<Access> granted) {
    this(name, granted, List.of());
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
