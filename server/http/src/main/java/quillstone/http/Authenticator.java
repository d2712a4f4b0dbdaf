package quillstone.http;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Tells who sent a request, before its body is read. Runs on an event loop. */
public interface Authenticator {
  Authenticator NONE = _ -> Caller.ANONYMOUS;

  /**
   * Returns the caller, or null if the request is to get a 401.
   *
   * @param authorization the request's Authorization header
   */
  @Nullable Caller identify(@Nullable String authorization);

  /** Whether the key of a caller that was let in has since been revoked. Any thread may call it. */
  default boolean isRevoked(Caller caller) {
    return false;
  }

  /** Why no caller at all is let in just now, if that is so. Any thread may call it. */
  default Optional<String> obstacle() {
    return Optional.empty();
  }
}
