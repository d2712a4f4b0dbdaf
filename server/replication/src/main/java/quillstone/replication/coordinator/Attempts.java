package quillstone.replication.coordinator;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import quillstone.model.document.Action;
import quillstone.model.document.Head;
import quillstone.model.document.Version;
import quillstone.model.document.Write;

/**
 * The versions under which one write of a routed collection has been sent, and what another write's
 * version shows of their fate.
 *
 * <p>There each version builds on one other, and its {@linkplain Version#plainStamp plain stamp} is
 * that of the last write in this chain that demanded no version. So it never falls, and a chain in
 * which it is below the first attempt's has none of the attempts.
 */
final class Attempts {
  /** A version, and the head that it follows. */
  record Attempt(Version version, Head base) {}

  private final List<Attempt> all = new ArrayList<>(1);

  void add(Version version, Head base) {
    all.add(new Attempt(version, base));
  }

  /** The attempt that became this version of the write's own. */
  Attempt thatBecame(Version own) {
    return all.reversed().stream()
        .filter(each -> each.version.plainStamp().compareRounds(own.plainStamp()) == 0)
        .findFirst()
        .orElse(all.getLast());
  }

  /** Whether that version may build on the write, which must then not be made again. */
  boolean mayLeadTo(Version later) {
    Version first = all.getFirst().version;
    // One from before the collection was routed can be replaced by a number that has no such stamp.
    boolean outnumbered = !first.isByBallot() && later.external() > first.external();
    return later.isAbove(first)
        && (later.takenDown()
            || outnumbered
            || later.plainStamp().compareRounds(first.plainStamp()) >= 0);
  }

  /** Whether the write created the document of which that is a later version. */
  boolean createdThatOf(Version later) {
    return all.stream()
        .anyMatch(
            each ->
                each.version.isByBallot()
                    && each.version.stamp().compareRounds(later.birth()) == 0);
  }

  /**
   * Whether the write took effect before that head, or else can count as made just before the last
   * write that demanded no version. Neither of the two must then have been refused.
   */
  boolean countAsReplacedIn(Head later, Write write) {
    Version version = later.version();
    if (!mayLeadTo(version)) {
      return false;
    }
    return version.takenDown()
        || createdThatOf(version)
        || (fitsNumber(version, write.externalVersion())
            && (write.action() == Action.DELETE || fitsRouting(later, write)));
  }

  /** The first write of a number may be one that allows no equal before it. */
  private boolean fitsNumber(Version later, long number) {
    return number == 0
        || later.external() > number
        || (later.external() == number && all.getFirst().base.version().external() == number);
  }

  /** The head shows that write's routing only if no creation has come after it. */
  private static boolean fitsRouting(Head later, Write put) {
    Version version = later.version();
    return version.plainStamp().compareRounds(version.birth()) >= 0
        && (Objects.equals(version.routing(), put.routing())
            || (!later.live() && version.routing() == null));
  }
}
