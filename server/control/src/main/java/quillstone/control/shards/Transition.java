package quillstone.control.shards;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import quillstone.control.shards.Group.Handover;
import quillstone.control.shards.Group.Move;
import quillstone.control.shards.Seat.Status;
import quillstone.control.shards.ShardCommand.AddMarks;
import quillstone.control.shards.ShardCommand.BeginMove;
import quillstone.control.shards.ShardCommand.Boot;
import quillstone.control.shards.ShardCommand.CancelMove;
import quillstone.control.shards.ShardCommand.ClearMark;
import quillstone.control.shards.ShardCommand.Lost;
import quillstone.control.shards.ShardCommand.MarkInView;
import quillstone.control.shards.ShardCommand.Pooled;
import quillstone.control.shards.ShardCommand.Predates;
import quillstone.control.shards.ShardCommand.Purged;
import quillstone.control.shards.ShardCommand.Recovered;
import quillstone.control.shards.ShardCommand.Report;
import quillstone.control.shards.ShardCommand.Reports;
import quillstone.control.shards.ShardCommand.Suspect;
import quillstone.control.shards.ShardCommand.TakeSeat;
import quillstone.control.shards.ShardCommand.TrackHolders;
import quillstone.control.shards.ShardCommand.Trust;
import quillstone.control.shards.ShardCommand.Wiped;
import quillstone.control.shards.ShardLedger.Applied;
import quillstone.control.shards.ShardLedger.NodeLog;
import quillstone.control.shards.ShardOutcome.Booted;
import quillstone.control.shards.ShardOutcome.Changed;
import quillstone.control.shards.ShardOutcome.Marked;
import quillstone.control.shards.ShardOutcome.Rejected;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.LogPosition;
import quillstone.model.freshness.Mark;

/** The application of one command: the controllers' rules. */
final class Transition {

  private ShardLedger ledger;

  /** The view of every group that this command moves to a new one. */
  private long nextView;

  Transition(ShardLedger before) {
    ledger = before;
    nextView = before.groups().revision() + 1;
  }

  Applied apply(ShardCommand command) {
    ShardOutcome outcome =
        switch (command) {
          case Boot boot -> boot(boot);
          case Recovered recovered -> recovered(recovered);
          case Lost lost -> lost(lost);
          case Report(NodeId node, LogPosition logEnd) -> report(Map.of(node, logEnd));
          case Reports(Map<NodeId, LogPosition> logEnds) -> report(logEnds);
          case AddMarks(List<MarkInView> marks) -> addMarks(marks);
          case ClearMark clear -> clearMark(clear);
          case BeginMove move -> beginMove(move);
          case CancelMove(ShardSet shards) ->
              edit(shards, group -> group.move() != null, g -> g.with(null, g.leaving()));
          case TakeSeat take -> takeSeat(take);
          case Trust trust -> trust(trust);
          case Predates(NodeId node, ShardSet shards) -> predates(node, shards);
          case Pooled(NodeId node, long view, ShardSet shards) ->
              endLeavingOut(node, shards, group -> group.view() == view);
          case TrackHolders _ -> trackHolders();
          case Purged purged -> purged(purged);
          case Wiped wiped -> note(ledger.formerHolders().after(wiped));
          case Suspect(NodeId node) -> suspect(node, ledger.logOf(node).purgedAnd(ShardSet.EMPTY));
        };
    return new Applied(ledger, outcome);
  }

  private ShardOutcome boot(Boot boot) {
    NodeId node = boot.node();
    NodeLog log = ledger.logOf(node);
    if (log.boot() > boot.after()) {
      return new Rejected(node + " has started since this request was made");
    }
    if (boot.clockMillis() != 0) {
      renewEpochs(boot);
    }
    if (boot.logEnd().boot() >= nextView) {
      return new Rejected(
          "the log of " + node + " is from another cluster, or the controllers lost their state");
    }
    boolean diskIsOld = boot.logEnd().isBefore(log.reported());
    ShardSet intact = diskIsOld ? ShardSet.EMPTY : boot.intact();
    Predicate<Group> seated = group -> group.seatOf(node) != null;
    edit(intact, seated, g -> g.inView(nextView).withSeat(node, s -> s.booted(nextView, true)));
    edit(
        ShardSet.ALL.minus(intact),
        seated,
        g -> g.inView(nextView).withSeat(node, s -> s.booted(nextView, false)));
    noteFolder(node, boot.folder());
    ledger = ledger.with(node, ledger.logOf(node).at(nextView, log.reported()));
    if (diskIsOld) {
      leaveOutAgain(boot);
    }
    suspect(node, mayHave(boot));
    setGroups(nextView, ledger.groups().list());
    return new Booted(nextView, diskIsOld, log.reported());
  }

