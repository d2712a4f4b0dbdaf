package quillstone.simulation.oracle;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static quillstone.simulation.oracle.Promise.ACKNOWLEDGED_WRITES_SURVIVE;
import static quillstone.simulation.oracle.Promise.A_WRITE_TAKES_EFFECT_ONCE;
import static quillstone.simulation.oracle.Promise.LINEARIZABLE_GET;
import static quillstone.simulation.oracle.Promise.REFUSALS_ARE_TRUE;
import static quillstone.simulation.oracle.Promise.REFUSED_WRITES_NEVER_TAKE_EFFECT;
import static quillstone.simulation.oracle.Promise.WRITES_KEEP_THEIR_ORDER;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.document.Head;
import quillstone.model.document.Key;
import quillstone.model.document.Outcome;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;
import quillstone.model.document.Write;

/** Every write of one id, and every version of it that has existed anywhere. */
final class History {
  /** The least takedown. No promise orders one takedown against another. */
  private static final Version TAKEN_DOWN = new Version(true, 0, new Stamp(0, 0, 0));

  private final Key key;
  private final boolean countsExistence;
  private final List<Attempt> attempts = new ArrayList<>();
  private final NavigableMap<Version, Change> versions = new TreeMap<>();
  private final Succession succession = new Succession(versions);
  private Version floor = Version.NONE;
  private long overriddenAt;
  private boolean awaitingCopies;

  History(Key key, boolean countsExistence) {
    this.countsExistence = countsExistence;
    this.key = key;
    versions.put(Version.NONE, Change.absent(key));
  }

  Key key() {
    return key;
  }

  Version floor() {
    return floor;
  }

  /** What a reader may see now, if it began when the floor was as given. */
  Collection<Change> visibleFrom(Version floorAtStart) {
    return versions.tailMap(floorAtStart, true).values();
  }

  List<Change> searchableFrom(Version floorAtStart, long began) {
    return visibleFrom(floorAtStart).stream().filter(it -> !undoesLaterWrite(it, began)).toList();
  }

  List<byte[]> texts() {
    return attempts.stream()
        .map(a -> a.write)
        .filter(w -> w.action() == Action.PUT)
        .map(Write::body)
        .toList();
  }

  Attempt begin(Write write, long moment, int placeInRequest) {
    attempts.add(new Attempt(write, moment, placeInRequest, floor));
    attempts.getLast().ranWhileAwaitingCopies = awaitingCopies;
    attempts.getLast().routed =
        write.routing() != null || attempts.stream().anyMatch(it -> it.routed && it.acknowledged());
    return attempts.getLast();
  }

  void overridden(long moment) {
    overriddenAt = moment;
    floor = Version.NONE;
    attempts.forEach(attempt -> attempt.overridden(moment));
  }

  boolean wasOverriddenAfter(long moment) {
    return overriddenAt > moment;
  }

  void setAwaitingCopies(boolean awaiting) {
    awaitingCopies = awaiting;
    if (awaiting) {
      attempts.stream()
          .filter(a -> a.outcome == null)
          .forEach(a -> a.ranWhileAwaitingCopies = true);
    }
  }

  /** Checks a write that has just been answered. */
  void judge(Attempt attempt) {
    switch (requireNonNull(attempt.outcome)) {
      case Outcome.Written written when attempt.write.isKeeping() ->
          stood(attempt, new Change(key, written.head().version(), attempt.write.body()));
      case Outcome.Found(Change read) when attempt.write.isChecking() ->
          stood(attempt, versions.getOrDefault(read.version(), read));
      case Outcome.Written written -> acknowledged(attempt, written);
      case Outcome.Refused refused -> refused(attempt, refused.reason());
      case Outcome.Unknown _ -> {}
      case Outcome.Found _ -> throw new AssertionError("a write was answered as a GET: " + attempt);
    }
  }

  void found(Change change, Version floorAtStart, long began) {
    saw(change);
    if (floorAtStart.isAbove(change.version())) {
      throw LINEARIZABLE_GET.broken(
          "GET gave " + Describe.change(change) + ", which is below " + floorAtStart);
    }
    raiseFloor(change.version(), began);
    succession.shown(change.head(), began);
    if (undoesLaterWrite(change, began)) {
      throw LINEARIZABLE_GET.broken("GET gave " + Describe.change(change) + " after " + attempts);
    }
    List<Attempt> authors = authorsOf(change);
    if (change.action() == Action.DELETE
        && authors.size() == 1
        && !change.version().equals(Version.NONE)) {
      settleVersion(authors.getFirst(), change.version());
    }
    checkAuthors();
    checkSuccession();
    if (isCounted() && !ExistenceCount.by(began, attempts).allows(change.head().live())) {
      throw Promise.EXISTENCE_CHANGES_ONCE.broken(
          "GET gave " + Describe.change(change) + " after " + attempts);
    }
  }

