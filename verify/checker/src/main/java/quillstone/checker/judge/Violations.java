package quillstone.checker.judge;

import java.util.Collections;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import quillstone.checker.history.Promise;

/** Counts broken promises, and prints the evidence for the first few of each. */
final class Violations {
  private static final int SHOWN_OF_EACH = 5;

  private final Map<Promise, Long> counts = new EnumMap<>(Promise.class);
  private final Consumer<String> out;
  private Supplier<String> context = () -> "";

  Violations(Consumer<String> out) {
    this.out = out;
  }

  /** Describes what is being judged from now on. */
  void about(Supplier<String> context) {
    this.context = context;
  }

  void add(Promise promise, Supplier<String> evidence) {
    if (counts.merge(promise, 1L, Long::sum) <= SHOWN_OF_EACH) {
      out.accept("VIOLATION of %s: %s\n  %s".formatted(promise, evidence.get(), context.get()));
    }
  }

  Map<Promise, Long> counts() {
    return Collections.unmodifiableMap(counts);
  }
}
