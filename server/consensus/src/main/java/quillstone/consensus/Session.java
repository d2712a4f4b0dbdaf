package quillstone.consensus;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.AccessDeniedException;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.thirdparty.com.google.common.base.Throwables;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.control.admission.Floor;
import quillstone.control.admission.Readmission;
import quillstone.control.log.Consensus;
import quillstone.control.log.Position;
import quillstone.control.log.Standing;
import quillstone.model.cluster.NodeId;

/**
 * One life of a Ratis server. The methods that only report take no lock that is held over disk or
 * network, and any thread may call them. The rest are the steward's.
 */
final class Session {
  private static final Logger LOG = LoggerFactory.getLogger(Session.class);
  private static final RaftGroupId GROUP = RaftGroupId.valueOf(LogFolder.GROUP);
  private static final long SLOW_FSYNC_MILLIS = 300;
  private static final long APPLY_CHECK_NANOS = 1_000_000;

  private final LogFolder folder;
  private final RaftServer.Division division;
  private final RatisMachine machine;
  private final NetworkRpc rpc;
  private final CallGate callGate;
  private final Progress progress;
  private final ElectionPace pace;
  private final @Nullable Presumption presumed;

  /** Just past the log's end when it opened. */
  private final long presumedIndex;

  private final ClientId client = ClientId.randomId();
  private long lastCall;
  private long lastFlushed;
  private long stalledMillis;

  /**
   * The files could not be read, or Ratis would not start on them, though the disk took a write.
   */
  static final class UnreadableException extends IOException {
    UnreadableException(Throwable cause) {
      super(Throwables.getRootCause(cause).toString(), cause);
    }
  }

  /**
   * Voters for Ratis to go by in place of its log's, until a leader calls.
   *
   * @param ofLog those that the log itself names
   */
  record Presumption(List<NodeId> voters, List<NodeId> ofLog) {}

  private Session(
      LogFolder folder,
      RaftServer.Division division,
      RatisMachine machine,
      NetworkRpc rpc,
      FloorRefusals vetting,
      Progress progress,
      ElectionPace pace,
      @Nullable Presumption presumed,
      long presumedIndex) {
    this.presumed = presumed;
    this.presumedIndex = presumedIndex;
    this.folder = folder;
    this.division = division;
    this.machine = machine;
    this.rpc = rpc;
    this.progress = progress;
    this.pace = pace;
    pace.attach(division);

    long era = requireNonNullElse(end(), Position.START).era();
    this.callGate = new CallGate(division, machine, folder, vetting, progress, pace, era);
  }

  /** Opens the log. A failure gives up nothing, so the caller may try again. */
  static Session open(
      LogFolder folder,
      @Nullable Presumption presumed,
      Calls calls,
      FloorRefusals vetting,
      Consensus.Machine fed,
      Consumer<Throwable> onBrokenEntry)
      throws IOException {
    var progress = new Progress();
    var pace = new ElectionPace(folder::writeNanos);
    var rpc = new NetworkRpc(calls, vetting, progress, pace);
    var budget = new LogBudget(placeOf(rpc.self(), folder.controllers()));
    var machine = new RatisMachine(fed, folder, budget, rpc::announceCommit, onBrokenEntry);
    folder.checkWritable();
    StoredLog stored;
    try {
      stored = StoredLog.read(folder, fed);
      folder.restoreVote(stored.lastTerm());
    } catch (IOException failure) {
      throw explain(failure);
    }
    stored.mend();
    VoterEntries.forget(folder);
    if (presumed != null) {
      VoterEntries.presume(folder, presumed.voters, stored.lastIndex() + 1);
    }
    RaftServer server =
        start(folder, requireNonNullElse(fed.voters(), folder.controllers()), machine, rpc);
    try {
      if (machine.snapshotPosition().index() != stored.snapshotIndex()) {
        // Ratis takes a failure to read the folder for the lack of a snapshot.
        throw new IOException("the snapshot could not be read");
      }
      folder.syncAll();
      var session =
          new Session(
              folder,
              server.getDivision(GROUP),
              machine,
              rpc,
              vetting,
              progress,
              pace,
              presumed,
              stored.lastIndex() + 1);
      // A leader's first entry would put the presumed voters into its log.
      rpc.askForVotesWhile(() -> session.voters().equals(session.votersOfLog()));
      calls.serveWith(session.callGate);
      return session;
    } catch (IOException failure) {
      server.close();
      throw failure;
    }
  }