  /** A write may be acknowledged and then lose to a takedown, or to an override. */
  private boolean isCounted() {
    return countsExistence && overriddenAt == 0 && !versions.lastKey().takenDown();
  }

  /** The floor cannot tell, since an old write gets a higher version when it is stored again. */
  private boolean undoesLaterWrite(Change change, long began) {
    for (Attempt other : attempts) {
      if (other.outcome instanceof Outcome.Written written
          && other.ended() <= began
          && isEarlierYetAbove(change, other, written.head().version())) {
        return true;
      }
    }
    return false;
  }

  private boolean isEarlierYetAbove(Change change, Attempt other, Version ofOther) {
    if (ofOther.takenDown()
        || (other.write.isKeeping() && isSameWrite(change.version(), ofOther))
        || !change.version().isAbove(ofOther)) {
      return false;
    }
    List<Attempt> authors = authorsOf(change);
    return !authors.isEmpty()
        && authors.stream().allMatch(a -> a.mustStayBelow(change.version(), other, ofOther));
  }

  void sent(Change change) {
    for (Attempt attempt : attempts) {
      attempt.sent |= change.action() == Action.PUT && attempt.mayHaveMade(change);
    }
  }

  void saw(Change change) {
    if (note(change)) {
      checkAuthors();
    }
  }

  /** Returns whether the change is news. */
  private boolean note(Change change) {
    Change known = versions.putIfAbsent(change.version(), change);
    if (known == null) {
      for (Attempt attempt : attempts) {
        if (change.action() == Action.PUT && attempt.mayHaveMade(change)) {
          settleVersion(attempt, change.version());
        }
      }
    } else if (!Arrays.equals(known.body(), change.body())) {
      throw A_WRITE_TAKES_EFFECT_ONCE.broken(
          Describe.change(change) + " has the version of " + Describe.change(known));
    }
    return known == null;
  }

  /** It makes no write of its own. {@link #undoesLaterWrite} holds a noop to a write's promise. */
  private void stood(Attempt attempt, Change change) {
    if (!Succession.mayFollow(attempt.write, change.head())) {
      throw Promise.CONDITIONS_HOLD.broken(attempt + " found " + Describe.change(change));
    }
    found(change, attempt.floorAtStart, attempt.started);
  }

  private void acknowledged(Attempt attempt, Outcome.Written written) {
    Write write = attempt.write;
    Version version = written.head().version();
    Version before = attempt.floorAtStart;
    List<Change> bases = searchableFrom(before, attempt.started);
    boolean conflicts =
        bases.stream()
            .noneMatch(
                seen -> Succession.mayFollow(write, seen.head()) || winsTie(write, seen.version()));
    if (write.action() != Action.TAKEDOWN && (conflicts || !version.isAbove(before))) {
      throw WRITES_KEEP_THEIR_ORDER.broken(attempt + " began after " + before + " was safe");
    }
    if (write.action() == Action.TAKEDOWN && !Arrays.equals(written.receipt(), write.body())) {
      // It repeats another, which must have made this version. Its own receipt may never appear.
      settleVersion(attempt, version);
      saw(new Change(key, version, written.receipt()));
      if (!version.takenDown()) {
        throw A_WRITE_TAKES_EFFECT_ONCE.broken(attempt + " repeats no takedown");
      }
    } else if (before.takenDown() && write.externalVersion() == 0) {
      throw WRITES_KEEP_THEIR_ORDER.broken(
          attempt + " replaced the receipt of an earlier takedown");
    } else if (attempts.stream().noneMatch(attempt::isMergedInto)) {
      settleVersion(attempt, version);
      note(new Change(key, version, write.body()));
    }
    if (attempts.stream().noneMatch(earlier -> earlier.isMergedInto(attempt))
        && bases.stream().noneMatch(seen -> seen.head().live() == written.wasLive())
        && !(written.wasLive() && hasUnseenRival(attempt))
        && !written.inDoubt()) {
      throw LINEARIZABLE_GET.broken(attempt + " is wrong about what it replaced: " + before);
    }
    if (written.inDoubt()) {
      checkDoubt(attempt, written);
    }
    raiseFloor(version, attempt.started);
    if (!written.overwritten()) {
      attempt.version = version;
      succession.shown(written.head(), attempt.started);
    } else if (attempts.stream().noneMatch(attempt::isMergedInto)) {
      raiseFloor(leastThatMayReplace(attempt, written.head()), attempt.started);
    }
    checkSuccession();
    ExistenceCount count = ExistenceCount.by(attempt.ended(), attempts);
    if (isCounted() && !count.allows(true) && !count.allows(false)) {
      throw Promise.EXISTENCE_CHANGES_ONCE.broken(count + " after " + attempts);
    }
  }

