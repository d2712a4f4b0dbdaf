package quillstone.model.runtime;

/** A trial: paces that a file changes while the node runs. Ticks, HTTP rounds, writes, loops. */
public final class Knobs {
  public static volatile long[] nanos = new long[4];

  static {
    Thread.ofPlatform().daemon().name("knobs").start(() -> {
      while (true) {
        try {
          Thread.sleep(100);
          long[] read = java.util.Arrays.stream(java.nio.file.Files.readString(java.nio.file.Path.of("/tmp/knobs")).trim().split(" "))
              .mapToLong(s -> (long) (Double.parseDouble(s) * 1e6)).toArray();
          if (read.length >= 4) nanos = read;
        } catch (Exception _) {}
      }
    });
  }
}
