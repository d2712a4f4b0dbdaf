package quillstone.replication.storage;

import static java.util.Comparator.naturalOrder;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;
import static quillstone.replication.message.Request.ExistenceClaim.LEASE_NANOS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quillstone.control.shards.Group;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.document.Head;
import quillstone.model.document.Key;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;
import quillstone.model.runtime.Loop;
import quillstone.replication.message.Occupant;
import quillstone.replication.message.Reply.Clearance;
import quillstone.replication.message.Reply.Overtaken;
import quillstone.replication.message.Request;
import quillstone.replication.message.Request.ExistenceClaim;

/**
 * The writes that are on their way to this replica and may change an id's {@link Occupant}. While
 * one is, what another write reads may not be what it replaces, so that one has to wait. After a
 * short lease it may overtake instead, and the first is told so when it arrives.
 *
 * <p>No change is ever turned away here. Nothing is durable, and the loop owns it all. Whatever is
 * forgotten leaves a floor, below which a write is told that it may have been overtaken.
 *
 * <p>Nobody claims in a routed collection, so claims have routings only during an upgrade from 0.6.
 */
public final class ExistenceClaims {
  /**
   * Enough for some 75,000 writes under way. Those that have ended go first, and then the oldest.
   */
  static final long MAX_BYTES = 32 << 20;

  /** About what an entry takes, apart from its ids and routings. */
  private static final int ENTRY_BYTES = 400;

  /**
   * An id is forgotten so long after its last write began, or up to a quarter later. An open claim
   * first waits for another write of the id or another view, so that no answer rests on a clock.
   */
  static final long KEEP_NANOS = SECONDS.toNanos(120);

  private static final int MAX_ENTRIES_PER_ID = 256;

  /** Of those that are past. Every write of the id looks through them. */
  private static final int KEPT_PER_ID = 16;

  /**
   * A new view may have a member that knows of no earlier claim. So for this long, any write may be
   * passing over one of the last view unawares, and is kept. One that comes later still is doubted.
   */
  private static final long YOUNG_VIEW_NANOS = SECONDS.toNanos(5);

  /** Longer than the writer of an overtaken write goes on asking what has become of its rival. */
  private static final long AWAIT_RIVAL_NANOS = SECONDS.toNanos(2);

  /** One write, under one stamp. */
  private static final class Entry {
    final Key key;
    final Stamp stamp;
    final Rank rank;

    /** Null for a reader, who stores again what it read, and for one that was only released. */
    final @Nullable Occupant leaves;

    long leasedUntilNanos;
    long addedNanos;

    /** What it counts for while it is in the table. */
    int bytes;

    /** What its writer was told here, if it may have passed over another. */
    @Nullable Head overtookAt;

    boolean overtakesOwnView;

    /** The greatest version that was stored since it was noted. */
    @Nullable Version storedMeanwhile;

    @Nullable Version arrived;

    /** What a reader has stored under this ballot. */
    @Nullable Version rewrote;

    /** Whether it was cleared here, and whatever has overtaken it here is still known. */
    boolean claimed;

    /** The occupant that it will say it has replaced, as far as is known here. */
    @Nullable Occupant found;

    boolean released;

    /** Whether the answer to another operation may rest on it. */
    boolean relied;

    /** It is then kept, since its writer or a reader may send it again. */
    boolean overtaken;

    /** The moment at which it was stored or released, or 0. */
    long endedAt;

    Entry(Key key, Stamp stamp, Rank rank, @Nullable Occupant leaves) {
      this.key = key;
      this.stamp = stamp;
      this.rank = rank;
      this.leaves = leaves;
    }

    /** The claim, its head and its versions each have their own texts, of two bytes a character. */
    int estimateBytes() {
      return ENTRY_BYTES + 4 * (key.id().length() + routingLength(leaves) + routingLength(found));
    }

    private static int routingLength(@Nullable Occupant occupant) {
      return occupant == null || occupant.routing() == null ? 0 : occupant.routing().length();
    }

    boolean changes() {
      return found != null && !found.equals(leaves);
    }

