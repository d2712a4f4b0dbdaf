package quillstone.index.search;

import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Work that cannot be divided. */
record FakeWork(Kind kind, LongSupplier remaining, Supplier<Progress> turn, Runnable onGiveUp)
    implements Work {
  @Override
  public long remainingNanos() {
    return remaining.getAsLong();
  }

  @Override
  public Progress runFor(long nanos) {
    return turn.get();
  }

  @Override
  public Work split() {
    return null;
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
