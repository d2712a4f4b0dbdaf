package quillstone.bench.report;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The result of one command.
 *
 * @param drivers which of the setting's drivers it covers, counted from 1
 * @param loadSeconds how long the corpus took to load, or 0 if this command did not load it all
 * @param diskBytes all nodes' stored state, or 0 if not known
 */
public record Report(
    int version,
    Kind kind,
    Setting setting,
    List<Integer> drivers,
    double loadSeconds,
    long diskBytes,
    List<Step> steps,
    Findings findings) {
  public static final int VERSION = 1;

  private static final ObjectMapper JSON =
      new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  /** The question that the report answers. */
  public enum Kind {
    LOAD,
    FIXED_RATE,
    GOODPUT,
    FAULTS,
    PROFILE,
    AUDIT
  }

  public static Report read(Path file) throws IOException {
    JsonNode tree = JSON.readTree(file.toFile());
    if (tree.path("version").asInt() != VERSION) {
      throw new IOException(file + " is not a report of version " + VERSION);
    }
    return JSON.treeToValue(tree, Report.class);
  }

  public void write(Path file) throws IOException {
    JSON.writeValue(file.toFile(), this);
  }

  /** Whether a wrong answer voids the run. */
  @JsonProperty(access = JsonProperty.Access.READ_ONLY)
  public boolean voided() {
    return findings.violations().keySet().stream().anyMatch(setting.engine()::isFaultedBy);
  }

  /** The highest rate held, in queries a second. A void run has none. */
  @JsonProperty(access = JsonProperty.Access.READ_ONLY)
  public double goodput() {
    return voided() ? 0 : best().map(Step::offeredRate).orElse(0.0);
  }

  Optional<Step> best() {
    return steps.stream().filter(Step::met).max(Comparator.comparingDouble(Step::offeredRate));
  }

  /** This report together with another driver's report of the same run. */
  public Report plus(Report other) {
    if (kind != other.kind || !setting.equals(other.setting)) {
      throw new IllegalArgumentException("the reports differ: " + setting + ", " + other.setting);
    }
    if (!Collections.disjoint(drivers, other.drivers)) {
      throw new IllegalArgumentException("two reports are from driver " + other.drivers);
    }
    return new Report(
        version,
        kind,
        setting,
        Stream.concat(drivers.stream(), other.drivers.stream()).sorted().toList(),
        Math.max(loadSeconds, other.loadSeconds),
        Math.max(diskBytes, other.diskBytes),
        Merging.byPlace(steps, other.steps, Step::plus),
        findings.plus(other.findings));
  }
}
