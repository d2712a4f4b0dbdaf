package quillstone.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Semaphore;
import quillstone.system.harness.Program;

/** Runs a command in the test's JVM. A new JVM would spend 2 s of CPU on loading classes. */
public final class InProcessCommand {
  /** These need the JVM that the launcher gives them. */
  private static final Set<String> ONLY_LAUNCHED = Set.of("node", "bench", "demo");

  /** Commands take turns by locks on files, which tell only processes apart. */
  private static final Semaphore TURN = new Semaphore(1);

  /** Threads that a command starts print where it does. */
  private static final InheritableThreadLocal<ByteArrayOutputStream> PRINTED =
      new InheritableThreadLocal<>();

  static {
    Locale.setDefault(Locale.ROOT);
    System.setProperty("quillstone.launcher", Program.LAUNCHER.toString());
    System.setProperty("quillstone.lib", Program.LIBRARIES.toString());
    System.setOut(divert(System.out));
    System.setErr(divert(System.err));
  }

  private InProcessCommand() {}

  /** Gives nothing if the command must be a process of its own. */
  public static Optional<Program.Result> tryToRun(List<String> arguments) {
    if (arguments.isEmpty() || ONLY_LAUNCHED.contains(arguments.getFirst()) || !TURN.tryAcquire()) {
      return Optional.empty();
    }
    var printed = new ByteArrayOutputStream();
    PRINTED.set(printed);
    try {
      int exitCode = Quillstone.commandLineFor(arguments).execute(arguments.toArray(String[]::new));
      return Optional.of(new Program.Result(exitCode, printed.toString(UTF_8)));
    } finally {
      PRINTED.remove();
      TURN.release();
    }
  }

  private static PrintStream divert(PrintStream usual) {
    var diverted =
        new OutputStream() {
          @Override
          public void write(int one) throws IOException {
            write(new byte[] {(byte) one}, 0, 1);
          }

          @Override
          public void write(byte[] bytes, int offset, int length) throws IOException {
            OutputStream printed = PRINTED.get();
            (printed == null ? usual : printed).write(bytes, offset, length);
          }
        };
    return new PrintStream(diverted, true, UTF_8);
  }
}
