package quillstone.records.lineage;

import static java.util.Objects.requireNonNull;

import java.time.Instant;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import quillstone.api.document.Receipt;
import quillstone.control.state.Memberships;
import quillstone.model.document.Change;
import quillstone.model.document.Condition;
import quillstone.model.document.Version;
import quillstone.model.document.Write;
import quillstone.model.schema.CollectionEntry;

/**
 * Settles between the receipts that different members of a lineage have stored for one id.
 *
 * <p>A member's receipt is <em>bound</em> to another member if it is open, and began while the two
 * were together. It cannot then have been acknowledged without a look at that one's, and gives way
 * to it if that is earlier. An answer waits until nothing is left to give way. The rule concerns
 * two members at a time, so no later join or deletion makes an acknowledged receipt give way, and
 * coordinators that have and have not heard of one decide alike.
 *
 * <p>Clocks may differ. So a client's own receipt first gives way to one that is not bound to it in
 * turn, whatever their times.
 */
public final class RivalReceipts {
  /** A member's takedown, and its receipt without what only that member knows. */
  private record Held(CollectionEntry member, Change takedown, Instant time, byte[] receipt) {
    static Held of(CollectionEntry member, Change takedown) {
      byte[] open = LineageDocuments.reopened(takedown.key().id(), takedown.body()).body();
      return new Held(member, takedown, Receipt.parse(open).time(), open);
    }
  }

  private static final Comparator<Held> EARLIEST_FIRST =
      Comparator.comparing(Held::time).thenComparing(Held::receipt, Arrays::compare);

  private final Memberships lineage;
  private final List<Held> earliestFirst;

  private RivalReceipts(Memberships lineage, List<Held> held) {
    this.lineage = lineage;
    earliestFirst = held.stream().sorted(EARLIEST_FIRST).toList();
  }

  /** The write that gives another member this takedown, unless it has one. */
  public static Write copyOf(Change takedown) {
    return LineageDocuments.reopened(takedown.key().id(), takedown.body())
        .onCondition(new Condition.Carries());
  }

  /**
   * The write that each member needs, if any.
   *
   * @param held the id's takedown in each member, by the member's id
   */
  public static Map<CollectionEntry, Write> replacements(
      Memberships lineage, Map<Integer, Change> held) {
    List<CollectionEntry> members = lineage.members();
    if (!members.stream().allMatch(member -> held.containsKey(member.id()))
        || areAlike(List.copyOf(held.values()))) {
      return Map.of();
    }
    var rivals =
        new RivalReceipts(
            lineage,
            members.stream()
                .map(member -> Held.of(member, requireNonNull(held.get(member.id()))))
                .toList());
    Map<CollectionEntry, Write> first = rivals.givingWayTo(rivals::standingBefore);
    return first.isEmpty() ? rivals.givingWayTo(rivals::earlierThan) : first;
  }

  /** Whether the receipt of that version may yet give way to some member's. */
  static boolean mayGiveWay(Version takedown, long togetherSince) {
    // One with no ballot is of 0.6, which acknowledged it without a look at any other.
    return takedown.external() == 0 && takedown.hasBallot() && takedown.begunBy() >= togetherSince;
  }

  private Map<CollectionEntry, Write> givingWayTo(Function<Held, Stream<Held>> rivals) {
    var writes = new LinkedHashMap<CollectionEntry, Write>();
    for (Held own : earliestFirst) {
      var stands = new Condition.Stands(own.takedown.version().writeId());
      rivals
          .apply(own)
          .findFirst()
          .filter(rival -> EARLIEST_FIRST.compare(rival, own) != 0)
          .ifPresent(rival -> writes.put(own.member, copyOf(rival.takedown).onCondition(stands)));
    }
    return writes;
  }

  private Stream<Held> standingBefore(Held own) {
    return own.takedown.version().carriesReceipt()
        ? Stream.empty()
        : earliestFirst.stream().filter(other -> isBound(own, other) && !isBound(other, own));
  }

  private Stream<Held> earlierThan(Held own) {
    return earliestFirst.stream()
        .takeWhile(other -> EARLIEST_FIRST.compare(other, own) < 0)
        .filter(other -> isBound(own, other));
  }

  private boolean isBound(Held own, Held other) {
    return mayGiveWay(own.takedown.version(), lineage.togetherSince(own.member, other.member));
  }

  private static boolean areAlike(List<Change> all) {
    return all.stream().allMatch(each -> Arrays.equals(each.body(), all.getFirst().body()));
  }
}
