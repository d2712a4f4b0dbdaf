package quillstone.security;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.http.ApiException;
import quillstone.http.Authenticator;
import quillstone.http.Caller;

/**
 * Follows a file of API keys, so that a key is added or revoked without a restart. A file that has
 * changed and stays unreadable may have revoked any key, so none is accepted until it is read
 * again.
 */
final class WatchedKeys implements Authenticator {
  private static final Logger log = LoggerFactory.getLogger(WatchedKeys.class);
  private static final int PERIOD_SECONDS = 2;

  /** A copy that is under way leaves the file missing or partial for a moment. */
  private static final int FAILURES_BORNE = 4;

  /** Not a 401, so that a client tries another coordinator. */
  private static final Authenticator UNREADABLE =
      _ -> {
        throw new ApiException(
            503, "node_not_ready_exception", "this node cannot read its API keys: see its log");
      };

  private final Path file;
  private volatile Authenticator current;
  private Map<String, Object> lastRead;
  private int failures;

  private WatchedKeys(Path file) throws IOException {
    this.file = file;
    this.lastRead = stamp(file);
    this.current = ApiKeys.read(file).authenticator();
  }

  static Authenticator start(Path file) throws IOException {
    var keys = new WatchedKeys(file);
    var _ =
        Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("api-keys").daemon().factory())
            .scheduleWithFixedDelay(keys::reread, PERIOD_SECONDS, PERIOD_SECONDS, TimeUnit.SECONDS);
    return keys;
  }

  @Override
  public @Nullable Caller identify(@Nullable String authorization) {
    return current.identify(authorization);
  }

  @Override
  public Optional<String> obstacle() {
    return current.equals(UNREADABLE)
        ? Optional.of("it cannot read its API keys, and accepts none: see its log")
        : Optional.empty();
  }

  private void reread() {
    try {
      Map<String, Object> stamp = stamp(file);
      current = ApiKeys.read(file).authenticator();
      lastRead = stamp;
      failures = 0;
    } catch (IOException | RuntimeException e) {
      if (isUnchanged() || ++failures <= FAILURES_BORNE) {
        log.warn("Keeping the API keys last read: {}", e.toString());
      } else if (failures == FAILURES_BORNE + 1) {
        current = UNREADABLE;
        log.error("Accepting no API key until the list can be read: {}", e.toString());
      }
    }
  }

  /** Then the fault is the machine's, such as a lack of file descriptors, and the keys hold. */
  private boolean isUnchanged() {
    try {
      return stamp(file).equals(lastRead);
    } catch (IOException _) {
      return false;
    }
  }

  private static Map<String, Object> stamp(Path file) throws IOException {
    return Files.readAttributes(file, "fileKey,lastModifiedTime,size");
  }
}
