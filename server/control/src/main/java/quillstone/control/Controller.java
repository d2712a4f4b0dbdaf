package quillstone.control;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.control.log.Consensus;
import quillstone.control.log.Memory;
import quillstone.control.log.Position;
import quillstone.control.log.Standing;
import quillstone.control.server.Attendance;
import quillstone.control.server.Caretaker;
import quillstone.control.server.CatalogRecovery;
import quillstone.control.server.ControllerGroup;
import quillstone.control.server.Latecomers;
import quillstone.control.server.LedgerMachine;
import quillstone.control.server.LogTail;
import quillstone.control.server.Proposals;
import quillstone.control.server.Publisher;
import quillstone.control.server.StatusReport;
import quillstone.control.server.Succession;
import quillstone.control.state.ClusterState;
import quillstone.control.state.ControllerSet;
import quillstone.control.state.KeptState;
import quillstone.control.state.Ledger;
import quillstone.control.status.PackedStatus;
import quillstone.control.wire.Reply;
import quillstone.control.wire.Request;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.cluster.HealthProblem;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.runtime.Loop;
import quillstone.model.runtime.Network;

/**
 * One controller. It answers heartbeats and reads from the ledger that the log has given it, and
 * while it leads, it turns commands into entries and looks after placement. Owned by its loop.
 */
public final class Controller {
  private static final Logger LOG = LoggerFactory.getLogger(Controller.class);
  private static final int MAX_NAMED = 10;
  private static final int TICKS_PER_REFERRAL = 4;

  private final Loop loop;
  private final NodeId self;
  private final Network.Port<Reply> replies;
  private final Network.Port<Request> forwards;
  private final Consensus consensus;
  private final ControlSettings settings;
  private final Attendance attendance;
  private final ControllerGroup group;
  private final Publisher publisher;
  private final LogTail tail;
  private final Proposals proposals;
  private final Caretaker caretaker;
  private final CatalogRecovery recovery;
  private final Latecomers latecomers;
  private final Succession succession;
  private final Counter termsLed;

  /** The last term in which this controller took up the lead. */
  private long ledTerm = -1;

  /** Heartbeats are ignored while there is no ledger, so silence until then says nothing. */
  private long ticksWithLedger;

  /** A large cluster's status, until the next tick. */
  private @Nullable PackedStatus reusable;

  /** The controllers by this node's own state, or none while they are the founders. */
  private List<Member> latestKnown = List.of();

  private Memory latestKnownAsOf = Memory.BLANK;

  private Controller(
      Loop loop,
      Network network,
      Consensus consensus,
      List<NodeId> controllers,
      Founding founding,
      ControlSettings settings,
      MeterRegistry meters) {
    this.loop = loop;
    this.self = network.self();
    this.replies = network.port(Reply.PROTOCOL);
    this.forwards = network.port(Request.PROTOCOL);
    this.consensus = consensus;
    this.settings = settings;
    attendance = new Attendance(settings);
    group = new ControllerGroup(self, controllers, attendance, settings);
    termsLed = meters.counter("quillstone.control.terms.led");
    tail = new LogTail(consensus);
    proposals = new Proposals(loop, self, consensus, settings, meters);
    recovery =
        new CatalogRecovery(
            group::voters,
            loop.random(),
            settings,
            attendance,
            node -> replies.send(node, new Reply.Recall()),
            proposals::add);
    latecomers = new Latecomers(group::voters, settings, attendance, replies::send, proposals::add);
    publisher = new Publisher(loop, replies, attendance, recovery::isUnderWay);
    succession = new Succession(self, consensus, attendance, settings, proposals::add);
    caretaker = new Caretaker(loop, founding, settings, attendance, proposals::add);
  }

  public static Controller start(
      Loop loop,
      Network network,
      Consensus consensus,
      List<NodeId> controllers,
      Founding founding,
      ControlSettings settings,
      MeterRegistry meters) {
    var controller =
        new Controller(loop, network, consensus, controllers, founding, settings, meters);
    loop.execute(
        () -> {
          consensus.start(new LedgerMachine(step -> loop.execute(() -> controller.applied(step))));
          controller.tick();
        });
    network.listen(Request.PROTOCOL, loop, controller::receive);
    return controller;
  }

