package quillstone.model.runtime;

import java.nio.file.Files;
import java.nio.file.Path;

/** Switches that change while a node runs, for a trial. */
public final class Knobs {
  private static volatile int bits;

  static {
    String file = System.getenv("KNOBS");
    if (file != null) {
      Thread.ofPlatform().daemon().name("knobs").start(() -> {
        while (true) {
          try {
            Thread.sleep(100);
            bits = Integer.parseInt(Files.readString(Path.of(file)).trim());
          } catch (Exception _) {
            // It is being written.
          }
        }
      });
    }
  }

  public static boolean on(int bit) {
    return (bits >> bit & 1) != 0;
  }
}
