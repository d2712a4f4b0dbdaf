package quillstone.security;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.http.server.Authenticator;
import quillstone.http.server.Caller;

/** Follows a file of API keys, so that a key is added or revoked without a restart. */
final class WatchedKeys implements Authenticator {
  private static final Logger log = LoggerFactory.getLogger(WatchedKeys.class);
  private static final int PERIOD_SECONDS = 2;

  private final Path file;
  private volatile Authenticator current;

  private WatchedKeys(Path file) throws IOException {
    this.file = file;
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

  private void reread() {
    try {
      current = ApiKeys.read(file).authenticator();
    } catch (IOException | RuntimeException e) {
      log.warn("Keeping the API keys last read: {}", e.toString());
    }
  }
}
