package quillstone.security;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.http.Caller;

/**
 * Follows a file of API keys, so that a key is added or revoked without a restart. A file that has
 * changed and stays unreadable may have revoked any key, so none is accepted until it is read
 * again.
 */
final class WatchedKeys {
  private static final Logger log = LoggerFactory.getLogger(WatchedKeys.class);
  private static final int PERIOD_SECONDS = 2;

  /** A copy that is under way leaves the file missing or partial for a moment. */
  private static final int FAILURES_BORNE = 4;

  private final ScheduledExecutorService reader =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("api-keys").daemon().factory());
  private final Path file;
  private volatile @Nullable Map<String, Caller> callers;
  private volatile List<Long> revoked = List.of();
  private Map<String, Object> lastRead = Map.of();
  private int failures;

  WatchedKeys(Path file) throws IOException {
    this.file = file;
    read();
  }

  /** Reads the file again and again, and passes on the revocations in it each time. */
  void follow(Consumer<List<Long>> onRevoked) {
    var _ =
        reader.scheduleWithFixedDelay(
            () -> {
              reread();
              onRevoked.accept(revoked);
            },
            PERIOD_SECONDS,
            PERIOD_SECONDS,
            TimeUnit.SECONDS);
  }

  void stopFollowing() {
    reader.shutdown();
  }

  /** By the hash of their keys. Null while the file cannot be read. */
  @Nullable Map<String, Caller> callers() {
    return callers;
  }

  /** The fingerprints of the keys that the file revokes. */
  List<Long> revoked() {
    return revoked;
  }

  private void read() throws IOException {
    Map<String, Object> stamp = stamp(file);
    ApiKeys keys = ApiKeys.read(file);
    revoked = keys.revoked().stream().map(ApiKeys::fingerprint).toList();
    callers = keys.callers();
    lastRead = stamp;
  }

  private void reread() {
    try {
      read();
      failures = 0;
    } catch (IOException | RuntimeException e) {
      if (isUnchanged() || ++failures <= FAILURES_BORNE) {
        log.warn("Keeping the API keys last read: {}", e.toString());
      } else if (failures == FAILURES_BORNE + 1) {
        callers = null;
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