  private static int placeOf(NodeId self, List<NodeId> controllers) {
    return controllers.contains(self)
        ? controllers.indexOf(self)
        : Math.floorMod(self.name().hashCode(), 7);
  }

  private static RaftServer start(
      LogFolder folder, List<NodeId> controllers, RatisMachine machine, NetworkRpc rpc)
      throws IOException {

    // Ratis takes no group that lacks this server.
    List<NodeId> group = controllers.contains(rpc.self()) ? controllers : List.of();
    RaftServer server =
        RaftServer.newBuilder()
            .setServerId(RaftPeerId.valueOf(rpc.self().name()))
            .setGroup(RaftGroup.valueOf(GROUP, VoterEntries.peersOf(group)))
            .setOption(RaftStorage.StartupOption.RECOVER)
            .setStateMachine(machine)
            .setThreadGroup(threadsThatFail(machine))
            .setProperties(RatisSettings.properties(folder.ratisRoot()))
            .setParameters(NetworkRpcType.parametersFor(rpc))
            .build();
    try {
      server.start();
      return server;
    } catch (IOException | RuntimeException failure) {
      server.close();
      throw explain(failure);
    }
  }

  /** A leader's thread may throw once a failed write has closed the log. The node need not stop. */
  private static ThreadGroup threadsThatFail(RatisMachine machine) {
    return new ThreadGroup("ratis") {
      @Override
      public void uncaughtException(Thread thread, Throwable failure) {
        if (failure instanceof Error) {
          super.uncaughtException(thread, failure);
        } else {
          LOG.warn("{} has ended: {}", thread.getName(), failure.toString());
          machine.notifyLogFailed(failure, null);
        }
      }
    };
  }

  private static IOException explain(Exception failure) {
    boolean saysNothingOfTheFiles =
        Throwables.getCausalChain(failure).stream()
            .anyMatch(
                cause ->
                    cause instanceof Error
                        || cause instanceof OverlappingFileLockException
                        || cause instanceof AccessDeniedException);
    return saysNothingOfTheFiles
        ? new IOException(Throwables.getRootCause(failure))
        : new UnreadableException(failure);
  }

  /** Null once the log has closed. */
  Readmission.@Nullable Log sample() {
    Position end = end();
    // Read second: the voters may be ahead of the entries, and must not be behind them.
    return end == null
        ? null
        : new Readmission.Log(
            folder.cluster(),
            division.getInfo().getCurrentTerm(),
            end,
            votersOfLog(),
            votersIndex());
  }

  /** For the next session. Ask once this one has closed, where its log then ended. */
  Presumption presuming(List<NodeId> voters, Position end) {
    return new Presumption(voters, votersOfLog(end));
  }

  /** By the last entry that names any, committed or not. */
  List<NodeId> votersOfLog() {
    return votersOfLog(requireNonNullElse(end(), Position.START));
  }

  private List<NodeId> votersOfLog(Position end) {
    boolean stillPresumes =
        end.index() < presumedIndex && division.getRaftConf().getLogEntryIndex() == presumedIndex;
    return presumed != null && stillPresumes ? presumed.ofLog : voters();
  }

  /** Those that Ratis goes by: the log's, or the presumed. */
  List<NodeId> voters() {
    RatisMachine.Seated seated = machine.seated();
    RaftConfiguration configuration = division.getRaftConf();
    if (seated != null && configuration.getLogEntryIndex() < seated.index()) {
      return seated.voters();
    }
    return configuration.getCurrentPeers().isEmpty()
        ? folder.controllers()
        : VoterEntries.of(configuration);
  }

  private long votersIndex() {
    RatisMachine.Seated seated = machine.seated();
    return Math.max(
        division.getRaftConf().getLogEntryIndex(), seated == null ? -1 : seated.index());
  }

  /** Whether Ratis would let it stand. Otherwise it waits for a leader's call, or closes. */
  boolean mayStand() {
    RaftConfiguration configuration = division.getRaftConf();
    return VoterEntries.of(configuration).contains(rpc.self())
        && configuration.getCurrentPeers().stream()
            .anyMatch(peer -> peer.getId().equals(division.getId()));
  }

