package quillstone.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.ProtoUtils;
import org.jspecify.annotations.Nullable;
import quillstone.control.admission.Readmission;
import quillstone.control.log.Position;
import quillstone.model.cluster.NodeId;

/**
 * Takes other controllers' calls to one Ratis server. It lets in those that the floor allows, and
 * answers none before what it changed is durable. Runs on the thread of {@link Calls}.
 */
final class CallGate implements Calls.Handler {
  private record Consent(long era, long lastIndex) {}

  private static final byte[] NOTHING = new byte[0];
  private static final long CLOSE_CHECK_MILLIS = 100;

  private final RaftServer.Division division;
  private final RaftServer server;
  private final RatisMachine machine;
  private final LogFolder folder;
  private final FloorRefusals vetting;
  private final Progress progress;
  private final ElectionPace pace;
  private VoteFile.Vote kept = new VoteFile.Vote(-1, "");

  /** The latest era that the log is known to belong in. */
  private long era;

  private volatile @Nullable Consent consent;
  private volatile boolean superseded;
  private volatile boolean closed;

  CallGate(
      RaftServer.Division division,
      RatisMachine machine,
      LogFolder folder,
      FloorRefusals vetting,
      Progress progress,
      ElectionPace pace,
      long era) {
    this.division = division;
    this.server = division.getRaftServer();
    this.machine = machine;
    this.folder = folder;
    this.vetting = vetting;
    this.progress = progress;
    this.pace = pace;
    this.era = era;
  }

  /**
   * Notes that this log was at hand, as far as it then went, when the operator accepted a loss. Any
   * thread may call it.
   */
  void consentTo(long newEra, Readmission.Log log) {
    consent = new Consent(newEra, log.end().index());
  }

  /** For the same log, opened again with other voters. */
  void keepConsentOf(CallGate earlier) {
    consent = earlier.consent;
  }

  /** The call by which a leader whose log ends there has a follower stand at once. */
  static byte[] handOver(NodeId leader, NodeId follower, Position end) {
    return StartLeaderElectionRequestProto.newBuilder()
        .setServerRequest(
            RaftRpcRequestProto.newBuilder()
                .setRequestorId(ByteString.copyFromUtf8(leader.name()))
                .setReplyId(ByteString.copyFromUtf8(follower.name()))
                .setRaftGroupId(
                    ProtoUtils.toRaftGroupIdProtoBuilder(RaftGroupId.valueOf(LogFolder.GROUP))))
        .setLeaderLastEntry(TermIndex.valueOf(end.term(), end.index()).toProto())
        .build()
        .toByteArray();
  }

  /** No answer is given from now on, not even to a call under way. Any thread may call it. */
  void close() {
    closed = true;
  }

  /** Whether the others have gone on without entries that this controller may have applied. */
  boolean isSuperseded() {
    return superseded;
  }

  @Override
  public byte[] handle(Calls.Method method, byte[] request) throws IOException {
    // Another's request for a vote is no sign that this server would ever stand itself.
    boolean counts = method != Calls.Method.VOTE;
    if (counts) {
      progress.callBegan();
    }
    try {
      checkOpen();
      byte[] reply = serve(method, request);
      checkOpen();
      return reply;
    } finally {
      if (counts) {
        progress.callEnded();
      }
    }
  }

  private void checkOpen() throws IOException {
    if (closed) {
      throw new IOException("its log is being closed");
    }
  }

  private byte[] serve(Calls.Method method, byte[] request) throws IOException {
    return switch (method) {
      case VOTE -> vote(RequestVoteRequestProto.parseFrom(request)).toByteArray();
      case APPEND -> append(AppendEntriesRequestProto.parseFrom(request)).toByteArray();
      case INSTALL_SNAPSHOT ->
          install(InstallSnapshotRequestProto.parseFrom(request)).toByteArray();
      case START_ELECTION -> {
        folder.passGate();
        pace.prepareToStand();
        yield server
            .startLeaderElection(StartLeaderElectionRequestProto.parseFrom(request))
            .toByteArray();
      }
      case PASS_GATE -> {
        folder.passGate();
        yield NOTHING;
      }
      case SYNC -> {
        keepVote();
        yield NOTHING;
      }
    };
  }

  private RequestVoteReplyProto vote(RequestVoteRequestProto request) throws IOException {
    RequestVoteReplyProto refusal = vetting.refusalOf(request);
    if (refusal != null) {
      return refusal;
    }
    folder.passGate();
    RequestVoteReplyProto reply = server.requestVote(request);
    if (!request.getPreVote()) {
      keepVote();
      pace.voted();
    }
    if (reply.getServerReply().getSuccess()) {
      if (request.getPreVote()) {
        pace.yieldIn(request.getCandidateTerm());
      }
      progress.tookPartInElection();
    }
    return reply;
  }

  private AppendEntriesReplyProto append(AppendEntriesRequestProto request) throws IOException {
    AppendEntriesReplyProto refusal = vetting.refusalOf(request);
    if (refusal != null) {
      return refusal;
    }
    checkEra(request.getLeaderTerm());
    if (request.getLeaderTerm() > kept.term()) {
      folder.passGate();
    }
    truncateBeforeVoters(request);
    AppendEntriesReplyProto reply =
        wouldHideVoters(request)
            ? confirm(request)
            : await(server.appendEntriesAsync(withSafeCommit(request)));
    keepVote();
    if (reply.getResult() != AppendEntriesReplyProto.AppendResult.NOT_LEADER) {
      progress.leaderHasCommitted(request.getLeaderCommit());
    }
    return reply;
  }

