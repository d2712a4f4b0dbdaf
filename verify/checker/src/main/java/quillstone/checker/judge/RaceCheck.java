package quillstone.checker.judge;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quillstone.checker.history.Event;
import quillstone.checker.history.RaceStep;
import quillstone.checker.history.RaceStep.Fields;
import quillstone.checker.history.RaceStep.Kind;

/**
 * Looks for an order of a race's steps that agrees with real time, and in which a single copy of
 * the document would have given every answer. A write with no sure outcome may come anywhere after
 * it was sent, or nowhere. But one that got 500 cannot follow a write that was sent after that,
 * unless it has a higher external version.
 */
final class RaceCheck {
  private record State(@Nullable Fields document, long external) {}

  private record Position(long doneSteps, State state) {}

  private final List<RaceStep> steps;
  private final Set<Position> tried = new HashSet<>();

  private RaceCheck(List<RaceStep> all) {
    steps = all.stream().filter(step -> isSure(step) || mayHaveWritten(step)).toList();
    if (steps.size() > Long.SIZE) {
      throw new IllegalArgumentException("A race has " + steps.size() + " steps.");
    }
  }

  static boolean isLinearizable(List<RaceStep> steps) {
    return new RaceCheck(steps).canFinish(0, new State(null, 0));
  }

  private boolean canFinish(long done, State state) {
    long firstAnswerAt = Long.MAX_VALUE;
    for (int i = 0; i < steps.size(); i++) {
      if ((done >> i & 1) == 0 && isSure(steps.get(i))) {
        firstAnswerAt = Math.min(firstAnswerAt, steps.get(i).answeredAt());
      }
    }
    if (firstAnswerAt == Long.MAX_VALUE) {
      return true;
    }
    if (!tried.add(new Position(done, state))) {
      return false;
    }
    for (int i = 0; i < steps.size(); i++) {
      if ((done >> i & 1) == 0 && steps.get(i).sentAt() < firstAnswerAt) {
        State next = after(steps.get(i), state);
        if (next != null && canFinish(done | 1L << i | shutOutBy(steps.get(i), next), next)) {
          return true;
        }
      }
    }
    return false;
  }

  /** The steps that can no longer take effect, now that this one has led to that state. */
  private long shutOutBy(RaceStep step, State next) {
    long shutOut = 0;
    for (int i = 0; step.kind() != Kind.GET && !isRefused(step) && i < steps.size(); i++) {
      RaceStep other = steps.get(i);
      boolean outranks = other.kind().isVersioned() && other.argument() > next.external;
      if (other.status() == 500 && other.answeredAt() < step.sentAt() && !outranks) {
        shutOut |= 1L << i;
      }
    }
    return shutOut;
  }

  private static boolean isRefused(RaceStep step) {
    return step.status() == 409 || (step.status() == 404 && step.kind().isUpdate());
  }

  /** What the step leaves, or null if it cannot have had its answer in this state. */
  private static @Nullable State after(RaceStep step, State state) {
    State next = applied(step, state);
    if (isRefused(step)) {
      return next == null ? state : null;
    }
    boolean shows = step.kind() == Kind.GET || step.shown() != null;
    return next == null || (shows && !Objects.equals(step.shown(), next.document)) ? null : next;
  }

  /** What the manual says that the step does, or null if it must be refused. */
  private static @Nullable State applied(RaceStep step, State state) {
    int own = step.number();
    Fields old = state.document;
    var whole = new Fields(own, own, own);
    var put = new State(whole, state.external);
    var deleted = new State(null, state.external);
    boolean unchanged = old != null && old.writer() == step.argument();
    return switch (step.kind()) {
      case GET -> state;
      case NOOP -> old == null ? null : state;
      case PUT -> put;
      case DELETE -> deleted;
      case CREATE -> old == null ? put : null;
      case PUT_IF_UNCHANGED -> unchanged ? put : null;
      case DELETE_IF_UNCHANGED -> unchanged ? deleted : null;
      case UPDATE_LEFT ->
          old == null ? null : new State(new Fields(own, own, old.right()), state.external);
      case UPSERT_RIGHT ->
          new State(new Fields(own, old == null ? 0 : old.left(), own), state.external);
      case PUT_EXTERNAL ->
          step.argument() > state.external ? new State(whole, step.argument()) : null;
      case PUT_EXTERNAL_GTE ->
          step.argument() >= state.external ? new State(whole, step.argument()) : null;
    };
  }

  /** An update's 409 says only that it lost races until its time ran out. */
  private static boolean isSure(RaceStep step) {
    return switch (step.status()) {
      case 200, 201, 404 -> true;
      case 409 -> !step.kind().isUpdate();
      default -> false;
    };
  }

  private static boolean mayHaveWritten(RaceStep step) {
    return step.kind() != Kind.GET && (step.status() == 500 || step.status() == Event.NO_REPLY);
  }
}
