package quillstone.consensus;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.jspecify.annotations.Nullable;
import quillstone.consensus.Calls.Method;
import quillstone.model.cluster.NodeId;

/** The calls that one Ratis server makes, on its own threads. {@link CallGate} takes them. */
final class NetworkRpc implements RaftServerRpc, ServerFactory {
  private final Calls calls;
  private final FloorRefusals vetting;
  private final Progress progress;
  private final ElectionPace pace;

  /** The latest for each follower. Those of an earlier term are no longer running. */
  private final Map<RaftPeerId, LogAppender> appenders = new ConcurrentHashMap<>();

  /** Those whose latest call has failed or is under way. */
  private final Set<RaftPeerId> unanswered = ConcurrentHashMap.newKeySet();

  private volatile boolean dismissed;
  private volatile BooleanSupplier mayAskForVotes = () -> false;

  NetworkRpc(Calls calls, FloorRefusals vetting, Progress progress, ElectionPace pace) {
    this.pace = pace;
    this.progress = progress;
    this.calls = calls;
    this.vetting = vetting;
  }

  /** Until this is called, the server asks for no vote. */
  void askForVotesWhile(BooleanSupplier condition) {
    mayAskForVotes = condition;
  }

  NodeId self() {
    return calls.self();
  }

  /** Tells the followers of a commit now, where Ratis would wait for the next heartbeat. */
  void announceCommit() {
    appenders.values().stream()
        .filter(LogAppender::isRunning)
        .forEach(LogAppender::triggerHeartbeat);
  }

  /** The followers that have flushed entries past the index. */
  List<RaftPeerId> followersPast(long index) {
    return appenders.values().stream()
        .filter(appender -> appender.isRunning() && appender.getFollower().getMatchIndex() > index)
        .map(LogAppender::getFollowerId)
        .toList();
  }

  /** Those of them that have answered lately. */
  List<RaftPeerId> liveFollowersPast(long index) {
    return followersPast(index).stream()
        .filter(
            id ->
                requireNonNull(appenders.get(id))
                        .getFollower()
                        .getLastRpcResponseTime()
                        .elapsedTimeMs()
                    < 2 * RatisSettings.TIMEOUT_MILLIS)
        .toList();
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    progress.callBegan();
    try {
      RequestVoteReplyProto refusal = vetting.refusalOf(request);
      if (refusal != null) {
        return refusal;
      }
      if (!mayAskForVotes.getAsBoolean()) {
        throw new IOException("it goes by other voters than its log has");
      }
      return request.getPreVote() ? askWhetherToStand(request) : stand(request);
    } finally {
      progress.callEnded();
    }
  }

  private RequestVoteReplyProto askWhetherToStand(RequestVoteRequestProto request)
      throws IOException {
    pace.awaitTurn();
    RequestVoteReplyProto reply = askForVote(request);
    if (reply.getServerReply().getSuccess()) {
      pace.prepareToStand();
    }
    return reply;
  }

  private RequestVoteReplyProto stand(RequestVoteRequestProto request) throws IOException {
    long began = System.nanoTime();
    try {
      return askForVote(request);
    } catch (InterruptedIOException timeout) {
      pace.cutShort(System.nanoTime() - began);
      // After a hand-over, Ratis stands again and again without asking first.
      pace.prepareToStand();
      throw timeout;
    } finally {
      pace.voted();
    }
  }

  private RequestVoteReplyProto askForVote(RequestVoteRequestProto request) throws IOException {
    // Its own vote must be durable first, and a controller on a stalled disk should not stand.
    Method readiness = request.getPreVote() ? Method.PASS_GATE : Method.SYNC;
    calls.call(self(), readiness, new byte[0], () -> {});
    // Ratis ignores the vote of an empty log, in case it was wiped. The floor is the better guard,
    // and two wiped controllers must be able to elect the third.
    var reply =
        RequestVoteReplyProto.parseFrom(call(request.getServerRequest(), Method.VOTE, request));
    if (reply.getShouldShutdown()) {
      dismissed = true;
    }
    return reply.toBuilder().clearLastEntry().build();
  }

  /** Whether a leader has said that this controller is no voter any more, which closes its log. */
  boolean isDismissed() {
    return dismissed;
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request)
      throws IOException {
    LogAppender appender = appenderFor(request.getServerRequest());
    var reply =
        AppendEntriesReplyProto.parseFrom(call(request.getServerRequest(), Method.APPEND, request));
    if (appender == null || !appender.isRunning()) {
      throw new IOException("this controller no longer leads");
    }
    FollowerInfo follower = appender.getFollower();
    if (reply.getResult() == AppendResult.NOT_LEADER) {
      // Given this reply, an appender waits for the server's lock. A leader that steps down holds
      // that lock for 5 s while it waits for its appenders.
      appender.getLeaderState().onFollowerTerm(follower, reply.getTerm());
      throw new IOException(follower.getId() + " is in term " + reply.getTerm());
    }
    if (reply.getResult() == AppendResult.INCONSISTENCY
        && reply.getNextIndex() <= follower.getMatchIndex()) {
      // Its disk has gone back. Ratis would go on counting the lost entries, and returning to the
      // place after them. This is the one call that lowers the match index.
      follower.setSnapshotIndex(RaftLog.INVALID_LOG_INDEX);
    }
    return reply;
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request)
      throws IOException {
    return InstallSnapshotReplyProto.parseFrom(
        call(request.getServerRequest(), Method.INSTALL_SNAPSHOT, request));
  }

  @Override
  public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
      throws IOException {
    return StartLeaderElectionReplyProto.parseFrom(
        call(request.getServerRequest(), Method.START_ELECTION, request));
  }

  @Override
  public LogAppender newLogAppender(RaftServer.Division server, LeaderState state, FollowerInfo f) {
    LogAppender appender = ServerFactory.super.newLogAppender(server, state, f);
    LogAppender replaced = appenders.put(f.getId(), appender);
    // Ratis also gives up the sender to a newcomer that takes no entries, through no fault here.
    boolean followerFailed = unanswered.remove(f.getId());
    if (replaced != null && replaced.getLeaderState().equals(state) && !followerFailed) {
      progress.senderFailed();
    }
    return appender;
  }

  @Override
  public RaftServerRpc newRaftServerRpc(RaftServer server) {
    return this;
  }

  @Override
  public RpcType getRpcType() {
    return new NetworkRpcType();
  }

  /** Peers are reached by name, so this is never used. */
  @Override
  public InetSocketAddress getInetSocketAddress() {
    return InetSocketAddress.createUnresolved(self().name(), 0);
  }

  @Override
  public void addRaftPeers(Collection<RaftPeer> peers) {}

  @Override
  public void handleException(RaftPeerId peer, Exception e, boolean reconnect) {}

  @Override
  public void start() {}

  @Override
  public void close() {
    calls.serveWith(null);
  }

  private byte[] call(RaftRpcRequestProto header, Method method, MessageLite request)
      throws IOException {
    LogAppender appender = appenderFor(header);
    // A follower that is slow to flush is still there, and no reason for the leader to step down.
    Runnable onWord =
        appender == null ? () -> {} : appender.getFollower()::updateLastRpcResponseTime;
    var to = new NodeId(header.getReplyId().toStringUtf8());
    var peer = RaftPeerId.valueOf(header.getReplyId());
    unanswered.add(peer);
    byte[] reply = calls.call(to, method, request.toByteArray(), onWord);
    unanswered.remove(peer);
    return reply;
  }

  private @Nullable LogAppender appenderFor(RaftRpcRequestProto header) {
    return appenders.get(RaftPeerId.valueOf(header.getReplyId()));
  }
}
