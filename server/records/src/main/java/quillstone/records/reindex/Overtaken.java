package quillstone.records.reindex;

import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import quillstone.control.state.CollectionCommand;
import quillstone.control.state.NameGate;

/** Begins a change again if another has come between its checks and its command. */
final class Overtaken {
  private static final int MAX_TRIES = 5;

  private Overtaken() {}

  static <T> T retrying(Supplier<T> change) {
    for (int tries = 1; ; tries++) {
      try {
        return change.get();
      } catch (CompletionException | IllegalArgumentException e) {
        Throwable cause = e.getCause() == null ? e : e.getCause();
        if (NameGate.TOO_EARLY.equals(cause.getMessage())) {
          throw CatchUp.unavailable(NameGate.TOO_EARLY);
        }
        if (tries == MAX_TRIES || !CollectionCommand.OVERTAKEN.equals(cause.getMessage())) {
          throw e;
        }
      }
    }
  }
}
