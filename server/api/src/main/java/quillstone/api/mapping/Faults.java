package quillstone.api.mapping;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Supplier;
import quillstone.analysis.InvalidValueException;
import quillstone.api.input.Options;
import quillstone.http.ApiException;

/** Gathers all that is wrong with a mapping, so that its author need not try once for each. */
final class Faults {
  private static final int MAX_NAMED = 100;

  private final Set<String> found = new LinkedHashSet<>();
  private int more;

  void add(String fault) {
    if (found.size() < MAX_NAMED) {
      found.add(fault);
    } else if (!found.contains(fault)) {
      more++;
    }
  }

  /** What the step gives or, if it refuses its input, something to go on with. */
  <T> T orElse(T standIn, Supplier<T> step) {
    try {
      return step.get();
    } catch (ApiException | InvalidValueException e) {
      add(String.valueOf(e.getMessage()));
      return standIn;
    }
  }

  void check(Runnable step) {
    var _ =
        orElse(
            false,
            () -> {
              step.run();
              return true;
            });
  }

  /** The object under the key, which is empty if that is absent or no object. */
  Options object(Options parent, String key) {
    return orElse(Options.empty(key), () -> parent.object(key));
  }

  /** Takes an option only with a value that asks for what is done anyway. */
  void requireOneOf(Options options, String key, String... allowed) {
    var _ = orElse("", () -> options.choice(key, allowed));
  }

  /** Notes every key that has not been asked for. */
  void finish(Options options) {
    options
        .otherKeys()
        .forEach(key -> add("[" + options.name() + "] does not support [" + key + "]"));
  }

  void throwIfAny() {
    if (!found.isEmpty()) {
      String named = String.join("; ", found);
      throw new IllegalArgumentException(more > 0 ? named + "; and " + more + " more" : named);
    }
  }
}
