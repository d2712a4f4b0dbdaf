package quillstone.model.cluster;

import java.util.Comparator;
import quillstone.model.wire.Tag;

/**
 * A reason why the cluster's health is not green, whatever the state of its replicas.
 *
 * @param description says what is wrong and what to do about it, for an operator
 */
public record HealthProblem(Severity severity, String description) {
  public static final Comparator<HealthProblem> WORST_FIRST =
      Comparator.comparing(HealthProblem::severity).reversed();

  /** The best colour that health can have meanwhile. From better to worse. */
  public enum Severity {
    /** It needs an operator's attention, but takedowns go on. */
    @Tag(0)
    YELLOW,
    /** Takedowns may fail. */
    @Tag(1)
    RED
  }

  public static HealthProblem yellow(String description) {
    return new HealthProblem(Severity.YELLOW, description);
  }

  public static HealthProblem red(String description) {
    return new HealthProblem(Severity.RED, description);
  }
}