  boolean isDismissed() {
    return rpc.isDismissed();
  }

  /** Takes one step, unless another is under way. Ratis first gives a newcomer the log. */
  void changeVoters(List<NodeId> from, List<NodeId> to) {
    if (!to.contains(rpc.self())) {
      // A leader that removes itself closes its log, and leaves the others to their timers.
      rpc.followersPast(division.getRaftLog().getLastCommittedIndex() - 1).stream()
          .findFirst()
          .ifPresent(this::handOver);
      return;
    }
    var step =
        SetConfigurationRequest.Arguments.newBuilder()
            .setMode(SetConfigurationRequest.Mode.COMPARE_AND_SET)
            .setServersInCurrentConf(VoterEntries.peersOf(from))
            .setServersInNewConf(VoterEntries.peersOf(to))
            .build();
    try {
      var _ =
          division
              .getRaftServer()
              .setConfigurationAsync(
                  new SetConfigurationRequest(client, division.getId(), GROUP, ++lastCall, step));
    } catch (IOException e) {
      LOG.debug("The voters were not changed: {}", e.toString());
    }
  }

  private @Nullable Position end() {
    TermIndex last;
    try {
      last = division.getRaftLog().getLastEntryTermIndex();
    } catch (IllegalStateException closed) {
      return null;
    }
    // Read second: a snapshot may take the place of the entries in between.
    Position snapshot = machine.snapshotPosition();
    return last == null ? snapshot : snapshot.max(new Position(last.getTerm(), last.getIndex()));
  }

  Standing standing(long floorTerm) {
    DivisionInfo info = division.getInfo();
    long term = info.getCurrentTerm();
    boolean leads = info.isLeaderReady() && term >= floorTerm;
    long committed = division.getRaftLog().getLastCommittedIndex();
    Position end = end();
    // Read again, since the role and the bound must be of this term and of an open log.
    if (info.getCurrentTerm() != term || end == null || hasFailed()) {
      return Standing.UNSURE;
    }
    return new Standing(
        leads ? Standing.Rank.LEADER : Standing.Rank.FOLLOWER,
        Math.max(term, floorTerm),
        leads ? committed : Math.max(committed, end.index()));
  }

  /** Ask only for the last few entries, which Ratis keeps in memory. */
  byte @Nullable [] entryAt(long index) {
    try {
      LogEntryProto entry = division.getRaftLog().get(index);
      boolean beginsStep = entry != null && entry.getConfigurationEntry().getOldPeersCount() > 0;
      return entry == null || beginsStep
          ? null
          : entry.getStateMachineLogEntry().getLogData().toByteArray();
    } catch (IOException | IllegalStateException closed) {
      return null;
    }
  }

  @Nullable NodeId leader() {
    RaftPeerId leader = division.getInfo().getLeaderId();
    return leader == null ? null : new NodeId(leader.toString());
  }

  boolean isBeforeEraOf(long term) {
    return Position.eraOf(division.getInfo().getCurrentTerm()) < Position.eraOf(term);
  }

  boolean hasFailed() {
    return machine.logHasFailed() || !division.getInfo().isAlive();
  }

  boolean lags() {
    return progress.lags();
  }

  /** Why the log must be opened again, or null if it need not. Call it at every watch. */
  @Nullable String trouble(long elapsedMillis) {
    DivisionInfo info = division.getInfo();
    if (!mayStand()) {
      progress.tookPartInElection();
    }
    RatisMachine.Seated seated = machine.seated();
    RaftConfiguration configuration = division.getRaftConf();
    if (seated != null
        && !configuration.getCurrentPeers().isEmpty()
        && configuration.getLogEntryIndex() < seated.index()
        && !seated.voters().equals(VoterEntries.of(configuration))) {
      // After a snapshot, Ratis may fall back to voters that it had before.
      return "it goes by %s, and has applied %s".formatted(configuration, seated);
    }
    return hasFailed()
        ? "it could not write or read"
        : progress.watch(
            elapsedMillis, info.isLeader(), info.getLastAppliedIndex(), machine.isApplying());
  }

