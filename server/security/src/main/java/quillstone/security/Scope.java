package quillstone.security;

import java.util.Set;
import quillstone.http.Access;

/** What an API key is for. */
public enum Scope {
  READ,
  WRITE,
  TAKEDOWN,
  ADMIN;

  Set<Access> grants() {
    return switch (this) {
      case READ -> Set.of(Access.READ);
      case WRITE -> Set.of(Access.READ, Access.WRITE);
      case TAKEDOWN -> Set.of(Access.READ, Access.TAKEDOWN);
      case ADMIN -> Set.of(Access.values());
    };
  }
}