    boolean mayFollow(Version version) {
      if (arrived != null) {
        return arrived.isAbove(version);
      }
      return !released
          && (rank.mayComeAbove(Rank.of(version)) || stamp.compareTo(version.stamp()) > 0);
    }

    /** Were it forgotten, a rival could pass unawares, here and at a replica that never had it. */
    boolean isOpenClaim() {
      return leaves != null && endedAt == 0;
    }

    boolean isCovered() {
      return arrived != null && storedMeanwhile != null && storedMeanwhile.isAbove(arrived);
    }

    boolean isCoveredByAnother() {
      return isCovered()
          && requireNonNull(storedMeanwhile).writeId() != requireNonNull(arrived).writeId();
    }

    boolean isUnseen() {
      return claimed && !relied && isCovered();
    }

    boolean isNotBelow(Version version) {
      return stamp.equals(version.stamp()) || mayFollow(version);
    }

    /** One that is stored and yet was not read can never be passed over. */
    boolean isLeased(long nowNanos) {
      return endedAt != 0 || leasedUntilNanos - nowNanos > 0;
    }

    /**
     * Whether its rank would put it above a routed put that overtook it, and so replace or delete
     * another's document. That put waits for a write of this one's own routing to settle the
     * matter.
     */
    boolean wouldReplace(ExistenceClaim claim, Rank claimed) {
      return claim.leaves().routing() != null
          && leaves != null
          && !leaves.equals(claim.leaves())
          && rank.mayComeAbove(claimed);
    }

    boolean isPast(long seenByAll, long nowNanos) {
      return endedAt == 0 ? storedMeanwhile != null && !isLeased(nowNanos) : endedAt <= seenByAll;
    }

    boolean isUnsentBy(Stamp writers) {
      return arrived == null && stamp.unique() == writers.unique() && stamp.compareTo(writers) < 0;
    }

    /**
     * It is then as if it had read the other, and it claims no change that the other could cede.
     */
    boolean keepsWhatIsLeftBy(Entry other) {
      return found != null && found.equals(leaves) && found.equals(other.leaves);
    }

    /** Whether it would have been refused for its routing, had it read the other. */
    private boolean isKeptOutBy(Entry other) {
      return other.leaves != null
          && other.leaves.routing() != null
          && leaves != null
          && leaves.live()
          && !leaves.equals(other.leaves);
    }

    private boolean passedOver(Entry other, Version version) {
      return overtookAt != null
          && !released
          && (rewrote == null || rewrote.writeId() != version.writeId())
          && stamp.unique() != version.stamp().unique()
          && stamp.compareTo(version.stamp()) >= 0
          && (overtakesOwnView || stamp.view() > version.stamp().view())
          && version.isAbove(overtookAt.version())
          && !keepsWhatIsLeftBy(other);
    }

    /**
     * Whether it has brought back what the other read. It is then no rival of one that ranks above
     * it, but that one no longer follows a rival that made the same change.
     */
    boolean undidChangeOf(Entry other, Version version) {
      return changes()
          && other.changes()
          && Objects.equals(leaves, other.found)
          && passedOver(other, version);
    }

    boolean overtook(Entry other, Version version) {
      if (overtookAt == null || !passedOver(other, version)) {
        return false;
      }
      boolean unread = !other.claimed || other.changes() || isKeptOutBy(other);
      Rank least = rank.after(overtookAt.version());
      if (leaves == null || !Rank.of(version).isAbove(least)) {
        return unread;
      }
      // Its rank puts it last after all, so it replaces what this leaves, and not what it read.
      // A lead in the epoch alone is unsure, since this may have read that epoch elsewhere.
      return !leaves.equals(other.found) || (unread && version.external() <= least.external());
    }
  }

  /** What is known of a shard's claims beyond their entries. */
  private static final class ShardMemory {
    long view;
    long viewNanos;

    /** A write that is not above this may have been overtaken by one that has no entry. */
    Stamp floor = Version.NONE.stamp();

    /** Takes the view of a claim that is being cleared. */
    boolean isYoung(long claimed, long nowNanos) {
      if (claimed > view) {
        view = claimed;
        viewNanos = nowNanos;
      }
      boolean young = nowNanos - viewNanos < YOUNG_VIEW_NANOS;
      if (!young && floor.view() < view) {
        floor = new Stamp(view, 0, 0);
      }
      return young;
    }
  }