  /** Keeps a slow election from being hurried, or taken for idleness. Call it at every watch. */
  void watchElection(long elapsedMillis) throws IOException {
    if (leader() != null) {
      pace.ended();
    } else if (pace.wantsMeasure()) {
      try {
        folder.checkWritable();
      } finally {
        pace.measured();
      }
    }
    if (progress.isHalfIdle(elapsedMillis)) {
      // Ratis may be writing its term. That takes no longer than this, and no watch counts
      // meanwhile.
      folder.checkWritable();
    }
  }

  CallGate callGate() {
    return callGate;
  }

  void append(byte[] entry) {
    RaftClientRequest request =
        RaftClientRequest.newBuilder()
            .setClientId(client)
            .setServerId(division.getId())
            .setGroupId(GROUP)
            .setCallId(++lastCall)
            .setMessage(Message.valueOf(ByteString.copyFrom(entry)))
            .setType(RaftClientRequest.writeRequestType())
            .build();
    try {
      // The server would hand this to a pool and wait. Its division takes it on this thread.
      var _ = ((RaftClientAsynchronousProtocol) division).submitClientRequestAsync(request);
    } catch (IOException | RuntimeException e) {
      LOG.warn("An entry was not appended: {}", e.toString());
    }
  }

  /**
   * Hands the lead on if this leader's fsync is slow while a majority's is not. Ratis commits
   * nothing that the leader has not flushed, yet goes on sending heartbeats. If every disk is slow,
   * an election would only add to the wait.
   */
  void watchDisk(long elapsedMillis) {
    long flushed = division.getRaftLog().getFlushIndex();
    List<RaftPeerId> ahead = rpc.followersPast(flushed);
    boolean stalled = division.getInfo().isLeader() && flushed == lastFlushed && !ahead.isEmpty();
    lastFlushed = flushed;
    stalledMillis = stalled ? stalledMillis + elapsedMillis : 0;
    if (stalledMillis >= SLOW_FSYNC_MILLIS && ahead.size() > voters().size() / 2) {
      stalledMillis = 0;
      LOG.warn("The leader's disk is slow, so it hands over to {}", ahead.getFirst());
      handOver(ahead.getFirst());
    }
  }

  /**
   * Spares the others their timers, if this one leads and they can go on without it. It blocks
   * until one of them leads, or the attempt has had its time.
   */
  void resign() {
    DivisionInfo info = division.getInfo();
    List<RaftPeerId> fit = rpc.liveFollowersPast(division.getRaftLog().getLastCommittedIndex() - 1);
    if (!info.isLeader() || fit.size() <= voters().size() / 2) {
      return;
    }
    handOver(fit.getFirst());
    long endNanos = System.nanoTime() + MILLISECONDS.toNanos(SLOW_FSYNC_MILLIS);
    while ((info.isLeader() || leader() == null) && System.nanoTime() - endNanos < 0) {
      LockSupport.parkNanos(APPLY_CHECK_NANOS);
    }
  }

  /** Gives the most that this server can have promised. */
  Floor close() {
    callGate.close();
    StuckApplier.guardAgainst(division);
    Position flushed = flushed();
    try {
      division.getRaftServer().close();
    } catch (IOException e) {
      LOG.warn("The controllers' log did not close cleanly: {}", e.toString());
    }
    // A leader counts its own flush toward a commit until the very end.
    boolean flushedMore = division.getRaftLog().getFlushIndex() > flushed.index();
    return new Floor(division.getInfo().getCurrentTerm(), flushedMore ? flushed() : flushed);
  }

  /** No entry is acknowledged before it is flushed. */
  private Position flushed() {
    RaftLog log = division.getRaftLog();
    long index = log.getFlushIndex();
    Position snapshot = machine.snapshotPosition();
    if (index <= snapshot.index()) {
      return snapshot;
    }
    try {
      TermIndex entry = log.getTermIndex(index);
      if (entry != null) {
        return new Position(entry.getTerm(), index);
      }
    } catch (IllegalStateException _) {
      // A leader's failed write closes the log.
    }
    return new Position(division.getInfo().getCurrentTerm(), index);
  }

  private void handOver(RaftPeerId successor) {
    try {
      var _ =
          division
              .getRaftServer()
              .transferLeadershipAsync(
                  new TransferLeadershipRequest(
                      client, division.getId(), GROUP, ++lastCall, successor, SLOW_FSYNC_MILLIS));
    } catch (IOException e) {
      LOG.warn("The lead was not handed over: {}", e.toString());
    }
  }
}
