package quillstone.scatter.dispatch;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import quillstone.scatter.message.Level;

/** Counts the shards that an asker sends, by their reason. */
final class AskedShards {
  private final Map<Reason, Counter> counters = new EnumMap<>(Reason.class);

  AskedShards(Level level, MeterRegistry meters) {
    for (Reason reason : Reason.values()) {
      counters.put(
          reason,
          meters.counter(
              "quillstone.search.shards.asked", "by", tag(level), "reason", tag(reason)));
    }
  }

  void count(List<Attempt> attempts) {
    int firsts = 0;
    for (Attempt attempt : attempts) {
      if (attempt.isRepeat()) {
        add(attempt.reason, attempt.asked.size());
      } else {
        firsts += attempt.asked.size();
      }
    }
    add(Reason.FIRST, firsts);
  }

  private void add(Reason reason, int shards) {
    requireNonNull(counters.get(reason)).increment(shards);
  }

  static String tag(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