  /**
   * Takes its own node's state, on the loop. That goes on while this is only a spare, whose log
   * stands still.
   */
  public void follow(ClusterState state) {
    latestKnown = state.changedControllers();
    latestKnownAsOf = new Memory(state.cluster(), state.position());
    // A former voter gets no heartbeat, not even its own node's, and may hold a log that was lost.
    consensus.witness(self, latestKnownAsOf);
    if (!latestKnown.isEmpty()) {
      consensus.suggest(latestKnown.stream().map(Member::id).toList());
    }
  }

  /**
   * The other voters that it does not hear, on the loop. Two followers exchange nothing else, so
   * only this shows whether they could elect one another.
   */
  public List<NodeId> unheardVoters() {
    return group.unheard();
  }

  private boolean isSpare() {
    return !latestKnown.isEmpty() && latestKnown.stream().noneMatch(it -> it.id().equals(self));
  }

  /**
   * A node that has been away may know none of the present controllers, and so call none. After a
   * loss, that may be so even if they are the founders again.
   */
  private void referTheSilent(Ledger ledger) {
    boolean mayHaveChanged = ledger.controllers() != null || ledger.groups().followAcceptedLoss();
    if (mayHaveChanged
        && ticksWithLedger % TICKS_PER_REFERRAL == 0
        && ledger.featureVersion() >= FeatureVersion.CONTROLLER_SETS) {
      Reply referral = referralBy(ledger);
      var silent = new TreeSet<>(ledger.roster().keySet());
      attendance.alive().forEach(member -> silent.remove(member.id()));
      silent.forEach(node -> replies.send(node, referral));
    }
  }

  private Reply referralBy(Ledger ledger) {
    ControllerSet set = ledger.controllers();
    List<Member> controllers =
        (set == null ? group.voters() : set.involved())
            .stream()
                .flatMap(node -> Stream.ofNullable(ledger.roster().get(node)))
                .map(Ledger.Enrolment::member)
                .toList();
    return new Reply.Referral(controllers, new Memory(ledger.cluster(), publisher.position()));
  }

  private void tick() {
    reusable = null;
    // Nobody sends heartbeats to a spare.
    attendance.callRoll(isSpare() ? null : publisher.ledger());
    group.goBy(publisher.ledger(), consensus.voters());
    proposals.tick();
    publisher.tick();
    boolean leading = leads();
    Ledger ledger = publisher.ledger();
    ticksWithLedger = ledger == null ? 0 : ticksWithLedger + 1;
    group.tick(leading || consensus.leader() != null);
    Ledger inDoubt = ledgerInDoubt();
    if (leading && inDoubt != null) {
      recovery.tick(inDoubt);
      referTheSilent(inDoubt);
    } else if (leading && ledger != null) {
      group.correctionsOf(ledger).forEach(proposals::add);
      referTheSilent(ledger);
    }
    latecomers.tick(leading && inDoubt == null ? ledger : null, publisher.position().era());
    succession.tick(leading && inDoubt == null ? ledger : null, group.voters());
    caretaker.tick(leading && inDoubt == null, ledger);
    loop.schedule(settings.heartbeatNanos(), this::tick);
  }

  private void receive(NodeId from, Request request) {
    switch (request) {
      case Request.Heartbeat heartbeat -> heard(from, heartbeat);
      case Request.Read read -> {
        if (isOfThisCluster(read.cluster())) {
          Standing standing = consensus.standing();
          publisher.answer(from, read, standing, tail.marksBetween(publisher.position(), standing));
        }
      }
      case Request.Submit submit -> {
        if (isOfThisCluster(submit.cluster()) && ledgerInDoubt() == null) {
          submitted(from, submit);
        }
      }
      case Request.Inspect(long number, boolean mayReuse) ->
          answer(from, number, mayReuse, /* lossAccepted= */ false);
      case Request.AcceptLoss order -> {
        if (loop.nanos() - order.stampNanos() < Operator.PATIENCE_NANOS) {
          answer(from, order.number(), /* mayReuse= */ false, acceptLoss(order));
        }
      }
      case Request.Recollection(KeptState kept) -> {
        Ledger inDoubt = ledgerInDoubt();
        Ledger ledger = publisher.ledger();
        if (inDoubt != null) {
          recovery.recalled(kept, inDoubt);
        } else if (ledger != null) {
          latecomers.recalled(kept, ledger);
        }
      }
    }
  }

