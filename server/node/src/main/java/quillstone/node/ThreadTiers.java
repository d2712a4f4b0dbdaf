package quillstone.node;

import java.util.List;
import java.util.regex.Pattern;

/**
 * Which threads come first: clients' writes, loops and sockets, then searches, and last those that
 * compute for long stretches. On a busy node of few cores a deadline would otherwise wait behind a
 * load and merges. Erasure has a deadline too, so the threads that it waits for rise with its
 * haste.
 */
final class ThreadTiers {
  /** The lowest that the sample systemd unit allows. */
  static final int LEAST_NICENESS = -8;

  /** Threads whose names begin so, and their niceness with no haste and with the most. */
  private record Tier(Pattern names, int calm, int hurried) {
    Tier(String names, int calm, int hurried) {
      this(Pattern.compile(names), calm, hurried);
    }

    Tier(String names, int niceness) {
      this(names, niceness, niceness);
    }
  }

  /** Five steps are a factor of three in share. */
  private static final List<Tier> TIERS =
      List.of(
          // The whole node waits for a collection, while compilers and other programs go on.
          new Tier("GC Thread|VM Thread", LEAST_NICENESS),
          // What waits for the quick compiler is interpreted, at twenty times the cost.
          new Tier("C1 Compiler", -5),
          // A burst of writes fills the machine, and one thread at a time indexes them all.
          new Tier("index-(put|takedown)", LEAST_NICENESS),
          new Tier("log-write|index-read|writes-|replica-", -5),
          // On a level with the searches, these would hold overload's queue in the sockets, where
          // no window counts it and finished answers wait behind it.
          new Tier("clients-|searches-|relay-|sockets-|control-|raft-|consensus", -5),
          new Tier("index-(erase|list|inspect|open)", 0, -5),
          new Tier("http-bulk", 5),
          // The log is trimmed only once all of it has been applied.
          new Tier("index-(apply|table)", 5, 0),
          // Those that do not work for an erasure may hold the files that it has to remove.
          new Tier("index-(commit|cache|remove|flush|merge|scrub|export)", 10, -5));

  private ThreadTiers() {}

  /**
   * What to add to the process's niceness for a thread.
   *
   * @param name its first 15 characters, which are all that Linux keeps
   * @param haste see {@link quillstone.records.erasure.Eraser#haste}
   */
  static int nicenessOf(String name, double haste) {
    return TIERS.stream()
        .filter(tier -> tier.names.matcher(name).lookingAt())
        .mapToInt(tier -> (int) Math.round(tier.calm + haste * (tier.hurried - tier.calm)))
        .findFirst()
        .orElse(0);
  }
}
