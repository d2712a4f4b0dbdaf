package quillstone.runner;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * What a test class or a check needs.
 *
 * @param cores the size of the machine that each of its jobs sees
 * @param parts the number of jobs among which a class's test methods are dealt
 */
record Needs(int cores, int parts, Set<Mark> marks) {
  /** A word in {@code needs.txt}. */
  enum Mark {
    /** Its JVM, its nodes and its commands do without the optimizing compiler. */
    QUICK,
    /** Its nodes warm up, as they do for users. */
    WARM,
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

  List<String> compilerOptions() {
    return marks.contains(Mark.QUICK) ? List.of("-XX:TieredStopAtLevel=1") : List.of();
  }

  /** For the nodes and commands that it starts. */
  List<String> javaOptions() {
    // Each cluster would otherwise map in its heaps as if the machine's memory were all its own.
    var options = new ArrayList<>(List.of("-XX:-AlwaysPreTouch"));
    if (!alone()) {
      // What `cluster up` gives each of four nodes on so many cores.
      options.add("-XX:ActiveProcessorCount=" + Math.max(2, cores / 2));
    }
    options.addAll(compilerOptions());
    if (!asShipped()) {
      options.add("-XX:-UseTransparentHugePages"); // They would double a small node's memory.
    }
    return options;
  }
}