  private boolean acceptLoss(Request.AcceptLoss order) {
    Ledger inDoubt = ledgerInDoubt();
    boolean endsWait =
        inDoubt != null
            ? recovery.giveUp(order.without(), inDoubt)
            : latecomers.giveUp(order.without());
    return consensus.acceptLoss(order.clockMillis()) || endsWait;
  }

  /** The ledger, if a loss was accepted and it has yet to take what the data nodes have kept. */
  private @Nullable Ledger ledgerInDoubt() {
    Ledger ledger = publisher.ledger();
    return recovery.isUnderWay(ledger) ? ledger : null;
  }

  private void answer(NodeId from, long number, boolean mayReuse, boolean lossAccepted) {
    replies.send(
        from,
        new Reply.Inspection(
            number, packedStatus(mayReuse), loop.nanos(), lossAccepted, consensus.prospect()));
  }

  private void heard(NodeId from, Request.Heartbeat heartbeat) {
    consensus.witness(from, heartbeat.furthest());
    watchReplay();
    boolean leading = leads();
    Ledger ledger = publisher.ledger();
    if (!leading && !latestKnown.isEmpty() && heartbeat.known().equals(Position.START)) {
      replies.send(from, new Reply.Referral(latestKnown, latestKnownAsOf));
    }
    long cluster = ledger == null ? 0 : ledger.cluster();
    if (heartbeat.memory().cluster() != 0 && heartbeat.memory().cluster() != cluster) {
      if (ledger == null) {
        // This turns nobody away: a later leader may have created that very cluster.
        caretaker.noteVeteran(from);
      } else if (leading) {
        replies.send(from, new Reply.Foreign(cluster));
      }
      return;
    }
    String objection = group.objectionTo(heartbeat);
    if (objection != null) {
      // Until a cluster exists, this controller may be the one that was told wrongly.
      if (ledger == null) {
        caretaker.noteObjection(objection);
      } else if (!publisher.isReplaying() && (leading || consensus.leader() != null)) {
        // An old ledger may be from before a change.
        replies.send(from, new Reply.Misconfigured(objection));
      }
      return;
    }
    String outdated = ledger == null ? null : ledger.objectionTo(heartbeat.member());
    if (outdated != null) {
      replies.send(from, new Reply.Outdated(heartbeat.member().featureVersion(), outdated));
      return;
    }
    attendance.heard(heartbeat, publisher.position());
    boolean inDoubt = ledgerInDoubt() != null;
    if (inDoubt) {
      recovery.heard(heartbeat);
    }
    if (ledger != null
        && inDoubt
        && (!leading || heartbeat.memory().position().era() < publisher.position().era())
        && heartbeat.member().featureVersion() >= FeatureVersion.ANCESTRY) {
      // It gets no state yet, and must not take one from controllers that return with the lost log.
      // And the leader may be a retired controller, which it does not call and which cannot call
      // it.
      replies.send(from, referralBy(ledger));
    }
    if (leading && ledger != null) {
      boolean late = !inDoubt && latecomers.holdsBack(from, heartbeat.kept(), ledger);
      // A listed node is brought up to date even so, or the feature version might never rise.
      if (!inDoubt && (!late || ledger.roster().containsKey(from))) {
        caretaker.welcome(heartbeat.member(), heartbeat.memory(), ledger);
      }
      // One that holds an earlier era's state must hear of this one.
      if (!late || !heartbeat.known().equals(Position.START)) {
        publisher.update(from, true);
      }
    } else if (consensus.leader() != null && hasReachedEraOf(consensus.standing())) {
      publisher.updateIfNeglected(from);
    }
  }

  private void submitted(NodeId from, Request.Submit submit) {
    boolean firstHand = from.equals(submit.order().ticket().origin());
    if (firstHand) {
      publisher.awaitOutcome(submit);
    }
    NodeId leader = consensus.leader();
    if (leads()) {
      proposals.add(attendance.withSmallestHeap(submit.order()));
    } else if (firstHand && leader != null && !leader.equals(self)) {
      // The node may be cut off from the leader alone.
      forwards.send(leader, submit);
      consensus.doubtLeader();
    }
  }

