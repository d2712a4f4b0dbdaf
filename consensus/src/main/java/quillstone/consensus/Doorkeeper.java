package quillstone.consensus;

import java.io.IOException;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import quillstone.control.log.Position;

/**
 * Takes other controllers' calls to one Ratis server. It lets in those that the floor allows, and
 * answers none before what it changed is durable. Runs on the thread of {@link Calls}.
 */
final class Doorkeeper implements Calls.Handler {
  private static final byte[] NOTHING = new byte[0];

  private final RaftServer.Division division;
  private final RaftServer server;
  private final RatisMachine machine;
  private final LogFolder folder;
  private final Vetting vetting;
  private VoteFile.Vote kept = new VoteFile.Vote(-1, "");
  private volatile long consentedEra;
  private volatile boolean superseded;

  Doorkeeper(
      RaftServer.Division division, RatisMachine machine, LogFolder folder, Vetting vetting) {
    this.division = division;
    this.server = division.getRaftServer();
    this.machine = machine;
    this.folder = folder;
    this.vetting = vetting;
  }

  /** Notes that this log was at hand when the operator accepted a loss. Any thread may call it. */
  void consentToNextEra() {
    consentedEra = Position.eraOf(Position.nextEra(division.getInfo().getCurrentTerm()));
  }

  /** Whether the others have gone on without entries that this controller may have applied. */
  boolean isSuperseded() {
    return superseded;
  }

  @Override
  public byte[] handle(Calls.Method method, byte[] request) throws IOException {
    return switch (method) {
      case VOTE -> vote(RequestVoteRequestProto.parseFrom(request)).toByteArray();
      case APPEND -> append(AppendEntriesRequestProto.parseFrom(request)).toByteArray();
      case INSTALL_SNAPSHOT ->
          install(InstallSnapshotRequestProto.parseFrom(request)).toByteArray();
      case START_ELECTION -> {
        folder.passGate();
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
    AppendEntriesReplyProto reply = server.appendEntries(request);
    keepVote();
    return reply;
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
    folder.syncAll();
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
    long applied = machine.getLastAppliedTermIndex().getTerm();
    long era = Position.eraOf(leaderTerm);
    if (era > consentedEra) {
      if (applied > 0 && Position.eraOf(applied) < era) {
        superseded = true;
        throw new IOException("its log is from before the accepted loss");
      }
      consentedEra = era;
    }
  }
}