  /** Only a rival excuses doubt, and a write in doubt must claim no change. */
  private void checkDoubt(Attempt attempt, Outcome.Written written) {
    boolean rivalled =
        attempts.stream()
            .filter(it -> it.started != attempt.started)
            .anyMatch(it -> !it.acknowledged() || it.ended() > attempt.started);
    if (!rivalled || written.wasLive() != (attempt.write.action() == Action.PUT)) {
      throw LINEARIZABLE_GET.broken(attempt + " is in doubt with no rival, or claims a change");
    }
  }

  /** A backup's copy replaces a client's write of the same number, unless that was external_gte. */
  private static boolean winsTie(Write write, Version held) {
    return write.restored()
        && write.externalVersion() > 0
        && write.externalVersion() == held.external()
        && held.hasBallot()
        && held.plainStamp().view() == 0;
  }

  /**
   * Whether a put that has been sent, though it be in no store, may count as made just before this
   * one. It can no longer be refused, so whatever its client is told, it may have taken effect.
   */
  private boolean hasUnseenRival(Attempt attempt) {
    return attempt.write.action() == Action.PUT
        && attempts.stream()
            .anyMatch(
                rival ->
                    rival != attempt
                        && rival.sent
                        && rival.started != attempt.started
                        && rival.ended() > attempt.started
                        && !rival.refused());
  }

  /** A write that is acknowledged as replaced already needs another that could follow it. */
  private Version leastThatMayReplace(Attempt attempt, Head own) {
    List<Head> bases = Stream.concat(Stream.of(own), tiedSuccessors(attempt, own)).toList();
    Predicate<Attempt> mayFollow =
        other ->
            !other.write.isExclusive()
                || bases.stream().anyMatch(base -> Succession.mayFollow(other.write, base));
    return versions.tailMap(own.version(), false).values().stream()
        .filter(later -> !isSameWrite(own.version(), later.version()))
        .filter(later -> !isEarlierYetAbove(later, attempt, own.version()))
        .filter(later -> authorsOf(later).stream().anyMatch(mayFollow))
        .map(Change::version)
        .findFirst()
        .orElseThrow(() -> ACKNOWLEDGED_WRITES_SURVIVE.broken("nothing has replaced " + attempt));
  }

  /** Plain writes that overlap may get one clock, and then the lower may count as the later. */
  private Stream<Head> tiedSuccessors(Attempt attempt, Head own) {
    Version version = own.version();
    return versions.headMap(version).values().stream()
        .filter(lower -> !lower.version().hasBallot())
        .filter(lower -> lower.version().stamp().compareRounds(version.stamp()) == 0)
        .filter(
            lower ->
                authorsOf(lower).stream()
                    .anyMatch(author -> !author.mustStayBelow(lower.version(), attempt, version)))
        .map(Change::head);
  }

  /** An override gives up writes, so that others may follow the same version. */
  private void checkSuccession() {
    if (overriddenAt == 0) {
      succession.check(attempts);
    }
  }

  private void refused(Attempt attempt, Outcome.Reason reason) {
    if (attempt.sent) {
      throw REFUSED_WRITES_NEVER_TAKE_EFFECT.broken(attempt + " has been sent");
    }
    switch (reason) {
      case TAKEN_DOWN -> vouchFor(attempt, Version::takenDown);
      case VERSION_CONFLICT -> conflicted(attempt);
      case NO_MAJORITY, OVERLOADED, DISK_FULL, RESTORING, INDEX_CHANGED -> {}
    }
  }

  private void conflicted(Attempt attempt) {
    Write write = attempt.write;
    Predicate<Version> forbids =
        v -> !Succession.mayFollow(write, requireNonNull(versions.get(v)).head());
    if (write.restored() && write.externalVersion() == 0) {
      vouchFor(attempt, v -> !v.equals(Version.NONE));
    } else if (write.isConditional()) {
      List<Change> causes = searchableFrom(attempt.floorAtStart, attempt.started);
      vouchFor(attempt, forbids.and(v -> causes.contains(versions.get(v))));
      succession.refused(attempt);
    } else {
      vouchFor(attempt, forbids);
    }
  }

