package quillstone.transport.fault;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import quillstone.model.runtime.Protocol;
import quillstone.model.wire.Codec;

/**
 * A request that a node stop its own process for a while. Only a node with faults on listens for
 * it.
 */
public record Pause(int millis) {
  public static final int MAX_MILLIS = 60_000;
  public static final Protocol<Pause> PROTOCOL =
      new Protocol<>(70, Protocol.Traffic.CONTROL, Codec.of(Pause.class));

  public Pause {
    if (millis < 0 || millis > MAX_MILLIS) {
      throw new IllegalArgumentException("a pause lasts from 0 to " + MAX_MILLIS + " ms");
    }
  }

  /** Stops this process with a real signal, from a child that then wakes it. */
  public void suffer() {
    String script =
        "trap '' HUP INT TERM; kill -STOP $PPID; sleep " + millis / 1000.0 + "; kill -CONT $PPID";
    try {
      new ProcessBuilder("sh", "-c", script)
          .redirectErrorStream(true)
          .redirectOutput(Redirect.DISCARD)
          .start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
