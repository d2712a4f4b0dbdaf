package quillstone.runner;

import java.nio.file.Path;
import java.util.List;

/**
 * One process to run. It finds an empty folder of its own in {@code $TMPDIR}.
 *
 * @param cost what it is expected to take
 * @param javaOptions for the nodes and commands that it starts
 * @param isTestClass whether it is a JVM that must leave its {@link Tally} there, as {@link #TALLY}
 */
record Job(
    String name,
    Needs needs,
    Cost cost,
    Path directory,
    List<String> command,
    List<String> javaOptions,
    boolean isTestClass) {
  static final String TALLY = "tally";

  /** A test JVM's property, which lists the methods that other jobs run. */
  static final String LEFT_OUT = "quillstone.leftOut";
}