  /** A 409 or a 410 tells the client that some such version exists, and so it must stay. */
  private void vouchFor(Attempt attempt, Predicate<Version> cause) {
    raiseFloor(
        versions.keySet().stream()
            .filter(cause)
            .findFirst()
            .orElseThrow(() -> REFUSALS_ARE_TRUE.broken("nothing explains " + attempt)),
        attempt.started);
  }

  /** An answer that was on its way at an override binds no more than an earlier one. */
  private void raiseFloor(Version version, long began) {
    if (!wasOverriddenAfter(began) && version.isAbove(floor)) {
      floor = version.takenDown() ? TAKEN_DOWN : version;
    }
  }

  private static void settleVersion(Attempt attempt, Version version) {
    if (attempt.version != null && !isSameWrite(attempt.version, version)) {
      throw A_WRITE_TAKES_EFFECT_ONCE.broken(
          attempt + " is at both " + attempt.version + " and " + version);
    }
    attempt.version = requireNonNullElse(attempt.version, version);
  }

  /** A write may be stored again only under a ballot, and {@link Succession} judges that. */
  private static boolean isSameWrite(Version one, Version other) {
    return one.equals(other)
        || ((one.hasBallot() || other.hasBallot()) && one.writeId() == other.writeId());
  }

  /** Each version must come from a write that was not refused, and that may rank so high. */
  void checkAuthors() {
    checkReceipts();
    var unclaimedDeletes = new HashSet<Long>();
    var seen = new HashSet<Long>();
    for (Change change : versions.tailMap(Version.NONE, false).values()) {
      List<Attempt> authors = authorsOf(change);
      boolean storedAgain = !seen.add(change.version().writeId()) && change.version().hasBallot();
      checkOrder(change, storedAgain, authors);
      if (authors.getFirst().version == null && change.action() == Action.DELETE) {
        unclaimedDeletes.add(change.version().writeId());
      }
    }
    if (unclaimedDeletes.size() > 1 && unclaimedDeletes.size() > undecidedDeletes()) {
      throw REFUSED_WRITES_NEVER_TAKE_EFFECT.broken(key + " has more deletes than " + attempts);
    }
  }

  /** Short of an override, all takedowns are answered with one receipt until that is closed. */
  private void checkReceipts() {
    long receipts =
        attempts.stream()
            .map(
                attempt ->
                    attempt.outcome instanceof Outcome.Written done
                        ? done.head().version()
                        : Version.NONE)
            .filter(version -> version.takenDown() && version.external() == 0)
            .mapToLong(Version::writeId)
            .distinct()
            .count();
    if (receipts > 1 && overriddenAt == 0) {
      throw ACKNOWLEDGED_WRITES_SURVIVE.broken("a receipt was replaced among " + attempts);
    }
  }

  /** The writes that are known to have made the change, or else those that may have. */
  private List<Attempt> authorsOf(Change change) {
    var claimants = new ArrayList<Attempt>();
    var suspects = new ArrayList<Attempt>();
    for (Attempt attempt : attempts) {
      if (!attempt.refused() && attempt.mayHaveMade(change)) {
        if (attempt.version == null) {
          suspects.add(attempt);
        } else if (isSameWrite(attempt.version, change.version())) {
          claimants.add(attempt);
        } else if (change.version().takenDown() && attempt.version.isAbove(change.version())) {
          // It lost to a rival, and was answered with that one's receipt.
          suspects.add(attempt);
        }
      }
    }
    return claimants.isEmpty() ? suspects : claimants;
  }

  private long undecidedDeletes() {
    return attempts.stream()
        .filter(a -> a.write.action() == Action.DELETE && !a.refused() && !a.acknowledged())
        .count();
  }

  /**
   * A write stays below every later one. A reader may store it again above one of those, but never
   * above a version that any client is shown.
   */
  private void checkOrder(Change change, boolean storedAgain, List<Attempt> authors) {
    if (authors.isEmpty()) {
      throw REFUSED_WRITES_NEVER_TAKE_EFFECT.broken(
          Describe.change(change) + " exists, and its id's writes are " + attempts);
    }
    for (Attempt other : attempts) {
      Version below =
          storedAgain && other.version != null
              ? succession.firstShown(other.version)
              : other.version;
      if (below != null && !below.takenDown() && change.version().isAbove(below)) {
        authors.removeIf(author -> author.mustStayBelow(change.version(), other, below));
        if (authors.isEmpty()) {
          throw WRITES_KEEP_THEIR_ORDER.broken(
              Describe.change(change) + " overrides the later " + other + " at " + below);
        }
      }
    }
  }
}
