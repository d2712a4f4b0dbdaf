package quillstone.runner;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * What a test class or a check needs.
 *
 * @param cores the size of the machine that each of its jobs sees
 * @param parts the number of jobs among which a class's methods, or a module's classes, are dealt
 */
record Needs(int cores, int parts, Set<Mark> marks) {
  private static final String QUICK_COMPILER = "-XX:TieredStopAtLevel=1";

  /** A word in {@code needs.txt}. */
  enum Mark {
    /** Its JVM, its nodes and its commands do without the optimizing compiler. */
    QUICK,
    /** Its nodes warm up, and its commands are processes, as they are for users. */
    WARM,
    /** Its commands are processes, though its nodes are cold. */
    LAUNCHED,
    /** It judges a real deadline, so it runs at the end, on cores of its own. */
    ALONE
  }

  boolean warm() {
    return marks.contains(Mark.WARM);
  }

  boolean asShipped() {
    return warm() && !marks.contains(Mark.QUICK);
  }

  boolean alone() {
    return marks.contains(Mark.ALONE);
  }

  Needs inOnePart() {
    return new Needs(cores, 1, marks);
  }

  /** What a benchmark or a study needs, where the tests beside it need this. */
  Needs forMeasuring() {
    return new Needs(cores, 1, Set.of());
  }

  /** For the JVM of its tests. */
  List<String> testOptions() {
    var options = new ArrayList<String>();
    options.add("-Dquillstone.coldNodes=" + !warm());
    options.add("-Dquillstone.commandsInProcess=" + !(warm() || marks.contains(Mark.LAUNCHED)));
    if (marks.contains(Mark.QUICK)) {
      options.add(QUICK_COMPILER);
    }
    return options;
  }

  /** For the nodes and commands that it starts. */
  List<String> javaOptions() {
    // Each cluster would otherwise map in its heaps as if the machine's memory were all its own.
    var options = new ArrayList<>(List.of("-XX:-AlwaysPreTouch"));
    if (!alone()) {
      // What `cluster up` gives each of four nodes on so many cores.
      options.add("-XX:ActiveProcessorCount=" + Math.max(2, cores / 2));
    }
    if (marks.contains(Mark.QUICK)) {
      options.add(QUICK_COMPILER);
    }
    if (!asShipped()) {
      options.add("-XX:-UseTransparentHugePages"); // They would double a small node's memory.
    }
    return options;
  }
}
