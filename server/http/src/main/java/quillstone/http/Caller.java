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
 * @param key a fingerprint that tells its key from any other of the same name, or 0 if it has none
 */
public record Caller(String name, Set<Access> granted, List<String> indices, long key) {
  /** Anyone at all, on a node that asks for no key. */
  public static final Caller ANONYMOUS = new Caller("anonymous", EnumSet.allOf(Access.class));

  public Caller {
    granted = Set.copyOf(granted);
    indices = List.copyOf(indices);
  }

  public Caller(String name, Set<Access> granted, List<String> indices) {
    this(name, granted, indices, 0);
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
