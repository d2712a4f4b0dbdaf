package quillstone.checker.judge;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import quillstone.checker.history.AliasStep;
import quillstone.checker.history.AliasStep.Kind;
import quillstone.checker.history.Event;
import quillstone.checker.history.Event.Reindexed;
import quillstone.checker.history.Promise;

/**
 * Holds an alias to what one index would have answered. It ignores the operator, since no reindex
 * or swap may change an answer.
 */
final class AliasCheck {
  private static final AliasStep ABSENT_AT_FIRST = new AliasStep(Kind.DELETE, 0, 0, 0, 0, 200, "");
  private static final int WRITES_SHOWN = 6;

  private final Violations violations;
  private final Map<Kind, Long> judged = new EnumMap<>(Kind.class);
  private long changes;

  AliasCheck(Violations violations) {
    this.violations = violations;
  }

  void judge(Reindexed event) {
    for (var steps : event.steps().stream().collect(groupingBy(AliasStep::document)).values()) {
      for (AliasStep step : steps) {
        if (step.kind() == Kind.OPERATE) {
          changes += step.succeeded() ? 1 : 0;
        } else if (step.succeeded() || step.status() == 404 || step.status() == 410) {
          judge(step, writesBefore(step, steps), event.family());
        }
      }
    }
  }

  String summary() {
    return "Checked %,d steps of reindexing, and meanwhile %s.".formatted(changes, judged);
  }

  private void judge(AliasStep step, List<AliasStep> writes, String family) {
    judged.merge(step.kind(), 1L, Long::sum);
    if (!isExplained(step, writes)) {
      violations.add(
          promiseOf(step.kind()),
          () ->
              "in %s, %s follows".formatted(family, step)
                  + writes.stream()
                      .skip(Math.max(0, writes.size() - WRITES_SHOWN))
                      .map(write -> "\n    " + write)
                      .collect(joining()));
    }
  }

  /** The writes that may have taken effect by the time of the step's answer. */
  private static List<AliasStep> writesBefore(AliasStep step, List<AliasStep> steps) {
    return Stream.concat(Stream.of(ABSENT_AT_FIRST), steps.stream())
        .filter(it -> it.kind().writes() && it.mayHaveTakenEffect())
        .filter(it -> it.sentAt() < step.answeredAt())
        .toList();
  }

  private static boolean isExplained(AliasStep step, List<AliasStep> writes) {
    List<AliasStep> binding =
        writes.stream().filter(it -> it.succeeded() && it.answeredAt() < step.sentAt()).toList();
    boolean mustBeDown = binding.stream().anyMatch(it -> it.kind().takesDown());
    boolean mayBeDown = writes.stream().anyMatch(it -> it.kind().takesDown());
    long lastSentAt = binding.stream().mapToLong(AliasStep::sentAt).max().orElse(0);
    return switch (step.kind()) {
      case PUT, UPSERT -> step.succeeded() ? !mustBeDown : mayBeDown;
      case RECEIPT -> step.succeeded() ? mayBeDown : !mustBeDown;
      case GET, SEARCH, FILTERED_GET, FILTERED_SEARCH, EXPORT -> {
        boolean current =
            writes.stream()
                .filter(it -> it.status() == Event.NO_REPLY || it.answeredAt() >= lastSentAt)
                .anyMatch(it -> editionSeen(it, step.kind()) == step.edition());
        yield step.succeeded() ? current && !mustBeDown : current || mayBeDown;
      }
      case OPERATE, DELETE, DELETE_BY_QUERY, TAKEDOWN, TAKEDOWN_BY_QUERY, UPDATE_BY_QUERY -> true;
    };
  }

  private static int editionSeen(AliasStep write, Kind read) {
    return read.isFiltered() && AliasStep.isEmbargoed(write.edition()) ? 0 : write.edition();
  }

  private static Promise promiseOf(Kind kind) {
    return switch (kind) {
      case EXPORT -> Promise.EXPORTS;
      case FILTERED_GET, FILTERED_SEARCH -> Promise.FILTERED_ALIASES;
      case RECEIPT -> Promise.RECEIPTS;
      default -> Promise.SWAPS_LOSE_NOTHING;
    };
  }
}
