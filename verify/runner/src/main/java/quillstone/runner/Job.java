package quillstone.runner;

import java.nio.file.Path;
import java.util.List;

/**
 * One process to run. It finds an empty folder of its own in {@code $TMPDIR}.
 *
 * @param isTestClass whether it is a JVM that must leave its {@link Tally} there, as {@link #TALLY}
 */
record Job(String name, Cost cost, Path directory, List<String> command, boolean isTestClass) {
  static final String TALLY = "tally";
}
