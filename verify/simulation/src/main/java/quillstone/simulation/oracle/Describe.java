package quillstone.simulation.oracle;

import static java.nio.charset.StandardCharsets.UTF_8;

import quillstone.model.document.Change;
import quillstone.model.document.Write;

/** Writes and changes with their bodies as text. */
public final class Describe {
  private Describe() {}

  public static String write(Write write) {
    String external = write.externalVersion() == 0 ? "" : " external " + write.externalVersion();
    String condition = write.condition() == null ? "" : " if " + write.condition();
    return write.action()
        + " "
        + write.id()
        + external
        + condition
        + (write.routing() == null ? "" : " routing " + write.routing())
        + " "
        + new String(write.body(), UTF_8);
  }

  static String change(Change change) {
    return "%s %s %s at %s"
        .formatted(
            change.action(), change.key(), new String(change.body(), UTF_8), change.version());
  }
}