  private void applied(LedgerMachine.Step step) {
    Ledger ledger = step.ledger();
    if (ledger != null) {
      consensus.belongTo(ledger.cluster());
    }
    List<NodeId> affected = publisher.advance(step);
    group.goBy(ledger, consensus.voters());
    watchReplay();
    proposals.applied(step);
    if (leads()) {
      affected.forEach(node -> publisher.update(node, true));
    }
  }

  private void watchReplay() {
    if (publisher.isReplaying() && hasAppliedAll(consensus.standing())) {
      publisher.endReplay();
    }
  }

  /** Whether this controller leads. When that is news, it tells the nodes at once. */
  private boolean leads() {
    Standing standing = consensus.standing();
    boolean leading = standing.rank() == Standing.Rank.LEADER && hasReachedEraOf(standing);
    if (leading && ledTerm != standing.term()) {
      ledTerm = standing.term();
      termsLed.increment();
      LOG.info("{} leads the controllers in term {}", self, ledTerm);
      proposals.startTerm();
      publisher.announceLead();
    }
    return leading;
  }

  /** A node that was handed a state from before an accepted loss would have to start again. */
  private boolean hasReachedEraOf(Standing standing) {
    return standing.rank() != Standing.Rank.UNSURE
        && publisher.position().era() == Position.eraOf(standing.term());
  }

  /** Only an entry of the present term shows that the log has all that earlier ones committed. */
  private boolean hasAppliedAll(Standing standing) {
    return standing.rank() != Standing.Rank.UNSURE
        && publisher.position().reaches(new Position(standing.term(), standing.bound()));
  }

  private boolean isOfThisCluster(long cluster) {
    Ledger ledger = publisher.ledger();
    return ledger != null && ledger.cluster() == cluster;
  }

  private PackedStatus packedStatus(boolean mayReuse) {
    PackedStatus packed = mayReuse && reusable != null ? reusable : status();
    reusable = PackedStatus.isWorthReuse(packed.nodeCount()) ? packed : null;
    return packed;
  }

  private PackedStatus status() {
    NodeId leader = leads() ? self : consensus.leader();
    Ledger ledger = publisher.ledger();
    var waits = new ArrayList<>(consensus.waits());
    if (leader != null && ledger == null && !hasAppliedAll(consensus.standing())) {
      // The cluster may be in the entries to come, so it must not be said to be missing.
      waits.add("controller " + self + " is still reading its log");
    } else if (leader != null) {
      waits.addAll(caretaker.waits(ledger));
    } else if (waits.isEmpty()) {
      waits.add(
          "controller " + self + " has no leader: it must reach a majority of the controllers");
    }
    if (leader != null && ledger != null && recovery.isUnderWay(ledger)) {
      waits.add(recovery.describeWait(ledger));
      leader = null; // Its groups are those of the past, so nothing may be advised or done on them.
    }
    List<NodeId> awaited = leader == null || ledger == null ? List.of() : yetToBeHeard(ledger);
    if (!awaited.isEmpty()) {
      waits.add("controller " + self + " has just started, and has yet to hear from " + awaited);
      // Its picture is no better than one without a leader: nothing may be advised or done on it.
      leader = null;
    }
    var problems = new ArrayList<>(group.problems(leader, ledger != null, waits));
    if (leads()) {
      waits.addAll(latecomers.waits());
      latecomers.waits().forEach(wait -> problems.add(HealthProblem.yellow(wait)));
    }
    return new StatusReport(attendance, publisher.position().era(), caretaker.moves())
        .of(leader, ledger, waits, problems);
  }

  /** A few of the nodes that are silent, if they have not had their time to speak. */
  private List<NodeId> yetToBeHeard(Ledger ledger) {
    if (ticksWithLedger * settings.heartbeatNanos() > settings.silenceNanos()) {
      return List.of();
    }
    var silent = new TreeSet<>(ledger.roster().keySet());
    attendance.alive().forEach(member -> silent.remove(member.id()));
    return silent.stream().limit(MAX_NAMED).toList();
  }
}
