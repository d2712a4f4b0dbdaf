package quillstone.search;

import java.util.Collections;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Work whose turns a test supplies. */
record FakeWork(
    SearchKind kind,
    boolean urgent,
    LongSupplier remaining,
    Supplier<Progress> turn,
    Runnable onGiveUp,
    @Nullable ScheduledWork part)
    implements ScheduledWork {
  FakeWork(SearchKind kind, LongSupplier remaining, Supplier<Progress> turn, Runnable onGiveUp) {
    this(kind, false, remaining, turn, onGiveUp, null);
  }

  FakeWork splittingInto(ScheduledWork each) {
    return new FakeWork(kind, urgent, remaining, turn, onGiveUp, each);
  }

  @Override
  public boolean isDivisible() {
    return part != null;
  }

  @Override
  public List<ScheduledWork> split(int parts) {
    return part == null ? List.of() : Collections.nCopies(parts, part);
  }

  @Override
  public long remainingNanos() {
    return remaining.getAsLong();
  }

  @Override
  public Progress runFor(long nanos) {
    return turn.get();
  }

  @Override
  public void giveUp() {
    onGiveUp.run();
  }

  @Override
  public void refuse() {
    throw new AssertionError("refused");
  }
}