  /**
   * Ratis notes the voters that new entries name, then cuts off the old entries that conflict with
   * them, and forgets every voter from there on. So the cut is made by a call of its own.
   */
  private void truncateBeforeVoters(AppendEntriesRequestProto request) throws IOException {
    List<LogEntryProto> entries = request.getEntriesList();
    if (entries.stream().noneMatch(LogEntryProto::hasConfigurationEntry)) {
      return;
    }
    for (int place = 0; place < entries.size(); place++) {
      TermIndex own = division.getRaftLog().getTermIndex(entries.get(place).getIndex());
      if (own != null && own.getTerm() != entries.get(place).getTerm()) {
        var cut =
            request.toBuilder()
                .clearEntries()
                .addAllEntries(entries.subList(0, place + 1))
                // Ratis refuses a request that begins with a committed entry, as the next would.
                .setLeaderCommit(
                    Math.min(request.getLeaderCommit(), entries.getFirst().getIndex() - 1));
        var _ = await(server.appendEntriesAsync(cut.build()));
        return;
      }
    }
  }

  /**
   * Given entries that its log has already, Ratis keeps the later ones but forgets the voters that
   * they name. A leader sends a former voter its whole log again, piece by piece.
   */
  private boolean wouldHideVoters(AppendEntriesRequestProto request) {
    if (request.getEntriesCount() == 0) {
      return false;
    }
    TermIndex last = TermIndex.valueOf(request.getEntriesList().getLast());
    return last.getIndex() < division.getRaftConf().getLogEntryIndex()
        && last.getIndex() <= division.getRaftLog().getFlushIndex()
        && last.equals(division.getRaftLog().getTermIndex(last.getIndex()));
  }

  /** Answers for such entries without passing them on. */
  private AppendEntriesReplyProto confirm(AppendEntriesRequestProto request) throws IOException {
    TermIndex last = TermIndex.valueOf(request.getEntriesList().getLast());
    AppendEntriesReplyProto reply =
        await(
            server.appendEntriesAsync(
                request.toBuilder().clearEntries().setPreviousLog(last.toProto()).build()));
    return reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS
        ? reply.toBuilder()
            .setIsHearbeat(false)
            .setMatchIndex(last.getIndex())
            .setNextIndex(last.getIndex() + 1)
            .build()
        : reply;
  }

  /**
   * Ratis takes a request that names no previous entry to follow entry 0. It would count one entry
   * too many as committed, though that one may be a deposed leader's, and then never replace it.
   */
  private static AppendEntriesRequestProto withSafeCommit(AppendEntriesRequestProto request) {
    return request.hasPreviousLog()
        ? request
        : request.toBuilder()
            .setLeaderCommit(Math.min(request.getLeaderCommit(), request.getEntriesCount() - 1L))
            .build();
  }

  /**
   * If a flush fails, Ratis never completes the earlier entries of that batch. This thread serves
   * the next server too, so it must not wait for them.
   */
  private <T> T await(Future<T> reply) throws IOException {
    while (true) {
      try {
        return reply.get(CLOSE_CHECK_MILLIS, MILLISECONDS);
      } catch (TimeoutException _) {
        checkOpen();
      } catch (ExecutionException e) {
        throw new IOException(e.getCause());
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted in an append");
      }
    }
  }

  private InstallSnapshotReplyProto install(InstallSnapshotRequestProto request)
      throws IOException {
    if (!vetting.floor().allowsLeader(request.getLeaderTerm())) {
      throw new IOException("the leader's term is over");
    }
    checkEra(request.getLeaderTerm());
    folder.passGate();
    InstallSnapshotReplyProto reply = server.installSnapshot(request);
    machine.noteLatestSnapshot();
    keepVote();
    try {
      folder.syncAll();
    } catch (IOException e) {
      // A second fsync would prove nothing. Opening the log writes the snapshot anew.
      machine.notifyLogFailed(e, null);
      throw e;
    }
    return reply;
  }

  /** Ratis acts on a vote only once it has stored it, but on a term even if it could not. */
  private void keepVote() throws IOException {
    long term = division.getInfo().getCurrentTerm();
    RaftStorageMetadata stored = division.getRaftLog().loadMetadata();
    var vote =
        stored.getTerm() >= term
            ? new VoteFile.Vote(stored.getTerm(), stored.getVotedFor().toString())
            : new VoteFile.Vote(term, "");
    if (!vote.equals(kept)) {
      folder.keep(vote);
      kept = vote;
    }
  }

  /** Ratis never takes back what it has applied, so such a log must be given up whole. */
  private void checkEra(long leaderTerm) throws IOException {
    TermIndex applied = machine.getLastAppliedTermIndex();
    long leaderEra = Position.eraOf(leaderTerm);
    if (leaderEra > era) {
      Consent given = consent;
      boolean wasAtHand =
          given != null && given.era >= leaderEra && applied.getIndex() <= given.lastIndex;
      if (!wasAtHand && applied.getTerm() > 0 && Position.eraOf(applied.getTerm()) < leaderEra) {
        superseded = true;
        throw new IOException("its log is from before the accepted loss");
      }
      era = leaderEra;
    }
  }
}
