package quillstone.engine.search;

import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Work whose turns a test supplies. */
record FakeWork(
    SearchKind kind,
    boolean urgent,
    LongSupplier remaining,
    Supplier<Progress> turn,
    Runnable onGiveUp)
    implements ScheduledWork {
  FakeWork(SearchKind kind, LongSupplier remaining, Supplier<Progress> turn, Runnable onGiveUp) {
    this(kind, false, remaining, turn, onGiveUp);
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
