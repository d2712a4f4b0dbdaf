package quillstone.consensus;

import java.io.IOException;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.AccessDeniedException;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.thirdparty.com.google.common.base.Throwables;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.control.admission.Readmission;
import quillstone.control.log.Consensus;
import quillstone.control.log.Position;
import quillstone.control.log.Standing;
import quillstone.control.log.StoredFormat.UnknownVersionException;
import quillstone.model.cluster.NodeId;

/**
 * One life of a Ratis server. The methods that only report take no lock that is held over disk or
 * network, and any thread may call them. The rest are the steward's.
 */
final class Session {
  private static final Logger LOG = LoggerFactory.getLogger(Session.class);
  private static final RaftGroupId GROUP = RaftGroupId.valueOf(LogFolder.GROUP);
  private static final long SLOW_FSYNC_MILLIS = 300;

  private final LogFolder folder;
  private final RaftServer.Division division;
  private final RatisMachine machine;
  private final NetworkRpc rpc;
  private final Doorkeeper doorkeeper;
  private final int majority;
  private final ClientId client = ClientId.randomId();
  private long lastCall;
  private long lastFlushed;
  private long stalledMillis;

  private Session(
      LogFolder folder,
      RaftServer.Division division,
      RatisMachine machine,
      NetworkRpc rpc,
      Vetting vetting) {
    this.doorkeeper = new Doorkeeper(division, machine, folder, vetting);
    this.folder = folder;
    this.division = division;
    this.machine = machine;
    this.rpc = rpc;
    this.majority = division.getGroup().getPeers().size() / 2 + 1;
  }

  /** Opens the log. One that is damaged is set aside, and the result is then null. */
  static @Nullable Session open(
      LogFolder folder,
      List<NodeId> controllers,
      Calls calls,
      Vetting vetting,
      Consensus.Machine fed,
      Consumer<Throwable> onBrokenEntry)
      throws IOException {
    var rpc = new NetworkRpc(calls, vetting);
    var machine = new RatisMachine(fed, folder, rpc::announceCommit, onBrokenEntry);
    folder.checkWritable();
    folder.restoreVote();
    List<RaftPeer> peers =
        controllers.stream().map(node -> RaftPeer.newBuilder().setId(node.name()).build()).toList();
    RaftServer server =
        RaftServer.newBuilder()
            .setServerId(RaftPeerId.valueOf(rpc.self().name()))
            .setGroup(RaftGroup.valueOf(GROUP, peers))
            .setOption(RaftStorage.StartupOption.RECOVER)
            .setStateMachine(machine)
            .setProperties(
                RatisSettings.properties(folder.ratisRoot(), controllers.indexOf(rpc.self())))
            .setParameters(NetworkRpcType.parametersFor(rpc))
            .build();
    try {
      server.start();
      var session = new Session(folder, server.getDivision(GROUP), machine, rpc, vetting);
      session.checkNothingIsMissing();
      folder.syncAll();
      calls.serveWith(session.doorkeeper);
      return session;
    } catch (IOException | RuntimeException failure) {
      server.close();
      for (Throwable cause : Throwables.getCausalChain(failure)) {
        if (cause instanceof UnknownVersionException refusal) {
          throw refusal;
        }
        if (cause instanceof Error
            || cause instanceof OverlappingFileLockException
            || cause instanceof AccessDeniedException
            || isLackOfResources(cause)) {
          throw new IOException(cause);
        }
      }
      // Only on a disk that works does the failure show that the files are at fault.
      folder.checkWritable();
      folder.setAside(Throwables.getRootCause(failure).toString());
      return null;
    }
  }

  /** Such a failure may be over before the disk is checked, and says nothing of the files. */
  private static boolean isLackOfResources(Throwable cause) {
    String message = String.valueOf(cause.getMessage());
    return Stream.of("No space left", "quota exceeded", "Too many open files")
        .anyMatch(message::contains);
  }

  /** Null once the log has closed. */
  Readmission.@Nullable Log sample() {
    Position end = end();
    return end == null
        ? null
        : new Readmission.Log(folder.cluster(), division.getInfo().getCurrentTerm(), end);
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
      return entry == null ? null : entry.getStateMachineLogEntry().getLogData().toByteArray();
    } catch (IOException | IllegalStateException closed) {
      return null;
    }
  }

  @Nullable NodeId leader() {
    RaftPeerId leader = division.getInfo().getLeaderId();
    return leader == null ? null : new NodeId(leader.toString());
  }

  boolean hasFailed() {
    return machine.logHasFailed() || !division.getInfo().isAlive();
  }

  Doorkeeper doorkeeper() {
    return doorkeeper;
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
    if (stalledMillis >= SLOW_FSYNC_MILLIS && ahead.size() >= majority) {
      stalledMillis = 0;
      LOG.warn("The leader's disk is slow, so it hands over to {}", ahead.getFirst());
      handOver(ahead.getFirst());
    }
  }

  void close() {
    try {
      division.getRaftServer().close();
    } catch (IOException e) {
      LOG.warn("The controllers' log did not close cleanly: {}", e.toString());
    }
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

  /** Ratis would start on a log whose snapshot is gone, and wait for ever to apply it. */
  private void checkNothingIsMissing() throws IOException {
    RaftLog log = division.getRaftLog();
    if (log.getStartIndex() > machine.snapshotPosition().index() + 1) {
      throw new IOException("no snapshot covers the entries before " + log.getStartIndex());
    }
  }
}