  /**
   * Begins an epoch in every group if there may be copies that no record tells of: those of an
   * earlier release's overrides, or of entries whose loss was accepted.
   */
  private void renewEpochs(Boot boot) {
    Groups groups = ledger.groups();
    if (ViewFloors.followsAcceptedLoss(groups.revision())) {
      long floor = floorAfterLoss(boot);
      if (floor > nextView || !ledger.epochsAreCurrent()) {
        nextView = Math.max(nextView, floor);
        // The lost entries may have begun epochs too, so no earlier one is safe for any write.
        renewAll(group -> group.inEpochs(nextView, nextView, nextView));
      }
    } else if (!ledger.epochsAreCurrent()) {
      boolean isNewCluster = ledger.logs().isEmpty();
      renewAll(group -> isNewCluster ? group : group.inNewEpoch(nextView));
    }
  }

  /** A view above those that lost entries gave out, as far as this start tells of them. */
  private long floorAfterLoss(Boot boot) {
    NodeLog log = ledger.logOf(boot.node());
    long remembered = boot.logEnd().boot();
    boolean wasLost = !log.declared() && remembered > log.boot();
    // Twice the room, so that the others who remember that time need no epoch of their own.
    long byMemory =
        wasLost && ViewFloors.beyond(remembered) > nextView
            ? ViewFloors.beyond(ViewFloors.beyond(remembered))
            : 0;
    return Math.max(byMemory, ledger.epochsAreCurrent() ? 0 : ViewFloors.at(boot.clockMillis()));
  }

  private void renewAll(UnaryOperator<Group> change) {
    List<Group> renewed = ledger.groups().list().stream().map(change).toList();
    ledger = ledger.withCurrentEpochs(new Groups(nextView, renewed));
  }

  /** The node may have run on another disk since an override, and have handed over only that. */
  private void leaveOutAgain(Boot boot) {
    ShardSet owed = requireNonNullElse(boot.leftOut(), ShardSet.EMPTY);
    if (!boot.logEnd().equals(LogPosition.START)) {
      List<Group> since =
          ledger.groups().list().stream().filter(g -> g.epoch() > boot.logEnd().boot()).toList();
      owed = owed.union(ShardSet.unionOf(since, Group::shards));
    }
    ShardSet shards =
        boot.intact().union(requireNonNullElse(boot.damaged(), ShardSet.EMPTY)).intersect(owed);
    if (!shards.isEmpty()) {
      ledger = ledger.with(ledger.groups().leavingOut(boot.node(), shards));
    }
  }

  /** The disk may be from before a purge, even one whose report is still on its way. */
  private ShardSet mayHave(Boot boot) {
    NodeLog log = ledger.logOf(boot.node());
    if (boot.traces() == null) {
      return log.purgedAnd(boot.intact());
    }
    ShardSet departed = log.purgedAnd(ledger.formerHolders().shardsOf(boot.node()));
    return departed.intersect(boot.traces()).union(boot.intact());
  }

  /** The folder that a node has left may be intact, on a machine that is only switched off. */
  private void noteFolder(NodeId node, long folder) {
    NodeLog log = ledger.logOf(node);
    if (folder == 0 || folder == log.folder()) {
      return;
    }
    if (log.folderInUse() != 0 && log.folderInUse() != folder) {
      note(ledger.formerHolders().afterReplacing(node, ledger.groups()));
    }
    ledger = ledger.with(node, log.in(folder));
  }

  /** Makes the node a former holder of those of the shards that it does not hold now. */
  private ShardOutcome suspect(NodeId node, ShardSet shards) {
    return note(
        ledger.formerHolders().after(Map.of(node, shards), ledger.groups().holders(shards)));
  }

  private ShardOutcome recovered(Recovered done) {
    NodeId node = done.node();
    report(Map.of(node, done.logEnd()));
    Changed changed =
        edit(
            done.shards(),
            g -> g.view() == done.view() && has(g, node, seat -> !seat.serving()),
            group -> {
              Group after = group.withSeat(node, seat -> seat.with(Status.SERVING));
              if (after.leaving() != null && after.leaving().successor().equals(node)) {
                after = after.with(after.move(), null);
              }
              return after.servingCount() >= Group.MAJORITY ? after.withOverride(false) : after;
            });
    mergeGroupsAtRest();
    return changed;
  }

