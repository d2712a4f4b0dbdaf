package quillstone.search;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * The pieces of one search, which one thread runs in turn. Each then starts with the floor that
 * those before it have set, and finds their terms and postings in its processor's cache.
 */
final class JobSequence implements ScheduledWork {
  private final Queue<ScheduledWork> pieces;
  private final ScheduledWork first;

  JobSequence(List<? extends ScheduledWork> pieces) {
    this.pieces = new ArrayDeque<>(pieces);
    first = pieces.getFirst();
  }

  @Override
  public SearchKind kind() {
    return first.kind();
  }

  @Override
  public boolean urgent() {
    return first.urgent();
  }

  @Override
  public long remainingNanos() {
    return first.remainingNanos();
  }

  /** Each piece has a whole turn, as it would alone. */
  @Override
  public Progress runFor(long nanos) {
    while (true) {
      Progress progress = pieces.element().runFor(nanos);
      if (progress == Progress.UNFINISHED) {
        return progress;
      }
      pieces.remove();
      if (pieces.isEmpty()) {
        return progress;
      }
    }
  }

  @Override
  public boolean hasLongSteps() {
    return pieces.stream().anyMatch(ScheduledWork::hasLongSteps);
  }

  @Override
  public boolean isDivisible() {
    return first.isDivisible();
  }

  @Override
  public List<ScheduledWork> split(int most) {
    var parts = new ArrayList<>(pieces.element().split(most));
    if (!parts.isEmpty()) {
      pieces.remove();
      parts.addAll(pieces);
    }
    return parts;
  }

  @Override
  public void giveUp() {
    pieces.forEach(ScheduledWork::giveUp);
  }

  @Override
  public void refuse() {
    pieces.forEach(ScheduledWork::refuse);
  }
}