  /** A reading of heads that is under way, and may miss what is stored meanwhile. */
  public final class Lookup {
    private final long begunAt = moment;

    public void end() {
      lookups.remove(this);
      forgetEnded();
    }
  }

  private final Loop loop;
  private final BooleanSupplier isUpgraded;

  /** In the order of each id's last entry. */
  private final SequencedMap<Key, List<Entry>> entries = new LinkedHashMap<>();

  /** Those that have ended, and stay for a write that may yet arrive. */
  private final SequencedSet<Entry> kept = new LinkedHashSet<>();

  private final SequencedSet<Lookup> lookups = new LinkedHashSet<>();
  private final Queue<Entry> ended = new ArrayDeque<>();
  private final Map<Integer, ShardMemory> memories = new HashMap<>();

  /** Writes that came before their rivals, with the time at which each gives up being void. */
  private final Map<Entry, Long> awaitingRivals = new LinkedHashMap<>();

  private final ExistenceTurns turns = new ExistenceTurns();
  private long moment;
  private long heldBytes;
  private boolean expiring;

  /**
   * @param isUpgraded false during an upgrade from 0.6, when claims guard routings, and so never
   *     expire. Nor does a reader of that release wait for a rival
   */
  public ExistenceClaims(Loop loop, BooleanSupplier isUpgraded) {
    this.loop = loop;
    this.isUpgraded = isUpgraded;
  }

  public long heldBytes() {
    return heldBytes;
  }

  public Lookup beginLookup() {
    var lookup = new Lookup();
    lookups.add(lookup);
    return lookup;
  }

  /**
   * Judges a claim by the head that a lookup has just given, before that ends.
   *
   * @param low whether another write of the id may have had a clock as high
   */
  public Clearance judge(ExistenceClaim claim, Head own, Group group, boolean low) {
    Head head = claim.greatestWith(own);
    Version version = head.version();
    Clearance clear = low ? Clearance.LOW_CLOCK : Clearance.CLEAR;
    if (version.takenDown()) {
      return clear;
    }
    long nowNanos = loop.nanos();
    Occupant present = Occupant.of(head);
    boolean changes = !claim.leaves().equals(present);
    long epoch = claim.external() == 0 ? group.epoch() : group.versionedEpoch();
    var rank = new Rank(Math.max(epoch, version.epoch()), claim.external());
    boolean known = false;
    boolean holds = false;
    boolean leased = false;
    boolean stalled = false;
    for (Entry other : entriesOf(head.key())) {
      if (other.stamp.unique() == claim.stamp().unique()) {
        known |= other.stamp.compareTo(claim.stamp()) >= 0;
        holds |= other.claimed && !other.released;
        if (other.isUnsentBy(claim.stamp())) {
          release(other);
        }
      } else if (other.leaves != null
          && other.mayFollow(version)
          && (!other.leaves.equals(present)
              || (changes && other.rank.mayComeAbove(rank.after(version))))) {
        leased |= other.isLeased(nowNanos) || other.wouldReplace(claim, rank.after(version));
        stalled = true;
      }
    }
    if (changes && !holds) {
      if (turns.isAnothers(head.key(), claim, present, nowNanos)) {
        return Clearance.LEASED;
      }
      if (leased) {
        turns.keepFor(head.key(), claim, nowNanos);
      }
    }
    if (leased || (stalled && !claim.overtakes())) {
      return leased ? Clearance.LEASED : Clearance.STALLED;
    }
    if (claim.overtakes() ? !low && claim.finds(present).equals(present) : !low || !changes) {
      // Its writer can use this answer, and may have read the other's change here or elsewhere.
      for (Entry other : entriesOf(head.key())) {
        other.relied |=
            other.stamp.unique() != claim.stamp().unique()
                && present.equals(other.leaves)
                && other.isNotBelow(version);
      }
    }
    boolean overtakes =
        memoryOf(head.key()).isYoung(claim.stamp().view(), nowNanos) || claim.overtakes();
    boolean outranksLater =
        rank.mayComeAbove(new Rank(Math.max(group.versionedEpoch(), version.epoch()), 0));
    if (!known && (changes || overtakes || outranksLater || claim.leaves().routing() != null)) {
      var entry = new Entry(head.key(), claim.stamp(), rank, claim.leaves());
      entry.leasedUntilNanos = nowNanos + LEASE_NANOS;
      entry.overtookAt = overtakes ? head : null;
      entry.overtakesOwnView = claim.overtakes();
      entry.claimed = true;
      // A later write may have followed it here before this claim came.
      entry.relied = low;
      entry.found = claim.finds(present);
      if (entry.mayFollow(version)) {
        add(entry);
      }
    }
    return clear;
  }

