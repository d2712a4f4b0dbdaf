package quillstone.microbench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import java.util.regex.Pattern;

/** The processor time that each thread of a node has had, as Linux counts it. */
record ThreadTimes(Map<Path, Reading> threads) {
  /** What threads do, by the start of their names. */
  enum Duty {
    SEARCHING("index-search|late-shards"),
    MESSAGES("replica|sockets"),
    WRITES("index-|log-|disk"),
    COLLECTING("GC |G1 |VM Thread"),
    COMPILING("C[12] "),
    OTHER("");

    private final Pattern names;

    Duty(String names) {
      this.names = Pattern.compile(names);
    }

    static Duty of(String thread) {
      for (Duty duty : values()) {
        if (duty.names.matcher(thread).lookingAt()) {
          return duty;
        }
      }
      return OTHER;
    }
  }

  /** One thread's time. */
  record Reading(Duty duty, long nanos) {}

  static ThreadTimes of(long pid) throws IOException {
    var threads = new HashMap<Path, Reading>();
    try (var all = Files.newDirectoryStream(Path.of("/proc/" + pid + "/task"))) {
      for (Path thread : all) {
        try {
          String counts = Files.readString(thread.resolve("schedstat"));
          long nanos = Long.parseLong(counts.substring(0, counts.indexOf(' ')));
          threads.put(
              thread, new Reading(Duty.of(Files.readString(thread.resolve("comm"))), nanos));
        } catch (NoSuchFileException _) {
          // It has ended.
        }
      }
    }
    return new ThreadTimes(threads);
  }

  ThreadTimes since(ThreadTimes earlier) {
    var spent = new HashMap<>(threads);
    earlier.threads.forEach(
        (thread, then) ->
            spent.computeIfPresent(
                thread, (_, now) -> new Reading(now.duty, now.nanos - then.nanos)));
    return new ThreadTimes(spent);
  }

  /** Microseconds for each of so many queries. Compiling ends in time, so the sum leaves it out. */
  String describe(double queries) {
    var micros = new EnumMap<Duty, Double>(Duty.class);
    threads
        .values()
        .forEach(each -> micros.merge(each.duty, each.nanos / 1e3 / queries, Double::sum));
    double sum = 0;
    var parts = new StringJoiner(", ");
    for (var each : micros.entrySet()) {
      sum += each.getKey() == Duty.COMPILING ? 0 : each.getValue();
      parts.add(
          "%s %.1f".formatted(each.getKey().name().toLowerCase(Locale.ROOT), each.getValue()));
    }
    return "%.1f us (%s)".formatted(sum, parts);
  }
}
