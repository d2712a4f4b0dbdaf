package quillstone.checker.judge;

import static quillstone.checker.history.Promise.TAKEDOWNS_HOLD_IN_THEIR_LINEAGE;
import static quillstone.checker.history.Promise.TAKEDOWNS_STAY_IN_THEIR_LINEAGE;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import quillstone.checker.history.Event.IndicesChanged;
import quillstone.checker.history.LineageStep;
import quillstone.checker.history.LineageStep.Kind;
import quillstone.checker.history.LineageStep.Name;

/**
 * Holds takedowns to their lineages. It goes by names and by what the operator was told, and never
 * by the lineages that the cluster reports.
 */
final class LineageCheck {
  private final Violations violations;
  private List<LineageStep> steps = List.of();
  private long changes;
  private long bound;
  private long spared;

  LineageCheck(Violations violations) {
    this.violations = violations;
  }

  void judge(IndicesChanged event) {
    steps = event.steps();
    for (LineageStep step : steps) {
      if (step.document() == 0) {
        changes += step.succeeded() ? 1 : 0;
        if (step.kind() == Kind.JOIN && !mayTakeDownADocument(step)) {
          violations.add(
              TAKEDOWNS_STAY_IN_THEIR_LINEAGE,
              () ->
                  "in %s, no takedown explains the refusal before %s"
                      .formatted(event.family(), step));
        }
      } else if (step.kind() != Kind.TAKEDOWN
          && (step.succeeded() || step.status() == 404 || step.status() == 410)) {
        judge(step, event.family());
      }
    }
  }

  String summary() {
    return "Checked %,d changes of indices, with %,d answers after a takedown in their lineage and %,d after one only in another."
        .formatted(changes, bound, spared);
  }

  private void judge(LineageStep step, String family) {
    Optional<LineageStep> binding =
        acknowledgedBefore(step, Kind.TAKEDOWN, step.document())
            .filter(other -> areRelated(other, step, kind -> acknowledgedBefore(step, kind, 0)))
            .findFirst();
    if (binding.isPresent()) {
      bound++;
      if (step.succeeded()) {
        violations.add(
            TAKEDOWNS_HOLD_IN_THEIR_LINEAGE,
            () -> "in %s, %s follows %s".formatted(family, step, binding.orElseThrow()));
      }
    } else if (possiblyBefore(step, Kind.TAKEDOWN, step.document())
        .noneMatch(other -> areRelated(other, step, kind -> possiblyBefore(step, kind, 0)))) {
      spared += acknowledgedBefore(step, Kind.TAKEDOWN, step.document()).limit(1).count();
      if (step.status() == 410 || (step.status() == 404 && mustExist(step))) {
        violations.add(
            TAKEDOWNS_STAY_IN_THEIR_LINEAGE,
            () -> "in %s, no takedown of its lineage explains %s".formatted(family, step));
      }
    }
  }

  /** The operator joins by hand only once the alias's own join has been refused for this. */
  private boolean mayTakeDownADocument(LineageStep join) {
    return all(Kind.CHANGE_ALIAS, 0)
        .filter(move -> move.status() == 400 && move.answeredAt() < join.sentAt())
        .anyMatch(this::isExplainedByATakedown);
  }

  private boolean isExplainedByATakedown(LineageStep refusal) {
    return steps.stream()
        .filter(step -> step.kind() == Kind.TAKEDOWN && step.name() != Name.STRANGER)
        .filter(down -> down.mayHaveTakenEffect() && down.sentAt() < refusal.answeredAt())
        .anyMatch(
            down ->
                possiblyBefore(refusal, Kind.PUT, down.document())
                    .anyMatch(
                        put ->
                            put.name() != Name.STRANGER
                                && (put.name() == Name.SECOND) != (down.name() == Name.SECOND)));
  }

  /** Whether the id was put under this name, and nothing may have removed or moved that since. */
  private boolean mustExist(LineageStep read) {
    return acknowledgedBefore(read, Kind.PUT, read.document())
        .filter(put -> put.name() == read.name())
        .anyMatch(
            put ->
                Stream.of(Kind.DELETE_INDEX, Kind.CHANGE_ALIAS)
                    .flatMap(kind -> possiblyBefore(read, kind, 0))
                    .filter(change -> change.name() == read.name())
                    // A coordinator that is cut off searches by the aliases that it last heard of.
                    .allMatch(
                        change ->
                            change.kind() == Kind.DELETE_INDEX
                                && change.succeeded()
                                && change.answeredAt() < put.sentAt()));
  }

  private static boolean areRelated(
      LineageStep one, LineageStep other, Function<Kind, Stream<LineageStep>> changes) {
    Name first = one.name() == Name.MOVING ? Name.FIRST : one.name();
    Name second = other.name() == Name.MOVING ? Name.FIRST : other.name();
    return first == second
        || (first != Name.STRANGER
            && second != Name.STRANGER
            && Stream.of(Kind.CHANGE_ALIAS, Kind.JOIN)
                .flatMap(changes)
                .anyMatch(change -> change.name() == Name.MOVING));
  }

  private Stream<LineageStep> acknowledgedBefore(LineageStep step, Kind kind, int document) {
    return all(kind, document).filter(it -> it.succeeded() && it.answeredAt() < step.sentAt());
  }

  private Stream<LineageStep> possiblyBefore(LineageStep step, Kind kind, int document) {
    return all(kind, document)
        .filter(it -> it.mayHaveTakenEffect() && it.sentAt() < step.answeredAt());
  }

  private Stream<LineageStep> all(Kind kind, int document) {
    return steps.stream().filter(it -> it.kind() == kind && it.document() == document);
  }
}