  /**
   * Whether a reader may have this ballot, under which it would store a version again above any
   * write that is on its way. It overtakes those whose leases have ended.
   */
  public boolean admitsReader(Stamp ballot, Head head) {
    long nowNanos = loop.nanos();
    for (Entry other : entriesOf(head.key())) {
      if (other.changes() && other.mayFollow(head.version()) && other.isLeased(nowNanos)) {
        return false;
      }
    }
    entriesOf(head.key()).forEach(other -> other.relied |= other.isNotBelow(head.version()));
    Entry entry = entryFor(head.key(), ballot, Rank.LEAST, null);
    if (entry.overtookAt == null) {
      entry.overtookAt = head;
      entry.overtakesOwnView = true;
    }
    return true;
  }

  /** Notes that a peer's changes are entering the log, perhaps ahead of their writers' copies. */
  public void noteCopied(List<Change> changes) {
    for (Change change : changes) {
      for (Entry entry : entriesOf(change.key())) {
        if (entry.stamp.equals(change.version().stamp())) {
          arrive(entry, change.version());
        }
      }
    }
  }

  /**
   * Whether that head has come ahead of a write that overtook it. A reader then needs a ballot, and
   * so waits for the rival: once shown, the write could not be stored afresh after it.
   */
  public boolean awaitsRival(Head head) {
    if (awaitingRivals.isEmpty() || !isUpgraded.getAsBoolean()) {
      return false;
    }
    return entriesOf(head.key()).stream()
        .anyMatch(
            entry ->
                entry.stamp.equals(head.version().stamp())
                    && !entry.relied
                    && awaitingRivals.containsKey(entry));
  }

  /** Notes that an answer may rest on the write with that stamp. */
  public void noteRelied(Key key, Stamp stamp) {
    for (Entry entry : entriesOf(key)) {
      entry.relied |= entry.stamp.equals(stamp);
    }
  }

  /** Nothing was sent under this stamp, or ever will be. The claim may still be being looked up. */
  public void release(Key key, Stamp stamp) {
    Entry entry = entryFor(key, stamp, Rank.LEAST, null);
    if (entry.arrived == null) {
      release(entry);
    }
    forgetEnded();
  }

  private void release(Entry entry) {
    entry.released = true;
    end(entry);
  }

  /**
   * Notes that a coordinator's changes are entering the log.
   *
   * @return to be called once they are searchable, and gives those that were overtaken
   */
  public Supplier<List<Overtaken>> accept(List<Change> changes) {
    record Accepted(Version version, Entry entry) {}
    long leasedUntilNanos = loop.nanos() + Request.Claim.LEASE_NANOS;
    var accepted = new ArrayList<Accepted>(changes.size());
    for (Change change : changes) {
      Version version = change.version();
      if (version.isByBallot()) {
        continue;
      }
      Entry entry =
          entryFor(change.key(), version.stamp(), Rank.of(version), Occupant.of(change.head()));
      arrive(entry, version);
      entry.leasedUntilNanos = leasedUntilNanos;
      accepted.add(new Accepted(version, entry));
    }
    return () -> {
      var overtaken = new ArrayList<Overtaken>();
      for (Accepted each : accepted) {
        List<Entry> rivals = stored(each.entry, each.version);
        boolean undone = isUndone(each.entry, each.version);
        if (mayHaveForgottenRivalsOf(each.entry)) {
          overtaken.add(reportOfAnyRival(each.entry, /* presumed= */ rivals.isEmpty() && !undone));
        } else if (each.entry.isUnseen() || !rivals.isEmpty() || undone) {
          overtaken.add(report(each.entry, rivals, undone));
        }
        if (each.entry.changes()) {
          turns.changed(each.entry.key, requireNonNull(each.entry.leaves), loop.nanos());
        }
        end(each.entry);
      }
      forgetEnded();
      return overtaken;
    };
  }

