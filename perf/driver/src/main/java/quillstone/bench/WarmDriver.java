package quillstone.bench;

import java.io.OutputStream;
import java.io.PrintStream;
import picocli.CommandLine;

/**
 * Runs one {@code bench} command after another in one JVM, so that the later ones find the driver
 * compiled. Each line of the input has a command's words, with tabs between them, and is answered
 * with its exit code. {@code perf/scripts/first-searches} uses it.
 */
public final class WarmDriver {
  private WarmDriver() {}

  public static void main(String[] args) {
    PrintStream codes = System.out;
    System.setOut(new PrintStream(OutputStream.nullOutputStream()));
    for (String line = IO.readln(); line != null; line = IO.readln()) {
      codes.println(new CommandLine(new BenchCommand()).execute(line.split("\t", -1)));
    }
    System.exit(0);
  }
}
