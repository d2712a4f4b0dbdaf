package quillstone.runner;

import static org.junit.platform.engine.discovery.DiscoverySelectors.selectClass;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.junit.platform.engine.FilterResult;
import org.junit.platform.engine.TestDescriptor;
import org.junit.platform.engine.support.descriptor.MethodSource;
import org.junit.platform.launcher.PostDiscoveryFilter;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;
import org.junit.platform.launcher.listeners.TestExecutionSummary;

/**
 * The JVM of one job. It runs a part of a test class, or several classes in turn, and leaves the
 * {@link Tally}.
 */
final class TestClassMain {
  private static final int LINES_OF_A_TRACE = 15;

  private TestClassMain() {}

  /** Takes the classes, patterns for their methods, the part from 0, and the number of parts. */
  static void main(String[] arguments) throws IOException {
    var failures = new StringWriter();
    Tally tally = Tally.NONE;
    for (String name : arguments[0].split(",", -1)) {
      var part =
          new Part(arguments[1], Integer.parseInt(arguments[2]), Integer.parseInt(arguments[3]));
      tally = tally.plus(run(name, part, new PrintWriter(failures)));
    }
    System.out.print(failures); // The runner shows the end of the log.
    Files.writeString(Path.of(System.getProperty("java.io.tmpdir"), Job.TALLY), tally.toString());
    System.exit(0); // A test may have left threads running.
  }

  private static Tally run(String name, Part part, PrintWriter failures) {
    var listener = new SummaryGeneratingListener();
    LauncherFactory.create()
        .execute(
            LauncherDiscoveryRequestBuilder.request()
                .selectors(selectClass(name))
                .filters(part)
                .build(),
            listener,
            new ProgressPrinter());
    listener.getSummary().printFailuresTo(failures, LINES_OF_A_TRACE);
    part.unmatched.forEach(
        pattern -> failures.printf("No test of %s matches %s.%n", name, pattern));
    return tallyOf(listener.getSummary()).plus(new Tally(0, part.unmatched.size(), 0));
  }

  private static Tally tallyOf(TestExecutionSummary summary) {
    return new Tally(
        summary.getTestsSucceededCount(),
        summary.getTotalFailureCount(),
        summary.getTestsSkippedCount()
            + summary.getTestsAbortedCount()
            + summary.getContainersAbortedCount());
  }

  /** Deals out the matching methods in JUnit's order, which is the same in every JVM. */
  private static final class Part implements PostDiscoveryFilter {
    private final List<String> patterns;
    private final Set<String> unmatched;
    private final List<String> leftOut = List.of(System.getProperty(Job.LEFT_OUT, "").split(","));
    private final int number;
    private final int count;
    private final Map<MethodSource, Integer> turns = new HashMap<>();

    Part(String methods, int number, int count) {
      patterns = List.of(methods.split(","));
      unmatched = new TreeSet<>(patterns);
      this.number = number;
      this.count = count;
    }

    @Override
    public FilterResult apply(TestDescriptor test) {
      if (!(test.getSource().orElse(null) instanceof MethodSource method)) {
        return FilterResult.included("it is no method");
      }
      String name = method.getMethodName();
      List<String> matching =
          patterns.stream()
              .filter(pattern -> name.matches("\\Q" + pattern.replace("*", "\\E.*\\Q") + "\\E"))
              .toList();
      if (matching.isEmpty() || leftOut.contains(name)) {
        return FilterResult.excluded("it was not asked for");
      }
      matching.forEach(unmatched::remove);
      turns.putIfAbsent(method, turns.size());
      return FilterResult.includedIf(turns.getOrDefault(method, 0) % count == number);
    }
  }
}