  private ShardOutcome lost(Lost lost) {
    return edit(
        lost.shards(),
        group -> group.view() == lost.view() && group.seatOf(lost.node()) != null,
        g -> g.inView(nextView).withSeat(lost.node(), seat -> seat.booted(seat.boot(), false)));
  }

  private ShardOutcome report(Map<NodeId, LogPosition> logEnds) {
    ledger = ledger.withLogEnds(logEnds);
    return new Changed(ShardSet.EMPTY);
  }

  private ShardOutcome addMarks(List<MarkInView> marks) {
    var committed = new ArrayList<Boolean>();
    var groups = new ArrayList<>(ledger.groups().list());
    for (MarkInView added : marks) {
      Mark mark = added.mark();
      Predicate<Group> touched = group -> group.shards().intersects(mark.shards());
      // A mark from an old view may name a disk that has since been wiped, and the replica that
      // recovered without seeing it would never make up for it.
      boolean current = groups.stream().filter(touched).allMatch(g -> g.view() == added.view());
      if (current) {
        groups.replaceAll(
            g ->
                touched.test(g)
                    ? g.withSeat(mark.against(), seat -> seat.marked(mark.about(g.shards())))
                    : g);
      }
      committed.add(current);
    }
    setGroups(ledger.groups().revision(), groups);
    return new Marked(committed);
  }

  private ShardOutcome clearMark(ClearMark clear) {
    ShardSet cleared = ShardSet.EMPTY;
    var groups = new ArrayList<Group>();
    for (Group group : ledger.groups().list()) {
      Seat seat = group.seatOf(clear.node());
      Mark mark = seat == null ? null : seat.mark();
      // A report from an old view may speak of a disk that has since been wiped.
      boolean current = group.view() == clear.view();
      if (current && mark != null && mark.isMetBy(clear.holder(), clear.reached())) {
        cleared = cleared.union(mark.shards().intersect(clear.shards()));
        groups.add(group.withSeat(clear.node(), s -> s.withoutMarksOn(clear.shards())));
      } else {
        groups.add(group);
      }
    }
    setGroups(ledger.groups().revision(), groups);
    mergeGroupsAtRest();
    return new Changed(cleared);
  }

  private ShardOutcome beginMove(BeginMove begin) {
    return edit(
        begin.shards(),
        group ->
            group.move() == null
                && group.seatOf(begin.from()) != null
                && group.seatOf(begin.to()) == null
                // Until the last newcomer counts, the members before it may still form a quorum, so
                // no other seat may change hands. A newcomer that never counted may be replaced.
                && (group.leaving() == null || group.leaving().successor().equals(begin.from())),
        group -> group.with(new Move(begin.from(), begin.to()), group.leaving()));
  }

  private ShardOutcome takeSeat(TakeSeat take) {
    NodeId node = take.node();
    if (take.boot() != ledger.logOf(node).boot()) {
      return new Rejected(node + " has started again");
    }
    return edit(
        take.shards(),
        group -> group.view() == take.view() && group.isIncoming(node) && mayChangeSeat(group),
        group -> {
          NodeId from = requireNonNull(group.move()).from();
          NodeId former = group.leaving() == null ? from : group.leaving().former();
          boolean noOldQuorum = group.overridden() || former.equals(node);
          return group
              .inView(nextView)
              .withSeat(from, seat -> seat.handedTo(node, take.boot()))
              .with(null, noOldQuorum ? null : new Handover(former, node));
        });
  }

  /**
   * A newcomer recovers from a member that stays, so one of those must serve. Nor may the other be
   * incomplete: the move would then leave one good copy where there were two.
   */
  private static boolean mayChangeSeat(Group group) {
    NodeId from = requireNonNull(group.move()).from();
    List<Seat> staying = group.seats().stream().filter(seat -> !seat.node().equals(from)).toList();
    boolean twoGoodCopies = staying.stream().noneMatch(s -> s.status() == Status.INCOMPLETE);
    return staying.stream().anyMatch(Seat::serving) && (twoGoodCopies || group.overridden());
  }

