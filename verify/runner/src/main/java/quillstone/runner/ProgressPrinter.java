package quillstone.runner;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;

/** Logs each test's start and end, so that a log shows what is slow, skipped or hanging. */
final class ProgressPrinter implements TestExecutionListener {
  private final Map<TestIdentifier, Long> startNanos = new ConcurrentHashMap<>();

  @Override
  public void executionStarted(TestIdentifier test) {
    startNanos.put(test, System.nanoTime());
    System.out.println("STARTED " + test.getLegacyReportingName());
  }

  @Override
  public void executionSkipped(TestIdentifier test, String reason) {
    System.out.println("SKIPPED " + test.getLegacyReportingName() + ": " + reason);
  }

  @Override
  public void executionFinished(TestIdentifier test, TestExecutionResult result) {
    long now = System.nanoTime();
    System.out.printf(
        "%s %s in %.1f s%s%n",
        result.getStatus(),
        test.getLegacyReportingName(),
        (now - startNanos.getOrDefault(test, now)) / 1e9,
        result.getThrowable().map(cause -> ": " + cause).orElse(""));
  }
}
