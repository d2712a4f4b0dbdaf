package quillstone.consensus;

import java.io.IOException;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.jspecify.annotations.Nullable;
import quillstone.control.admission.Floor;
import quillstone.control.log.Position;

/**
 * Gives the refusals that Ratis would give if its disk held all that the {@link Floor} says it may
 * have held. They name the floor's term, so that the other side moves past it. Thread-safe.
 */
record FloorRefusals(Supplier<@Nullable Floor> floors) {
  /** Fails while there is no floor. */
  Floor floor() throws IOException {
    Floor floor = floors.get();
    if (floor == null) {
      throw new IOException("it has restarted, and does not know yet what it may have forgotten");
    }
    return floor;
  }

  /** For another's request or this controller's own. Null if it may go ahead. */
  @Nullable RequestVoteReplyProto refusalOf(RequestVoteRequestProto request) throws IOException {
    Floor floor = floor();
    TermIndexProto last = request.getCandidateLastEntry();
    Position end =
        last.getTerm() == 0 ? Position.START : new Position(last.getTerm(), last.getIndex());
    // A pre-vote names the term before the election's.
    long term = request.getCandidateTerm() + (request.getPreVote() ? 1 : 0);
    if (floor.allowsVote(term, end)) {
      return null;
    }
    return RequestVoteReplyProto.newBuilder()
        .setServerReply(no(request.getServerRequest()))
        .setTerm(floor.term())
        .build();
  }

  /** Null if it may go ahead. */
  @Nullable AppendEntriesReplyProto refusalOf(AppendEntriesRequestProto request)
      throws IOException {
    Floor floor = floor();
    if (floor.allowsLeader(request.getLeaderTerm())) {
      return null;
    }
    return AppendEntriesReplyProto.newBuilder()
        .setServerReply(no(request.getServerRequest()))
        .setResult(AppendEntriesReplyProto.AppendResult.NOT_LEADER)
        .setTerm(floor.term())
        .build();
  }

  private static RaftRpcReplyProto no(RaftRpcRequestProto request) {
    return RaftRpcReplyProto.newBuilder()
        .setRequestorId(request.getRequestorId())
        .setReplyId(request.getReplyId())
        .setRaftGroupId(request.getRaftGroupId())
        .setCallId(request.getCallId())
        .setSuccess(false)
        .build();
  }
}