  /** Whether it would name no rival, if it were to store that version now. */
  public boolean recallsNoRival(Key key, Version version) {
    Entry own =
        entriesOf(key).stream()
            .filter(entry -> entry.stamp.equals(version.stamp()))
            .findFirst()
            .orElseGet(() -> new Entry(key, version.stamp(), Rank.of(version), null));
    return !mayHaveForgottenRivalsOf(own)
        && entriesOf(key).stream().noneMatch(other -> other.overtook(own, version));
  }

  private boolean mayHaveForgottenRivalsOf(Entry own) {
    return !own.claimed && own.stamp.compareTo(memoryOf(own.key).floor) <= 0;
  }

  /** A write that has come ahead of its rival may yet be void. Any other is there to be read. */
  private void arrive(Entry own, Version version) {
    own.arrived = version;
    own.overtaken |= own.isUnseen();
    if (own.isCovered() || own.relied) {
      return;
    }
    for (Entry other : entriesOf(own.key)) {
      if (own.claimed && other.overtook(own, version)) {
        own.overtaken = true;
        awaitingRivals.putIfAbsent(own, loop.nanos() + AWAIT_RIVAL_NANOS);
        return;
      }
    }
    own.relied = true;
  }

  /**
   * Those of the shards in whose log no write may yet be void. A peer calls a version decided on
   * this word, and then shows it with no other's.
   */
  public ShardSet uncontested(ShardSet shards) {
    endWaitsForRivals();
    return shards.minus(ShardSet.of(awaitingRivals.keySet(), entry -> entry.key.shard()));
  }

  private void endWaitsForRivals() {
    long nowNanos = loop.nanos();
    awaitingRivals.forEach(
        (entry, untilNanos) -> entry.relied |= !entry.isCovered() && untilNanos - nowNanos <= 0);
    awaitingRivals.keySet().removeIf(entry -> entry.relied || entry.isCovered());
  }

  /** Gives those that overtook it. */
  private List<Entry> stored(Entry own, Version version) {
    var rivals = new ArrayList<Entry>();
    for (Entry other : entriesOf(own.key)) {
      if (other.isUnsentBy(own.stamp)) {
        release(other);
      } else if (other.storedMeanwhile == null || version.isAbove(other.storedMeanwhile)) {
        other.storedMeanwhile = version;
      }
      if (other.leaves == null
          && version.hasBallot()
          && other.stamp.compareRounds(version.stamp()) == 0) {
        other.rewrote = version;
      }
      if (other.overtook(own, version)) {
        rivals.add(other);
      }
    }
    return rivals;
  }

  private boolean isUndone(Entry own, Version version) {
    for (Entry other : entriesOf(own.key)) {
      if (other.undidChangeOf(own, version)) {
        return true;
      }
    }
    return false;
  }

  private static Overtaken report(Entry own, List<Entry> rivals, boolean undone) {
    Overtaken.Rival furthest =
        rivals.stream()
            .map(rival -> rival.arrived == null ? Overtaken.Rival.CLAIMED : Overtaken.Rival.SENT)
            .max(naturalOrder())
            .orElse(Overtaken.Rival.NONE);
    boolean displaced =
        undone || rivals.stream().anyMatch(rival -> !Objects.equals(rival.leaves, own.leaves));
    return new Overtaken(
        own.stamp, furthest, displaced, own.isUnseen(), own.isCoveredByAnother(), false);
  }

  private static Overtaken reportOfAnyRival(Entry own, boolean presumed) {
    return new Overtaken(
        own.stamp, Overtaken.Rival.SENT, true, false, own.isCoveredByAnother(), presumed);
  }