  private ShardOutcome trust(Trust trust) {
    UnaryOperator<Seat> restart =
        seat -> {
          Status status = seat.node().equals(trust.node()) ? Status.TRUSTED : Status.INCOMPLETE;
          return new Seat(seat.node(), seat.boot(), status, null);
        };
    // Entries of earlier releases must replay as they did: with no epoch, and some with no record.
    boolean beginsEpoch = ledger.epochsAreCurrent();
    boolean remembered =
        trust.remembered()
            || beginsEpoch
            || ledger.logs().values().stream().anyMatch(NodeLog::declared);
    return edit(
        trust.shards(),
        group ->
            (trust.revision() == 0 || group.view() <= trust.revision())
                && group.servingCount() < Group.MAJORITY
                && group.seatOf(trust.node()) != null,
        g -> {
          Group after =
              g.withSeats(restart)
                  .with(g.move(), null)
                  .withLeftOut(remembered ? g.involved() : g.leftOut());
          after = beginsEpoch ? after.inNewEpoch(nextView) : after.inView(nextView);
          return after.withOverride(true);
        });
  }

  private ShardOutcome predates(NodeId node, ShardSet shards) {
    NodeLog log = ledger.logOf(node);
    if (log.declared()) {
      return new Changed(ShardSet.EMPTY);
    }
    ledger = ledger.with(node, log.withDeclared(true));
    ledger = ledger.with(ledger.groups().leavingOut(node, shards));
    return new Changed(shards);
  }

  private Changed endLeavingOut(NodeId node, ShardSet shards, Predicate<Group> qualifies) {
    // The view, since the group with the highest may have been dropped.
    long merge =
        ledger.groups().list().stream()
            .mapToLong(g -> g.lastMerge() + 1)
            .reduce(nextView, Math::max);
    Changed changed =
        edit(
            shards,
            qualifies.and(group -> group.leftOut().contains(node)),
            g -> g.withoutLeftOut(node, nextView, merge));
    if (!changed.shards().isEmpty()) {
      mergeGroupsAtRest();
    }
    return changed;
  }

  private ShardOutcome trackHolders() {
    FormerHolders known = ledger.formerHolders();
    return note(
        known.isKnown() ? known : known.assumingTheWorst(ledger.logs().keySet(), ledger.groups()));
  }

  private ShardOutcome purged(Purged purged) {
    if (ledger.logOf(purged.node()).folderInUse() != 0) {
      noteFolder(purged.node(), purged.folder());
    }
    if (!purged.shards().isEmpty()) {
      ledger = ledger.with(purged.node(), ledger.logOf(purged.node()).withPurged(purged.shards()));
    }
    ShardSet awaited = ledger.formerHolders().shardsOf(purged.node());
    ShardOutcome outcome = note(ledger.formerHolders().after(purged));
    ShardSet cleared = awaited.minus(ledger.formerHolders().shardsOf(purged.node()));
    endLeavingOut(purged.node(), cleared, _ -> true);
    return outcome;
  }

  private ShardOutcome note(FormerHolders former) {
    ledger = ledger.with(former);
    return new Changed(ShardSet.EMPTY);
  }

  /** Undoes the splitting that moves cause. A merged group starts a new view. */
  private void mergeGroupsAtRest() {
    var groups = new ArrayList<Group>();
    record Likeness(List<Seat> seats, List<NodeId> leftOut) {}
    var resting = new LinkedHashMap<Likeness, Group>();
    for (Group group : ledger.groups().list()) {
      if (group.atRest()) {
        resting.merge(
            new Likeness(group.seats(), group.leftOut()),
            group,
            (a, b) -> a.mergedWith(b, nextView));
      } else {
        groups.add(group);
      }
    }
    groups.addAll(resting.values());
    if (groups.size() < ledger.groups().list().size()) {
      setGroups(nextView, groups);
    }
  }

  /** Edits the given shards in the groups that qualify, splitting a group where it must. */
  private Changed edit(ShardSet shards, Predicate<Group> qualifies, UnaryOperator<Group> change) {
    var edited = new ArrayList<Group>();
    ShardSet changed = ShardSet.EMPTY;
    long revision = ledger.groups().revision();
    for (Group group : ledger.groups().list()) {
      if (group.shards().intersects(shards) && qualifies.test(group)) {
        Group after = change.apply(group.about(shards));
        edited.add(after);
        changed = changed.union(after.shards());
        revision = Math.max(revision, after.view());
      }
    }
    if (!edited.isEmpty()) {
      Map<NodeId, ShardSet> before = ledger.groups().holders(changed);
      ledger = ledger.with(ledger.groups().with(revision, edited));
      note(ledger.formerHolders().after(before, ledger.groups().holders(changed)));
    }
    return new Changed(changed);
  }

  private void setGroups(long revision, List<Group> groups) {
    ledger = ledger.with(new Groups(revision, groups));
  }

  private static boolean has(Group group, NodeId node, Predicate<Seat> test) {
    Seat seat = group.seatOf(node);
    return seat != null && test.test(seat);
  }
}
