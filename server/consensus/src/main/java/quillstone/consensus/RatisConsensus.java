package quillstone.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.control.admission.Floor;
import quillstone.control.admission.Readmission;
import quillstone.control.log.Consensus;
import quillstone.control.log.Memory;
import quillstone.control.log.Position;
import quillstone.control.log.Prospect;
import quillstone.control.log.Standing;
import quillstone.model.cluster.NodeId;
import quillstone.model.runtime.DiskGate;
import quillstone.model.runtime.Loop;
import quillstone.model.runtime.Network;

/**
 * Runs a Ratis server for as long as the node runs: it opens one, and opens another if that fails
 * or must start afresh. Ratis blocks, so whatever may reach its locks or the disk runs on this
 * class's own thread, the steward, and never on the controller's loop.
 */
public final class RatisConsensus implements Consensus, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RatisConsensus.class);
  private static final long WATCH_MILLIS = 50;
  private static final int WATCHES_BETWEEN_OPENINGS = 20;

  /** Ratis takes up to a second to close. A stalled disk holds up no stop. */
  private static final long PARTING_MILLIS = 2000;

  /** When a whole cluster stops, nobody is left to keep a farewell. */
  private static final long KEEPER_NANOS = MILLISECONDS.toNanos(600);

  /** A leader would have called by then. */
  private static final int WATCHES_ASTRAY = 10;

  /** So many openings in a row, a second apart, must fail to read before the log is given up. */
  private static final int UNREADABLE_OPENINGS = 10;

  private final LogFolder folder;
  private final Loop loop;
  private final NodeId self;

  private final Readmission readmission;
  private final Calls calls;
  private final LeaderWatch leaderWatch;
  private final ScheduledExecutorService steward =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("consensus").daemon().factory());

  /** The controller keeps one entry in flight, so a later one means that it gave the last up. */
  private final AtomicReference<byte @Nullable []> proposal = new AtomicReference<>();

  /** Null while none is open. Written by the steward. */
  private volatile @Nullable Session session;

  /** The session that {@link #readmission} speaks of. Owned by the loop. */
  private @Nullable Session opened;

  private volatile long cluster;

  /** Why the last opening failed, or null if it did not. */
  private volatile @Nullable String obstacle;

  private int watchesUntilOpening;
  private int unreadableOpenings;
  private boolean tidied;
  private boolean parted;
  private int watchesAstray;

  /** The voters that the next or the present session goes by at its start, if not its log's. */
  private Session.@Nullable Presumption presumed;

  /** Of the session that was closed for that, until the next is open. */
  private @Nullable CallGate formerGate;

  private RatisConsensus(
      LogFolder folder, Network network, Loop loop, Loop wire, List<NodeId> controllers) {
    this.folder = folder;
    this.loop = loop;
    this.self = network.self();

    this.readmission = new Readmission(loop, network, controllers, () -> leader() != null);
    this.calls = new Calls(network, wire, folder::cluster);
    this.leaderWatch = new LeaderWatch(wire, network, new Candidacy());
  }

  /**
   * Claims the folder. The log itself opens in the background, once the controller has started.
   *
   * @param loop the controller's
   * @param wire for Raft's messages alone, so that a busy controller is not taken for a dead one
   */
  public static RatisConsensus open(
      Path folder, Network network, Loop loop, Loop wire, List<NodeId> controllers, DiskGate gate)
      throws IOException {

    return new RatisConsensus(
        LogFolder.open(folder, controllers, gate), network, loop, wire, controllers);
  }

  @Override
  public void start(Machine machine) {
    byte[] empty = machine.snapshot();
    readmission.restart(null);
    var _ =
        steward.scheduleWithFixedDelay(() -> watch(machine, empty), 0, WATCH_MILLIS, MILLISECONDS);
  }

  @Override
  public void propose(byte[] entry) {
    if (proposal.getAndSet(entry) == null) {
      onSteward(this::append);
    }
  }

  @Override
  public Standing standing() {
    readmission.reconsider();
    Floor floor = readmission.floor();
    return opened == null || floor == null || !readmission.admitted()
        ? Standing.UNSURE
        : opened.standing(floor.term());
  }

  @Override
  public byte @Nullable [] entryAt(long index) {
    return opened == null ? null : opened.entryAt(index);
  }

  @Override
  public @Nullable NodeId leader() {
    return opened == null || !readmission.admitted() || opened.lags() ? null : opened.leader();
  }

  @Override
  public boolean isShut() {
    return obstacle != null;
  }

  @Override
  public void doubtLeader() {
    leaderWatch.doubt();
  }

  @Override
  public @Nullable List<NodeId> voters() {
    return opened == null ? null : opened.voters();
  }

  @Override
  public void changeVoters(List<NodeId> from, List<NodeId> to) {
    onSteward(
        () -> {
          Session open = session;
          if (open != null) {
            open.changeVoters(from, to);
          }
        });
  }

  @Override
  public void suggest(List<NodeId> controllers) {
    readmission.suggest(controllers);
  }

  @Override
  public void belongTo(long id) {
    cluster = id;
  }

  @Override
  public void witness(NodeId node, Memory memory) {
    readmission.witness(node, memory);
  }

  @Override
  public List<String> waits() {
    String why = obstacle;
    if (why != null) {
      return List.of(
          "controller %s cannot open its log, and keeps trying: %s".formatted(self, why));
    }
    return opened != null && readmission.admitted() && opened.lags()
        ? List.of("controller " + self + " is behind its leader, and makes no progress")
        : readmission.waits();
  }

  @Override
  public @Nullable Prospect prospect() {
    return leader() == null ? readmission.prospect() : null;
  }

  @Override
  public boolean acceptLoss(long clockMillis) {
    Readmission.Log log = opened == null ? null : opened.sample();
    if (opened != null && log != null) {
      readmission.acceptLoss(clockMillis);
      // If the clock has gone back, the new era follows one that only the nodes remember.
      Floor floor = readmission.hasAcceptedLoss() ? readmission.floor() : null;
      long term =
          Math.max(Position.nextEra(log.term(), clockMillis), floor == null ? 0 : floor.term());
      opened.callGate().consentTo(Position.eraOf(term), log);
    }
    return readmission.hasAcceptedLoss();
  }

  /**
   * Hands the lead on, closes the log for good, and waits a little for another controller to keep
   * what it had promised. The node's network and the loop must still run.
   */
  public void part() {
    var done = new CountDownLatch(1);
    onSteward(() -> partOnSteward(done::countDown));
    try {
      if (!done.await(PARTING_MILLIS, MILLISECONDS)) {
        LOG.info(
            "The log of {} did not close in time, so its next start is as after a crash", self);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void partOnSteward(Runnable done) {
    parted = true;
    Session open = session;
    session = null;
    if (open == null) {
      done.run();
      return;
    }
    open.resign();
    loop.execute(() -> opened = null);
    Floor promised = open.close();
    List<NodeId> last = open.voters();
    boolean isVoid = open.callGate().isSuperseded() || open.isDismissed();
    loop.execute(isVoid ? done : () -> readmission.part(promised, last, done));
    loop.execute(() -> loop.schedule(KEEPER_NANOS, done));
  }

  @Override
  public void close() {
    steward.execute(this::closeSession);
    steward.shutdown();
    try {
      if (!steward.awaitTermination(10, SECONDS)) {
        LOG.warn("The controllers' log did not close in time");
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    calls.close();
  }

  private void onSteward(Runnable task) {
    try {
      steward.execute(task);
    } catch (RejectedExecutionException _) {
      // Closed.
    }
  }

  private void append() {
    byte[] entry = proposal.getAndSet(null);
    Session open = session;
    if (entry != null && open != null) {
      open.append(entry);
    }
  }

  private void watch(Machine machine, byte[] empty) {
    try {
      Session open = session;
      if (open == null) {
        if (!parted && --watchesUntilOpening < 0) {
          watchesUntilOpening = WATCHES_BETWEEN_OPENINGS;
          openSession(machine, empty);
        }
      } else if (open.callGate().isSuperseded()) {
        closeSession();
        folder.setAside("an operator had the other controllers go on without it");
      } else {
        look(open);
      }
    } catch (IOException e) {
      LOG.error("The controllers' log cannot use its disk: {}", e.toString());
    } catch (RuntimeException | Error e) {
      stopNode(e);
    }
  }

  private void look(Session open) throws IOException {
    String trouble = open.trouble(WATCH_MILLIS);
    if (trouble != null) {
      if (open.mayStand() && !open.isDismissed()) {
        LOG.error("The controllers' log has failed, and will be opened again: {}", trouble);
      } else {
        LOG.info("{} is no voter now, and opens its log again as a spare", self);
      }
      closeSession();
      return;
    }
    Floor floor = readmission.floor();
    List<NodeId> best = readmission.admitted() ? open.votersOfLog() : readmission.voters();
    watchesAstray = floor != null && isAstray(open, best) ? watchesAstray + 1 : 0;
    if (watchesAstray > WATCHES_ASTRAY) {
      reopenWith(open, best);
      return;
    }
    if (open.voters().equals(List.of(self)) && floor != null && open.isBeforeEraOf(floor.term())) {
      // Ratis learns of a term only from a peer's answer, or from its files as it opens.
      closeSession();
      folder.keep(new VoteFile.Vote(floor.term(), ""));
      return;
    }
    open.watchElection(WATCH_MILLIS);
    open.watchDisk(WATCH_MILLIS);
    if (cluster != 0 && readmission.admitted()) {
      if (folder.cluster() == 0) {
        folder.claimFor(cluster, open.voters());
      }
      if (!tidied) {
        tidied = true;
        folder.dropOlderAside();
      }
    }
  }

  /**
   * Ratis gives no vote to a candidate that it does not know, and none unless it knows itself. Nor
   * does it vote or stand if its log ends in the middle of the step that drops it, though that log
   * may be the only one that the others would vote for.
   */
  private boolean isAstray(Session open, List<NodeId> best) {
    return open.leader() == null
        && (presumed == null || !best.equals(presumed.voters()))
        && (!best.equals(open.voters()) || (best.contains(self) && !open.mayStand()));
  }

  private void reopenWith(Session open, List<NodeId> voters) {
    LOG.info("{} has no leader, and takes the voters to be {}", self, voters);
    Floor promised = close(open, readmission::reopen);
    presumed = open.presuming(voters, promised.end());
    formerGate = open.callGate();
    watchesAstray = 0;
    watchesUntilOpening = 0;
  }

  private void openSession(Machine machine, byte[] empty) throws IOException {
    machine.restore(empty);
    var vetting = new FloorRefusals(readmission::floor);
    Session opening;
    try {
      opening = Session.open(folder, presumed, calls, vetting, machine, this::stopNode);
    } catch (IOException failure) {
      obstacle = failure.getMessage();
      unreadableOpenings =
          failure instanceof Session.UnreadableException ? unreadableOpenings + 1 : 0;
      // The error may be a bad sector, or a sick volume that all the controllers share.
      if (unreadableOpenings >= UNREADABLE_OPENINGS && readmission.othersHold(folder.cluster())) {
        unreadableOpenings = 0;
        presumed = null;
        formerGate = null;
        folder.setAside("it cannot be read, and the others have theirs: " + obstacle);
      }
      throw failure;
    }
    obstacle = null;
    unreadableOpenings = 0;
    tidied = false;
    if (formerGate != null) {
      opening.callGate().keepConsentOf(formerGate);
      formerGate = null;
    }
    session = opening;
    loop.execute(
        () -> {
          opened = opening;
          readmission.opened(opening::sample);
        });
  }

  private void closeSession() {
    Session open = session;
    presumed = null;
    if (open != null) {
      var _ = close(open, readmission::restart);
    }
  }

  /** Gives the most that the session can have promised, also to the loop unless that is void. */
  private Floor close(Session open, Consumer<Floor> onLoop) {
    session = null;
    loop.execute(() -> opened = null);
    Floor promised = open.close();
    boolean mustAsk = open.callGate().isSuperseded() || open.isDismissed();
    loop.execute(mustAsk ? () -> readmission.restart(null) : () -> onLoop.accept(promised));
    return promised;
  }

  private void stopNode(Throwable cause) {
    loop.execute(
        () -> {
          throw new IllegalStateException("the controller cannot go on: " + cause, cause);
        });
  }

  /** A controller that may not vote yet is refused as any candidate is, by its own floor. */
  private final class Candidacy implements LeaderWatch.Follower {
    @Override
    public LeaderWatch.@Nullable View view() {
      Session open = session;
      Readmission.Log log = open == null ? null : open.sample();
      NodeId leader = open == null ? null : open.leader();
      return log == null || leader == null || leader.equals(self) || readmission.floor() == null
          ? null
          : new LeaderWatch.View(leader, log.term(), log.end(), log.voters());
    }

    @Override
    public long electionNanos() {
      return ElectionPace.WRITES_PER_ELECTION * folder.writeNanos();
    }

    @Override
    public void standAgainst(LeaderWatch.View view) {
      LOG.info("{} stands for election, since {} does not answer", self, view.leader());
      byte[] request = CallGate.handOver(view.leader(), self, view.end());
      onSteward(
          () -> {
            try {
              calls.call(self, Calls.Method.START_ELECTION, request, () -> {});
            } catch (IOException e) {
              LOG.warn("No election was started: {}", e.toString());
            }
          });
    }
  }
}
