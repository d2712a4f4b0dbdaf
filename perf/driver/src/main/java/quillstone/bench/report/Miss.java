package quillstone.bench.report;

import java.util.List;

/**
 * Why one request missed. A cause labels a miss, and excuses none.
 *
 * @param cause its kind, then a colon and what is known of it
 * @param nodes those that were lacking, each with its state, as in "n3 silent"
 */
public record Miss(String cause, List<String> nodes) {
  /** What ends a cause that says no more than the outcome does. */
  public static final String UNKNOWN = "cause unknown";

  public Miss(String cause) {
    this(cause, List.of());
  }
}
