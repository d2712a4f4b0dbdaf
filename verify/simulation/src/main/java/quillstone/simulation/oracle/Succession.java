package quillstone.simulation.oracle;

import static quillstone.simulation.oracle.Promise.A_WRITE_TAKES_EFFECT_ONCE;
import static quillstone.simulation.oracle.Promise.CONDITIONS_HOLD;
import static quillstone.simulation.oracle.Promise.REFUSALS_ARE_TRUE;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.document.Condition;
import quillstone.model.document.Head;
import quillstone.model.document.Version;
import quillstone.model.document.Write;

/**
 * Holds one id's conditional writes to their conditions. The versions that clients were shown have
 * taken effect, in their order. Any other may have, or may have lost to a rival.
 */
final class Succession {
  private final NavigableMap<Version, Change> versions;
  private final SortedSet<Version> shown = new TreeSet<>();

  /** When a 409 first said that each was no longer true. */
  private final Map<Condition, Long> outdatedAt = new HashMap<>();

  /** Takes a live view of every version that has existed. */
  Succession(NavigableMap<Version, Change> versions) {
    this.versions = versions;
  }

  static boolean mayFollow(Write write, Head head) {
    if (head.live() && isAnothers(head.version(), write)) {
      return false;
    }
    long held = head.version().external();
    return switch (write.condition()) {
      case Condition.Follows _, Condition.Copies _, Condition.Carries _ ->
          throw new IllegalArgumentException("no client can ask for it");
      case Condition.Stands(long writeId) -> head.version().writeId() == writeId;
      case null -> write.externalVersion() == 0 || write.externalVersion() > held;
      case Condition.NotNewer() -> write.externalVersion() >= held;
      case Condition.Absent() -> !head.live();
      case Condition.Unchanged(long seqNo, _) -> head.live() && head.version().seqNo() == seqNo;
    };
  }

  private static boolean isAnothers(Version document, Write write) {
    if (write.routing() == null) {
      return write.action() == Action.PUT && document.routing() != null;
    }
    return document.routing() == null
        ? document.unrouted()
        : !document.routing().equals(write.routing());
  }

  void shown(Head head, long began) {
    if (outdatedAt.getOrDefault(Condition.Unchanged.since(head.version()), began) < began) {
      throw REFUSALS_ARE_TRUE.broken(head + " is shown after a 409 said that it was replaced");
    }
    shown.add(head.version());
  }

  /** The least version of the same write that a client was shown, if any. */
  @Nullable Version firstShown(Version version) {
    return shown.stream().filter(v -> v.writeId() == version.writeId()).findFirst().orElse(null);
  }

  void refused(Attempt attempt) {
    if (attempt.write.condition() instanceof Condition.Unchanged condition) {
      outdatedAt.putIfAbsent(condition, attempt.ended());
    }
  }

  void check(List<Attempt> attempts) {
    var ended = new HashSet<Long>();
    Version previous = Version.NONE;
    for (Version version : shown) {
      if (version.writeId() != previous.writeId()) {
        ended.add(previous.writeId());
        if (ended.contains(version.writeId())) {
          throw A_WRITE_TAKES_EFFECT_ONCE.broken(version + " came back after " + previous);
        }
        for (Attempt attempt : attempts) {
          if (attempt.version != null && attempt.version.writeId() == version.writeId()) {
            // Of a run that became one version, the first write is the one that followed another.
            Write write =
                attempts.stream()
                    .filter(it -> it.isMergedInto(attempt))
                    .findFirst()
                    .orElse(attempt)
                    .write;
            if (write.isExclusive() || write.routing() != null || version.isByBallot()) {
              checkStep(previous, write, version);
            }
          }
        }
      }
      previous = version;
    }
  }

  /**
   * The write must have followed the last version that was shown, or an unshown one since. A
   * backup's copy yields to any.
   */
  private void checkStep(Version previous, Write write, Version version) {
    if (versions.subMap(previous, version).values().stream()
        .noneMatch(base -> base.version().isRestored() || mayFollow(write, base.head()))) {
      throw CONDITIONS_HOLD.broken(
          Describe.write(write) + " took effect at " + version + ", after " + previous);
    }
  }
}