  private List<Entry> entriesOf(Key key) {
    return entries.getOrDefault(key, List.of());
  }

  private Entry entryFor(Key key, Stamp stamp, Rank rank, @Nullable Occupant leaves) {
    for (Entry entry : entriesOf(key)) {
      if (entry.stamp.equals(stamp)) {
        return entry;
      }
    }
    var entry = new Entry(key, stamp, rank, leaves);
    add(entry);
    return entry;
  }

  private void add(Entry entry) {
    List<Entry> ofId = entries.computeIfAbsent(entry.key, _ -> new ArrayList<>(1));
    ofId.add(entry);
    entry.addedNanos = loop.nanos();
    entry.bytes = entry.estimateBytes();
    heldBytes += entry.bytes;
    if (ofId.size() > 1) {
      entries.putLast(entry.key, ofId);
    }
    if (ofId.size() > MAX_ENTRIES_PER_ID) {
      drop(ofId.stream().filter(each -> !each.isOpenClaim()).findFirst().orElse(ofId.getFirst()));
    }
    while (heldBytes > MAX_BYTES) {
      drop(kept.isEmpty() ? entries.firstEntry().getValue().getFirst() : kept.getFirst());
    }
    expireLater();
  }

  private void expireLater() {
    if (!expiring && !entries.isEmpty()) {
      expiring = true;
      loop.schedule(KEEP_NANOS / 4, this::expire);
    }
  }

  private void expire() {
    while (!entries.isEmpty() && isUpgraded.getAsBoolean()) {
      List<Entry> oldest = entries.firstEntry().getValue();
      if (loop.nanos() - oldest.getLast().addedNanos < KEEP_NANOS) {
        break;
      }
      long view = memoryOf(oldest.getFirst().key).view;
      for (Entry entry : List.copyOf(oldest)) {
        if (entry.isOpenClaim() && entry.storedMeanwhile == null && entry.stamp.view() >= view) {
          entry.addedNanos = loop.nanos();
          entries.putLast(entry.key, oldest);
        } else {
          drop(entry);
        }
      }
    }
    endWaitsForRivals();
    expiring = false;
    expireLater();
  }

  /** Forgets one that could still matter, so that it and any which it overtook are doubted. */
  private void drop(Entry entry) {
    remove(entry);
    ShardMemory memory = memoryOf(entry.key);
    memory.floor = ShardPromises.higher(memory.floor, entry.stamp);
    entry.claimed &= entry.endedAt != 0;
    for (Entry other : entriesOf(entry.key)) {
      other.claimed &= entry.overtookAt == null || other.stamp.compareTo(entry.stamp) > 0;
    }
  }

  private void remove(Entry entry) {
    List<Entry> ofId = requireNonNull(entries.get(entry.key));
    ofId.remove(entry);
    if (ofId.isEmpty()) {
      entries.remove(entry.key);
    }
    if (!kept.isEmpty()) {
      kept.remove(entry);
    }
    heldBytes -= entry.bytes;
    entry.bytes = 0;
  }

  private ShardMemory memoryOf(Key key) {
    return memories.computeIfAbsent(key.shard(), _ -> new ShardMemory());
  }

  private void end(Entry entry) {
    if (entry.endedAt == 0) {
      entry.endedAt = ++moment;
      ended.add(entry);
    }
  }

  /** One that may have passed over another is kept, since that other may arrive at any time. */
  private void forgetEnded() {
    long seenByAll = lookups.isEmpty() ? moment : lookups.getFirst().begunAt;
    while (!ended.isEmpty() && ended.element().endedAt <= seenByAll) {
      Entry entry = ended.remove();
      if (entry.bytes == 0) {
        continue;
      }
      List<Entry> ofId = entriesOf(entry.key);
      if (entry.released || (entry.overtookAt == null && !entry.overtaken)) {
        remove(entry);
      } else {
        kept.add(entry);
      }
      if (ofId.size() > KEPT_PER_ID && ofId.getFirst().isPast(seenByAll, loop.nanos())) {
        drop(ofId.getFirst());
      }
    }
  }
}
