package quillstone.testkit;

import java.time.Duration;
import java.util.Objects;

/** The one limit of a wait that judges no time. A slow machine does not reach it. */
public final class Hang {
  /** {@code bin/test.options} sets it, so Awaitility's waits have it too unless they name one. */
  public static final Duration LIMIT =
      Duration.parse(
          Objects.requireNonNull(
              System.getProperty("awaitility.defaultTimeout"),
              "start this JVM with @bin/test.options"));

  private Hang() {}
}
